// Command frameserver compares the server of frames with an event loop, for journal/frames-server.md.
//
// Run it with the argument "goroutines" or "loop". A second process has 10,000 TLS connections, and sends one commit
// in each frame. The backend answers every 2 ms. The loop has no pool, and so no bounds on memory or handshakes.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/experiments/frameserver/loop"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/server/port"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/rpcserver"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

const connections, perMillisecond = 10_000, 57

type backend struct {
	mu       sync.Mutex
	waiting  []intake.Ticket
	answered atomic.Int64
}

func (b *backend) Take(batch *intake.Batch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = append(b.waiting, batch.Calls[0].Ticket)
}

func (b *backend) run() {
	var due []intake.Ticket
	var answers intake.Answers
	answer := must.Get((&apiv1.SinkAnswer{Receipt: &apiv1.Receipt{Result: make([]byte, 80)}}).MarshalVT())
	for range time.Tick(2 * time.Millisecond) {
		b.mu.Lock()
		due, b.waiting = b.waiting, due[:0]
		b.mu.Unlock()
		for i := range due {
			answers.Give(&due[i], answer)
		}
		answers.Flush()
		b.answered.Add(int64(len(due)))
	}
}

// loopCaller is a connection on a loop.
type loopCaller struct {
	loop *loop.Loop
	conn *loop.Conn
}

func (c *loopCaller) Answer(_ framing.Op, id uint64, answer []byte) {
	c.loop.Post(func() { // This backend never changes its answer.
		out := c.conn.Out
		c.conn.Out = framing.End(framing.AppendAnswer(framing.Begin(out, framing.SinkAnswers, 0), id, answer), len(out))
		c.conn.Send()
	})
}

func (*loopCaller) Leader(framing.Op, uint32, uint64) {}
func (*loopCaller) Flush()                            {}
func (*loopCaller) Gone() bool                        { return false }

func serveOnLoop(listener net.Listener, security *tls.Config, door *intake.Door) {
	l, batch := loop.New(0), new(intake.Batch)
	go l.Run()
	loop.Serve(listener, security, []*loop.Loop{l}, func(_ int, conn *loop.Conn) {
		caller := &loopCaller{l, conn}
		conn.OnData = func(data []byte) (used int) {
			for {
				frame, size, _ := framing.Cut(data[used:], framing.MaxRequest)
				if used += size; size == 0 || batch.Split(frame.Kind, frame.Body, caller) != nil {
					return used
				}
				door.Take(batch)
			}
		}
	})
}

func serveOnGoroutines(listener net.Listener, security *tls.Config, door *intake.Door) {
	api := rpcserver.New(rpcserver.Config{Life: context.Background(), Door: door, Observe: func(string, error) {}})
	pool := connlimit.New(connlimit.Limits{
		Connections: 2 * connections, KnownBytes: 1 << 30, AnonymousBytes: 1 << 28,
		StartsPerSecond: 2 * connlimit.StartsForProcessors(),
	})
	port.New(listener, security, pool).Serve(context.Background(), api, api.GRPC)
}

func generate(mode, address string, security *tls.Config) {
	conns, frames := make([]net.Conn, connections), make([][]byte, connections)
	keyring := &token.Keyring{Masters: map[uint16][]byte{0: make([]byte, 32)}}
	var dialing sync.WaitGroup
	for i := range conns {
		text := keyring.Mint(ident.Carrier{Birth: ident.NewRoot(fmt.Sprint("root", i), 1)}, []string{"mail"})
		request := must.Get((&apiv1.CommitRequest{Token: text, Key: "key", Payload: make([]byte, 1100)}).MarshalVT())
		body := framing.AppendBatched(framing.AppendService(nil, "mail"), framing.Commit, 1, request)
		frames[i] = framing.Append(nil, framing.SinkBatch, 0, body)
		dialing.Go(func() {
			if conns[i] = must.Get(tls.Dial("tcp", address, security)); mode != "loop" {
				must.Get(framing.Upgrade(conns[i], address, ""))
			}
		})
	}
	dialing.Wait()
	fmt.Println("connected")
	// The answers of so short a run fit in the sockets, so nothing reads them.
	for range time.Tick(time.Millisecond) {
		for range perMillisecond {
			i := rand.N(connections)
			must.Get(conns[i].Write(frames[i]))
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must.Get(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	runtime.GOMAXPROCS(4)
	donor, mode := httptest.NewTLSServer(nil), os.Args[1]
	if len(os.Args) > 2 {
		generate(mode, os.Args[2], donor.Client().Transport.(*http.Transport).TLSClientConfig)
	}
	listener, b, serve := must.Get(net.Listen("tcp", "127.0.0.1:0")), new(backend), serveOnGoroutines
	if mode == "loop" {
		serve = serveOnLoop
	}
	go b.run()
	go serve(listener, &tls.Config{Certificates: donor.TLS.Certificates}, intake.NewDoor(b))
	generator, began := exec.Command(os.Args[0], mode, listener.Addr().String()), time.Now()
	output := bufio.NewReader(must.Get(generator.StdoutPipe()))
	generator.Stderr = os.Stderr
	must.Get(0, generator.Start())
	must.Get(output.ReadString('\n'))
	connecting := time.Since(began)
	time.Sleep(time.Second)
	spent, calls := cpuTime(), b.answered.Load()
	time.Sleep(3 * time.Second)
	spent, calls = cpuTime()-spent, b.answered.Load()-calls
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&memory)
	must.Get(0, generator.Process.Kill())
	fmt.Printf("%s: connected in %.1f s; %d calls a second at %v each; %d bytes a connection\n", mode,
		connecting.Seconds(), calls/3, spent/time.Duration(calls), (memory.HeapAlloc+memory.StackInuse)/connections)
}
