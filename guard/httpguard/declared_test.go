package httpguard_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

func TestWithDeclarationsNoRevokeWaitsForAPerson(t *testing.T) {
	t.Parallel()
	upstream, orders, holds := new(mirror), newShop(), newHolds(t)
	orders.after = func(_ http.ResponseWriter, order string) bool { holds.hold(order); return false }
	routes := http.NewServeMux()
	routes.Handle("/", upstream)
	routes.Handle("/v1/orders", orders)
	r := newRig(t, routes, false, func(s *local.Service) {
		s.Declarations = config.Declarations{
			FinalStatuses: []int32{202, 500}, ReadsHaveNoEffects: true, FinishedWithinMs: 2000,
		}
	})

	t.Run("ordinary errors", func(t *testing.T) {
		root := r.root(t)
		for line, outcome := range map[string]string{
			"POST /?status=202": "committed", "POST /?status=500": "unknown",
			"GET /?status=200": "read", "GET /?status=502": "read", "PROPFIND /?status=501": "read",
		} {
			q := request{line: line, token: root.Token, key: line}
			first, again := q.send(t, r.proxies[0], ""), q.send(t, r.proxies[1], "")
			if first.outcome() != outcome || again.status != first.status || again.body != first.body ||
				!again.replayed() {
				t.Errorf("%s got %v, and then %v", line, first, again)
			}
		}
		request{line: "POST /?status=502", token: root.Token}.send(t, r.proxies[0], "")
		request{line: "POST /?drop", token: root.Token}.send(t, r.proxies[0], reason.OutcomeUnknown)
		upstream.take(t, 7)
		r.checkLedger(t, root, "committed", "read", "read", "read", "unknown", "unknown", "unknown")
	})
	t.Run("a proxy is killed under load", func(t *testing.T) {
		root := r.root(t)
		release, _ := holds.begin(t.Context(), root, r.proxies[0])
		var agents sync.WaitGroup
		for agent := range 16 {
			agents.Go(func() { r.orderUntilRevoked(t, root, agent) })
		}
		localtest.Eventually(t, func() error {
			if made := orders.madeFor(root); made < 200 {
				return fmt.Errorf("only %d orders were made", made)
			}
			return nil
		})
		must.Do(t, r.Kill(r.nodes[0]))
		release()
		must.Do(t, errors.Join(r.Restart(r.nodes[0]), r.WaitReady(t.Context())))
		root.Revoke()
		made := orders.madeFor(root)
		agents.Wait()
		counts := map[string]int{}
		for _, row := range r.ledger(t, root) {
			counts[row.Outcome]++
		}
		if orders.madeFor(root) != made || counts["unknown"] == 0 ||
			made < counts["committed"] || made > counts["committed"]+counts["unknown"] {
			t.Errorf("%d orders were made by the acknowledgement and %d in all, and the ledger has %v",
				made, orders.madeFor(root), counts)
		}
	})
}

// orderUntilRevoked sends one order after another, with no key, to every proxy in turn.
func (r *rig) orderUntilRevoked(t *testing.T, root *guardtest.Root, agent int) {
	for n := agent; t.Context().Err() == nil; n++ {
		q := order(root, fmt.Sprintf("%d-%d", agent, n))
		q.key = ""
		if q.sendOnce(t.Context(), r.proxies[n%len(r.proxies)]).reason() == reason.Revoked {
			return
		}
	}
}
