package authority

import (
	"errors"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// outage is a store whose reads can be made to fail.
type outage struct {
	archive.Store
	down bool
}

func (o *outage) Get(name string, offset, length int64) ([]byte, error) {
	if o.down {
		return nil, errors.New("the store is down")
	}
	return o.Store.Get(name, offset, length)
}

func TestTheCreatorUsesAReauthorizedRootWhileTheStoreIsDown(t *testing.T) {
	for _, firstLeaves := range []string{"before the next begins", "afterwards"} {
		t.Run(firstLeaves, func(t *testing.T) {
			g := newArchivingRig(t)
			store := &outage{Store: g.config.Store}
			g.config.Store, g.config.After = store, time.Second
			g.beginArchiving()
			first := g.nameIn("run", 0)
			_, err := g.ask(first, &pb.Authorize{
				Root: first.Name(), Services: mail, Actor: issuer.name, TtlMs: 600_000,
			})
			g.want(errors.Join(err, g.cut(first)), "")
			g.pass(200 * time.Millisecond)
			g.storeRevision(first, 0)
			if firstLeaves != "afterwards" {
				g.pass(5 * time.Second)
			}
			second := nextEpoch(first)
			g.want(g.authorize(operator, second), "")
			g.pass(5 * time.Second)
			if !g.shardOf(first).machine.root(first).IsTombstone() {
				t.Fatal("the first epoch has not left")
			}
			g.restart()

			store.down = true
			for name, want := range map[string]reason.Reason{issuer.name: "", "stranger": reason.Forbidden} {
				_, err = g.ask(second, &pb.RenewRoot{Root: &apiv1.RootEpoch{Root: second.Name()}, Actor: name})
				g.want(err, want)
				agent := g.child(itself(g.root(key{name: name}, name, 0)), "agent")
				g.want(g.rebind(key{name: name}, agent, second), want)
			}
		})
	}
}
