package vectors

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

// listing is a sink with one due permit for each scope, and a resolver that notes which it is given.
type listing struct {
	guard.Sink
	scopes []string
	// stated has the adapter that is listed with a scope, if one is.
	stated map[string]string
	given  sync.Map
}

func (l *listing) ListPermits(context.Context, *apiv1.ListPermitsRequest) (*apiv1.ListPermitsResponse, error) {
	page := &apiv1.ListPermitsResponse{}
	for _, scope := range l.scopes {
		page.Permits = append(page.Permits, &apiv1.Permit{
			AttemptId: "at " + scope, Carrier: "run/1/1", Voidable: true, VoidScope: scope, Adapter: l.stated[scope],
		})
	}
	return page, nil
}

func (l *listing) Resolve(_ context.Context, attempt guard.Attempt) (guard.Resolution, error) {
	l.given.Store(attempt.VoidScope, true)
	return guard.Resolution{Outcome: ident.Open}, nil
}

func TestAServicesResolverIsGivenNoAdaptersPermit(t *testing.T) {
	var vectors struct {
		Adapters, Own []string
		Stated        map[string]string
	}
	load(t, "scopes.json", &vectors)
	synctest.Test(t, func(t *testing.T) {
		l := &listing{scopes: slices.Concat(vectors.Adapters, vectors.Own), stated: vectors.Stated}
		l.scopes = slices.AppendSeq(l.scopes, maps.Keys(l.stated))
		g := guard.New(l, slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		g.RunResolver(ctx, l)
		for _, scope := range l.scopes {
			own := slices.Contains(vectors.Own, scope) || l.stated[scope] == "own"
			if _, given := l.given.Load(scope); given != own {
				t.Errorf("the scope %q: given is %v", scope, given)
			}
		}
		if err := g.Close(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
