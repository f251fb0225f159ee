//go:build ignore

// The proxy of links.py. Each line of its input has all of its settings, and it prints a line once they apply.
package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

type pair [2]string

type settings struct {
	// Proxies and Peers have a node's name for the address of its proxy, and for that of its peer port.
	Proxies, Peers map[string]string
	Broken         []pair
	// Slow has the bytes per second of each connection of some nodes.
	Slow map[string]float64
}

func (s *settings) breaks(p pair) bool {
	return slices.Contains(s.Broken, p) || slices.Contains(s.Broken, pair{p[1], p[0]})
}

type link struct {
	pair
	near, far net.Conn
}

var (
	current atomic.Pointer[settings]
	links   sync.Map
)

func main() {
	current.Store(&settings{})
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); fmt.Println("done") {
		next, last := &settings{}, current.Load()
		if err := json.Unmarshal(lines.Bytes(), next); err != nil {
			log.Fatal(err)
		}
		for key := range links.Range {
			if l := key.(*link); last.breaks(l.pair) && !next.breaks(l.pair) {
				l.end() // It has lost bytes.
			}
		}
		current.Store(next)
		for address, name := range next.Proxies {
			if last.Proxies[address] == "" {
				listen(address, name)
			}
		}
	}
}

func listen(address, name string) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				log.Fatal(err)
			}
			go serve(near, name)
		}
	}()
}

// serve relies on a node to send nothing more until its CONNECT is answered.
func serve(near net.Conn, name string) {
	request, err := http.ReadRequest(bufio.NewReader(near))
	if err != nil {
		near.Close()
		return
	}
	s := current.Load()
	l := &link{pair: pair{name, s.Peers[request.RequestURI]}, near: near}
	if l.pair[1] != "" && !s.breaks(l.pair) {
		l.far, _ = net.Dial("tcp", request.RequestURI)
	}
	if l.far == nil {
		near.Close()
		return
	}
	links.Store(l, true)
	fmt.Fprint(near, "HTTP/1.1 200 OK\r\n\r\n")
	go l.copy(l.far, near)
	l.copy(near, l.far)
}

// copy drops what it reads while the link is broken, and then passes on no end either.
func (l *link) copy(source, target net.Conn) {
	buffer := make([]byte, 16<<10)
	for {
		n, err := source.Read(buffer)
		for _, name := range l.pair {
			if rate := current.Load().Slow[name]; rate > 0 {
				time.Sleep(time.Duration(float64(n) / rate * float64(time.Second)))
			}
		}
		broken := current.Load().breaks(l.pair)
		if err == nil && !broken {
			_, err = target.Write(buffer[:n])
		}
		if err != nil {
			if !broken {
				l.end()
			}
			return
		}
	}
}

func (l *link) end() {
	links.Delete(l)
	l.near.Close()
	l.far.Close()
}
