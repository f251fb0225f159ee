package fault

import (
	"bytes"
	"context"
	"io"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// maxPieces may be on their way in one direction of a slow connection.
const maxPieces = 4096

// Delay replaces the rule of how long bytes take from one node to another, which must not change afterwards.
func (p *Proxy) Delay(oneWay func(a, b string) time.Duration) { p.oneWay.Store(&oneWay) }

func (p *Proxy) delay(a, b string) time.Duration {
	if oneWay := p.oneWay.Load(); oneWay != nil {
		return (*oneWay)(a, b)
	}
	return 0
}

// delays returns the present rule for Proxy.Delay. The victims of one fault stay near each other.
func (in *Injector) delays() func(a, b string) time.Duration {
	inForce := slices.Clone(in.inForce)
	return func(a, b string) (oneWay time.Duration) {
		for _, hit := range inForce {
			if hit.Kind == workload.SlowLink && hit.hits(a) != hit.hits(b) {
				oneWay += hit.Amount.Duration() / 2
			}
		}
		return oneWay
	}
}

func (hit *incident) hits(name string) bool {
	return slices.ContainsFunc(hit.victims, func(n *node) bool { return n.Name == name })
}

// delayed returns the source's bytes in order, each after the delay of the moment at which it was read.
func delayed(ctx context.Context, source io.Reader, delay func() time.Duration) io.Reader {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, maxPieces)
	go func() {
		defer close(pieces)
		for buf := make([]byte, bufferSize); ; {
			n, err := source.Read(buf)
			if pieces <- (piece{bytes.Clone(buf[:n]), time.Now().Add(delay())}); err != nil {
				return
			}
		}
	}()
	out, in := io.Pipe()
	context.AfterFunc(ctx, func() { out.Close() })
	go func() {
		defer in.Close()
		for p := range pieces {
			pause.For(ctx, time.Until(p.due))
			_, _ = in.Write(p.data) // It fails only once the connection has ended, which ends the source too.
		}
	}()
	return out
}
