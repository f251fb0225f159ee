// Command holder is a small service on one of the Go adapters, for the table of hostile situations.
// holder.py and holder.mts are the same on the other SDKs.
//
// Each takes a cell's name at /api as one effect, for which it calls UPSTREAM, and at /cancel to cancel that.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/test/must"
)

var (
	service, upstream = os.Getenv("SERVICE"), os.Getenv("UPSTREAM")
	timeout           = must.Get(time.ParseDuration(os.Getenv("TIMEOUT") + "s"))
	// cancels has a function for each cell, which cancels its first call.
	cancels sync.Map
)

// adapter does an effect for the agent at w, and returns what to tell it.
type adapter func(ctx context.Context, w http.ResponseWriter, effect guard.Effect) (any, error)

func main() {
	if os.Args[1] == "stdio" {
		relayStdio()
		return
	}
	fence := must.Get(client.Open(context.Background(), os.Getenv("ROOTFENCE_CLUSTER")))
	var do adapter
	switch os.Args[1] {
	case "guard":
		do = onGuard(fence.Guard(service), os.Args[2])
	case "postgres":
		do = onPostgres(fence)
	default:
		do = onRiver(fence, os.Args[1])
	}
	http.HandleFunc("POST /api", func(w http.ResponseWriter, r *http.Request) {
		cell, _ := io.ReadAll(r.Body)
		done, err := do(r.Context(), w, guard.Effect{
			Token: r.Header.Get("Rootfence-Token"), Key: r.Header.Get("Idempotency-Key"), Payload: cell,
		})
		fmt.Fprintln(w, done, err)
	})
	http.HandleFunc("POST /cancel", func(_ http.ResponseWriter, r *http.Request) {
		cell, _ := io.ReadAll(r.Body)
		cancel, _ := cancels.Load(string(cell))
		cancel.(func())()
	})
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Printf("listening on http://%s\n", listener.Addr())
	log.Fatal(http.Serve(listener, nil))
}

// limited returns the context for one run of a cell's work.
func limited(ctx context.Context, cell string) (context.Context, func()) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	cancels.LoadOrStore(cell, func() { cancel() })
	return ctx, cancel
}

var connections = &http.Transport{DisableKeepAlives: true}

func post(ctx context.Context, path, body string) (guard.Result, error) {
	request := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, upstream+path, strings.NewReader(body)))
	response, err := connections.RoundTrip(request)
	if err != nil {
		return guard.Result{}, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return guard.Result{Status: response.StatusCode, Body: answer}, err
}

var errRefused = errors.New("the upstream refused")

// callForError calls the upstream for work that can only succeed or fail.
func callForError(ctx context.Context, cell string) error {
	switch result, err := post(ctx, "/api", cell); {
	case err != nil || result.Status == http.StatusOK:
		return err
	case result.Status == http.StatusBadRequest:
		return guard.NotDone(errRefused)
	default:
		return fmt.Errorf("the upstream answered %d", result.Status)
	}
}

// onGuard gives Do the request's context, as a handler would. fault names one to plant.
func onGuard(g *guard.Guard, fault string) adapter {
	return func(ctx context.Context, w http.ResponseWriter, effect guard.Effect) (any, error) {
		act := func(ctx context.Context, _ guard.Attempt, cell []byte) (guard.Result, error) {
			ctx, cancel := limited(ctx, string(cell))
			defer cancel()
			result, err := post(ctx, "/api", string(cell))
			switch {
			case fault == "takes-an-error-for-proof" && result.Status >= http.StatusInternalServerError:
				err = guard.NotDone(errRefused)
			case fault == "quotes-its-key":
				result.Body = []byte(os.Getenv("ROOTFENCE_KEY"))
			case fault == "waits-for-the-agent":
				_, _ = w.Write(result.Body)
			}
			return result, err
		}
		return g.Do(ctx, effect, guard.Func(act))
	}
}
