package httpguard_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/guardtest"
)

func TestAReboundCarriersPollAtAnotherNodeHoldsNoRevoke(t *testing.T) {
	t.Parallel()
	var ended atomic.Bool
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if q.Method == http.MethodPost {
			w.Header().Set("Location", "/v1/jobs/1")
		} else if ended.Load() {
			fmt.Fprint(w, `{"state": "done"}`)
			return
		}
		w.WriteHeader(http.StatusAccepted)
	}), false)
	r.set(t, followingJobs("Location"))
	first, second, third := r.root(t), r.root(t), r.root(t)
	operator := localtest.Connect(t, r.File)
	rebind := func(to *guardtest.Root) {
		localtest.Eventually(t, func() error {
			_, err := operator.Rebind(t.Context(), &apiv1.RebindRequest{
				Carriers: []string{first.Name + "/1/1"}, ToRoot: to.Name, ToEpoch: 1,
			})
			return err
		})
	}
	send := func(line string, proxy int) {
		q := request{line: line, token: first.Token, key: fmt.Sprint(proxy)}
		if got := q.sendUntilTaken(t.Context(), r.proxies[proxy]); got.status != http.StatusAccepted {
			t.Fatalf("%s got %v", line, got)
		}
	}
	rebind(second)
	first.Revoke()
	send("POST /exports", 0)
	send("GET /jobs/1", 1)
	// The job's permit stays under a root that is neither the carrier's first nor its last.
	rebind(third)
	second.RevokeAndBeHeldUp()
	send("GET /jobs/1", 2)
	third.RevokeAndBeHeldUp()
	ended.Store(true)
	second.Revoke()
	third.Revoke()
}
