// Command hastycallers shows whether a pool of HTTP/1.1 callers catches up after its server has stalled for 2 s.
// The server is a real port, whose backend only waits. See journal/edges-in-overload.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/dev/drill/thin"
	"github.com/rootfence/rootfence/internal/server/port"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/rpcserver"
)

// The defaults are one lane's part of real-fleet at 50,000 effects a second.
var (
	rate    = flag.Int("rate", 2200, "calls a second")
	starts  = flag.Int("starts", 330, "connections that the server starts in a second")
	latency = flag.Duration("latency", 20*time.Millisecond, "how long the backend takes")
)

type backend struct{ stallsAt time.Time }

func (b backend) Take(batch *intake.Batch) {
	ticket, wait := batch.Calls[0].Ticket, *latency
	if stalled := time.Since(b.stallsAt); stalled > 0 {
		wait = max(wait, 2*time.Second-stalled)
	}
	time.AfterFunc(wait, func() {
		var answers intake.Answers
		answers.Give(&ticket, nil)
		answers.Flush()
	})
}

func check[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	ctx, began := context.Background(), time.Now().Add(2*time.Second)
	api := rpcserver.New(rpcserver.Config{
		Life: ctx, Door: intake.NewDoor(backend{began.Add(time.Second)}),
		Observe: func(string, error) {}, Singles: true,
		Callers: rpcserver.Callers{ByKey: func(string) connlimit.Caller { return connlimit.Caller{Name: "pool"} }},
	})
	apiv1.RegisterSinkServer(api, apiv1.UnimplementedSinkServer{})
	listener := check(readloop.Listener(ctx, check(net.Listen("tcp", "127.0.0.1:0")), nil))
	keys := httptest.NewTLSServer(nil)
	keys.Close()
	limits := connlimit.Limits{
		Connections: 4096, KnownBytes: 1 << 30, AnonymousBytes: 1 << 30,
		StartsPerSecond: *starts,
	}
	go port.New(listener, keys.TLS, connlimit.New(limits)).Serve(ctx, api, nil)
	url := "https://" + listener.Addr().String()
	callers := check(thin.Open(ctx, thin.Config{
		Backends: []thin.Backend{{URL: url, Health: url}}, Callers: map[thin.Protocol]int{thin.JSON: 250},
		TLS: keys.Client().Transport.(*http.Transport).TLSClientConfig,
	}))
	var confirmed [10]atomic.Int64
	for sent := range len(confirmed) * *rate {
		time.Sleep(time.Until(began.Add(time.Duration(sent) * time.Second / time.Duration(*rate))))
		callers.Send(&thin.Call{
			Commit: &apiv1.CommitRequest{Key: "k"}, Service: "mail", Timeout: time.Second,
			Done: func(_ thin.Answer, err error) {
				if err == nil {
					confirmed[sent / *rate].Add(1)
				}
			},
		})
	}
	time.Sleep(time.Second)
	fmt.Print("confirmed of each second's calls:")
	for i := range confirmed {
		fmt.Print(" ", confirmed[i].Load())
	}
	fmt.Println()
}
