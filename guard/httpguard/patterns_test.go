package httpguard_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

// model streams until its caller has gone if the query has "flow", and is otherwise echo.
type model struct {
	flowing, calls atomic.Int32
	// finish ends one stream.
	finish chan struct{}
}

func (m *model) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.calls.Add(1)
	if !r.URL.Query().Has("flow") {
		echo(w, r)
		return
	}
	w.Header().Set("Content-Type", "text/event-stream")
	fmt.Fprint(w, "data: a\n\n")
	w.(http.Flusher).Flush()
	m.flowing.Add(1)
	defer m.flowing.Add(-1)
	select {
	case <-r.Context().Done():
	case <-m.finish:
		fmt.Fprint(w, "data: the end\n\n")
	}
}

func (m *model) await(t *testing.T, streams int32) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if n := m.flowing.Load(); n != streams {
			return fmt.Errorf("%d answers flow, want %d", n, streams)
		}
		return nil
	})
}

func TestCallsWithNoEffects(t *testing.T) {
	t.Parallel()
	api := &model{finish: make(chan struct{}, 1)}
	r := newRig(t, api, false)
	chat := func(root *guardtest.Root, query string) request {
		return request{line: "POST /chat/a?" + query, token: root.Token, key: "k"}
	}
	early := r.root(t)
	chat(early, "status=503").send(t, r.proxies[0], "")
	early.RevokeAndBeHeldUp()
	r.declare(t, &apiv1.Declarations{NoEffects: []string{"post /chat/*"}})
	r.checkLedger(t, early, "read")

	t.Run("a revoke waits for none, and ends them", func(t *testing.T) {
		const streams = 64
		root := r.root(t)
		var agents sync.WaitGroup
		for i := range streams {
			agents.Go(func() {
				q := request{line: "POST /chat/a?flow", token: root.Token}
				a := q.sendOnce(t.Context(), r.proxies[i%3])
				for a.reason().Temporary() {
					a = q.sendOnce(t.Context(), r.proxies[i%3])
				}
				if a.status != 0 {
					t.Errorf("a stream was not broken off: %v", a)
				}
			})
		}
		api.await(t, streams)
		root.Revoke()
		agents.Wait()
		api.await(t, 0)
		rows := r.ledger(t, root)
		for _, row := range rows {
			if row.Outcome != "read" || row.Declaration != "no-effects=POST /chat/*" || len(rows) != streams {
				t.Fatalf("of %d rows, one is %v", len(rows), row)
			}
		}
		root.CheckCertified(0)
	})
	t.Run("a suspension waits for none, and lets them finish", func(t *testing.T) {
		root, answered := r.root(t), make(chan reply)
		request{line: "POST /chat/a", token: root.Token}.send(t, r.proxies[0], "")
		go func() { answered <- chat(root, "flow").sendOnce(t.Context(), r.proxies[0]) }()
		api.await(t, 1)
		must.Do(t, root.Suspend(time.Minute))
		chat(root, "flow").send(t, r.proxies[0], reason.Suspended)
		api.finish <- struct{}{}
		if a := <-answered; !strings.Contains(a.body, "the end") {
			t.Errorf("the agent got %v", a)
		}
		r.checkLedger(t, root, "read", "read")
	})
	t.Run("a hang-up or an error frees the key, and an answer is replayed", func(t *testing.T) {
		root := r.root(t)
		request{line: "POST /chat/a", token: root.Token}.send(t, r.proxies[0], "")
		ctx, hangUp := context.WithCancel(t.Context())
		go chat(root, "flow").sendOnce(ctx, r.proxies[0])
		api.await(t, 1)
		hangUp()
		api.await(t, 0)
		for i, query := range []string{"status=503", "status=503", "status=501", "body=a"} {
			// While the first is being settled, its key stands for another request.
			localtest.Eventually(t, func() error {
				if a := chat(root, query).sendOnce(t.Context(), r.proxies[i%3]); a.outcome() != "read" || a.replayed() {
					return fmt.Errorf("%s got %v", query, a)
				}
				return nil
			})
		}
		if a := chat(root, "body=a").send(t, r.proxies[1], ""); !a.replayed() || a.body != "a" {
			t.Errorf("the replay is %v", a)
		}
		r.checkLedger(t, root, "read", "read", "read", "read", "read", "read")
	})
	t.Run("any other call holds its revoke", func(t *testing.T) {
		for _, line := range []string{"PUT /chat/a", "POST /chats", "POST /chat%2Fa"} {
			root := r.root(t)
			request{line: line + "?status=503", token: root.Token}.send(t, r.proxies[0], "")
			root.RevokeAndBeHeldUp()
		}
	})
}

func TestAStatusThatIsDeclaredNotProcessed(t *testing.T) {
	t.Parallel()
	r := newRig(t, new(model), false)
	early, root := r.root(t), r.root(t)
	busy := request{line: "POST /?status=503", token: early.Token, key: "k"}
	busy.send(t, r.proxies[0], "")
	r.declare(t, &apiv1.Declarations{NotProcessedStatuses: []int32{503, 529}})
	busy.token = root.Token
	for _, proxy := range r.proxies {
		if a := busy.send(t, proxy, ""); a.status != 503 || a.outcome() != "not_processed" || a.replayed() {
			t.Errorf("got %v", a)
		}
	}
	r.checkLedger(t, root, "not_processed", "not_processed", "not_processed")
	if row := r.ledger(t, root)[0]; row.Declaration != "not-processed-status=503" {
		t.Errorf("the row is %v", row)
	}
	early.RevokeAndBeHeldUp()
}

func TestAServiceLetsOnlySomeCallsThrough(t *testing.T) {
	t.Parallel()
	api := new(model)
	r := newRig(t, api, false)
	token := r.root(t).Token
	earlier := request{line: "POST /keys", token: token, key: "k"}
	earlier.send(t, r.proxies[0], "")
	r.set(t, &apiv1.ProxySettings{Allow: []string{"POST /mail/*", "GET /*/status"}})
	long := "/" + strings.Repeat("a", 256-len("GET //status")) + "/status"
	forbidden := []string{"POST /keys", "GET /mail/a", "POST /mail%2Fa", "GET /a/b/status", "GET " + long + "/x"}
	for _, line := range forbidden {
		request{line: line, token: token}.send(t, r.proxies[0], reason.Forbidden)
	}
	if !earlier.send(t, r.proxies[1], "").replayed() || api.calls.Load() != 1 {
		t.Error("the earlier call was not replayed, or a forbidden one arrived")
	}
	for _, line := range []string{"POST /mail/a/b?c", "GET /a" + long[1:]} {
		request{line: line, token: token}.send(t, r.proxies[0], "")
	}
}
