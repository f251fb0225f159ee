// Plainproxy is the standard library's reverse proxy, tuned as a careful user would, with no fence.
// BenchmarkProxy in guard/httpguard runs it as the floor for the real proxy. It prints its URL.
package main

import (
	"fmt"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"runtime/debug"
	"sync"
)

// buffers spares each answer 32 KiB of garbage.
type buffers struct{ pool sync.Pool }

type buffer = [32 << 10]byte

func (b *buffers) Get() []byte {
	if kept, ok := b.pool.Get().(*buffer); ok {
		return kept[:]
	}
	return new(buffer)[:]
}

func (b *buffers) Put(p []byte) { b.pool.Put((*buffer)(p)) }

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: plainproxy UPSTREAM_URL")
	}
	upstream, err := url.Parse(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	debug.SetGCPercent(800) // A node also spends memory to collect less often.
	fmt.Printf("http://%s\n", listener.Addr())
	log.Fatal(http.Serve(listener, &httputil.ReverseProxy{
		Rewrite:    func(r *httputil.ProxyRequest) { r.SetURL(upstream) },
		Transport:  &http.Transport{MaxIdleConnsPerHost: 4096, DisableCompression: true},
		BufferPool: new(buffers),
	}))
}
