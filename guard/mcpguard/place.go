package mcpguard

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
)

// noteInterval is the pause between tries to have the cluster note the server.
const noteInterval = 2 * time.Second

// place ties permits to the gateway's tool server, so that no other server's declarations or answers end them.
type place struct {
	name string
	log  *slog.Logger
	// first says that the server is the service's first, whose permits name no place.
	first atomic.Bool
}

func newPlace(config Config) *place {
	server := fmt.Sprintf("%s %q", declared.Digest(config.URL), config.Command)
	return &place{name: declared.Place(cmp.Or(config.ServerName, server)), log: cmp.Or(config.Log, slog.Default())}
}

// traits returns those of a new permit.
func (p *place) traits(outlasts traits.Outlasts) traits.Traits {
	t := traits.Traits{Adapter: traits.Gateway, Outlasts: outlasts}
	if !p.first.Load() {
		t.Upstream = traits.Upstream{Place: p.name, Moved: true}
	}
	return t
}

// has reports whether the attempt went to this server.
func (p *place) has(attempt guard.Attempt) bool {
	name := attempt.Traits.Upstream.Place
	return name == p.name || name == "" && p.first.Load()
}

// note tells the cluster of the server. If ctx does not see that done, it goes on trying until stop.
func (p *place) note(ctx context.Context, g *guard.Guard) (stop func()) {
	err := p.tryToNote(ctx, g)
	if err == nil {
		return func() {}
	}
	if !p.first.Load() {
		p.log.Warn("the cluster has not noted the tool server yet, so declarations may not apply", "error", err)
	}
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	var trying sync.WaitGroup
	trying.Go(func() {
		for err != nil && pause.For(life, noteInterval) {
			err = p.tryToNote(life, g)
		}
	})
	return func() {
		end()
		trying.Wait()
	}
}

func (p *place) tryToNote(ctx context.Context, g *guard.Guard) error {
	noted, err := g.NoteToolServer(ctx, p.name)
	if why := reason.Of(err); why == reason.Invalid || why == reason.NotFound {
		// Before version 5, a service has only one server.
		p.first.Store(true)
	}
	if err != nil {
		return err
	}
	p.first.Store(noted.First)
	all, own := noted.Declarations, p.traits(traits.Nothing).Upstream
	if !declared.Any(declared.At(all, own)) && (declared.Any(all) || len(all.GetFormer()) > 0) {
		p.log.Warn("the service's declarations are about another tool server, and do not apply to this one; " +
			"run rootfence service declare for what is true of it")
	}
	return nil
}
