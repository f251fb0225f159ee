package guard_test

import (
	"context"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

// voidsForAdapter is an adapter's resolver that finds nothing.
type voidsForAdapter traits.Adapter

func (a voidsForAdapter) Adapter() traits.Adapter { return traits.Adapter(a) }

func (voidsForAdapter) Resolve(context.Context, guard.Attempt) (guard.Resolution, error) {
	return guard.Resolution{Outcome: ident.Failed}, nil
}

func TestAnAdaptersResolverVoidsOnlyThatAdaptersAttempts(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Spec{Services: []local.Service{{Name: "api", External: true}}, Shards: 1})
	root, g := guardtest.NewRoot(t, cluster, "run", "api"), localtest.Connect(t, cluster.File).Guard("api")
	defer closeGuard(t, g)
	effects := map[string]guard.Effect{
		"voided: stated":         {VoidScope: "mcp/call", Traits: traits.Traits{Adapter: traits.Proxy}},
		"voided: by its scope":   {VoidScope: "job only~moved@0123456789abcdef private:at=1"},
		"voided: with no scope":  {},
		"kept: stated":           {VoidScope: "no key", Traits: traits.Traits{Adapter: traits.Gateway}},
		"kept: stated, no scope": {Traits: traits.Traits{Adapter: traits.Gateway}},
		"kept: the gateway's":    {VoidScope: "mcp/helpers"},
		"kept: pgguard's":        {VoidScope: "postgres/7412345678901234567/00000001/5"},
		"kept: the service's":    {VoidScope: "eu-1"},
	}
	starts := guard.Func(func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
		return guard.Result{Kind: guard.Started, Body: []byte("started")}, nil
	})
	for key, effect := range effects {
		effect.Token, effect.Key, effect.Voidable = root.Token, key, true
		localtest.Eventually(t, func() error {
			_, err := g.Do(t.Context(), effect, starts)
			return err
		})
	}
	open := must.Get(g.VoidableAttempts(t.Context()))
	if len(open) != len(effects) {
		t.Fatalf("%d of %d attempts are open", len(open), len(effects))
	}
	for _, attempt := range open {
		err := g.ResolveNow(t.Context(), voidsForAdapter(traits.Proxy), attempt)
		if (err == nil) != strings.HasPrefix(attempt.Key, "voided") {
			t.Errorf("%s: resolving gave %v", attempt.Key, err)
		}
	}
}
