package httpguard_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

// tracked gives an API the resolver of examples/http, which calls every status from 304 to 499 "refused".
type tracked struct {
	api http.Handler
	// handled is called with an answer's body before that is sent.
	handled func(body string)

	mu       sync.Mutex
	findings map[string]map[string]any
}

func (a *tracked) claim(attempt, outcome string) (standing map[string]any, isNew bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if isNew = a.findings[attempt] == nil; isNew {
		a.findings[attempt] = map[string]any{"outcome": outcome}
	}
	return a.findings[attempt], isNew
}

func (a *tracked) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/resolve" {
		standing, _ := a.claim(r.Header.Get("Rootfence-Resolve"), "failed")
		_ = json.NewEncoder(w).Encode(standing)
		return
	}
	attempt := r.Header.Get("Rootfence-Attempt")
	if _, isNew := a.claim(attempt, "open"); !isNew {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	answer := httptest.NewRecorder()
	a.api.ServeHTTP(answer, r)
	ended := map[string]any{"outcome": "committed", "status": answer.Code, "body": answer.Body.String()}
	if answer.Code > http.StatusSeeOther {
		ended["outcome"] = "refused"
	}
	a.mu.Lock()
	a.findings[attempt] = ended
	a.mu.Unlock()
	a.handled(answer.Body.String())
	w.Header()["Location"] = answer.Header()["Location"]
	w.WriteHeader(answer.Code)
	_, _ = answer.Body.WriteTo(w)
}

func TestAHopWhoseAnswerIsLostFreesItsKey(t *testing.T) {
	t.Parallel()
	holds := newHolds(t)
	// statuses has what an order's first request gets. Later ones get 307.
	var statuses, held, made sync.Map
	api := &tracked{findings: map[string]map[string]any{}}
	api.api = http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		order, _ := io.ReadAll(q.Body)
		status := http.StatusTemporaryRedirect
		if first, isFirst := statuses.LoadAndDelete(string(order)); isFirst {
			status = first.(int)
		}
		if q.URL.Path != "/v1/orders/" {
			w.Header().Set("Location", "/v1/orders/")
		} else if _, twice := made.LoadOrStore(string(order), true); twice {
			t.Errorf("%s was made twice", order)
		} else {
			status = http.StatusCreated
		}
		w.WriteHeader(status)
		_, _ = w.Write(order)
	})
	api.handled = func(order string) {
		if _, again := held.LoadOrStore(order, true); !again {
			holds.hold(order)
		}
	}
	r := newRig(t, api, true)
	node, proxy, other := r.nodes[0], r.proxies[0], r.proxies[1]
	checkRetry := func(t *testing.T, root *guardtest.Root) {
		got := order(root, "held").send(t, other, "")
		if got.status != http.StatusCreated || got.outcome() != "committed" {
			t.Errorf("the retry got %v", got)
		}
	}
	for _, status := range []int{http.StatusTemporaryRedirect, http.StatusTooManyRequests} {
		t.Run(fmt.Sprint("the proxy is killed before a ", status), func(t *testing.T) {
			root := r.root(t)
			statuses.Store(root.Name+"/held", status)
			release, _ := holds.begin(t.Context(), root, proxy)
			must.Do(t, r.Kill(node))
			release()
			checkRetry(t, root)
			root.Revoke()
			root.CheckCertified(1)
			must.Do(t, errors.Join(r.Restart(node), r.WaitReady(t.Context())))
		})
	}
	t.Run("the proxy wakes after a retry", func(t *testing.T) {
		root := r.root(t)
		release, answer := holds.begin(t.Context(), root, proxy)
		must.Do(t, r.Pause(node))
		release()
		checkRetry(t, root)
		must.Do(t, r.Resume(node))
		if got := <-answer; got.status != http.StatusCreated && !got.reason().Temporary() && !got.reason().Uncertain() {
			t.Errorf("the first request got %v", got)
		}
		root.Revoke()
		root.CheckCertified(1)
	})
	t.Run("the proxy wakes after the revoke", func(t *testing.T) {
		root := r.root(t)
		release, answer := holds.begin(t.Context(), root, proxy)
		must.Do(t, r.Pause(node))
		release()
		root.Revoke()
		must.Do(t, r.Resume(node))
		<-answer
		order(root, "held").send(t, proxy, reason.Revoked)
		root.CheckCertified(0)
		if _, isMade := made.Load(root.Name + "/held"); isMade {
			t.Error("the order was made after its revoke")
		}
	})
}

func TestCopiesOfARedirectedRequestActOnce(t *testing.T) {
	t.Parallel()
	api := &mover{locations: map[string]string{"/orders": "307 /v1/a?n=#N", "/a": "308 b", "/b": "307 /v1/c"}}
	r := newRig(t, api, false)
	root := r.root(t)
	const keys, copies = 8, 6
	var sending sync.WaitGroup
	for i := range keys * copies {
		sending.Go(func() {
			q := request{line: "POST /orders", token: root.Token, key: fmt.Sprint(i / copies)}
			localtest.Eventually(t, func() error {
				got := q.sendOnce(t.Context(), r.proxies[i%len(r.proxies)])
				if why := got.reason(); got.status == 0 || why.Temporary() || why.Uncertain() {
					return fmt.Errorf("got %v", got)
				} else if got.status != http.StatusCreated {
					t.Errorf("got %v", got)
				}
				return nil
			})
		})
	}
	sending.Wait()
	api.checkMade(t, slices.Repeat([]string{"POST /c 0"}, keys)...)
	root.Revoke()
	root.CheckCertified(keys)
}

// Only "failed" promises that a request which arrives later does nothing.
func TestAResolversOwnNotProcessedDecidesNothing(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		switch {
		case q.URL.Path != "/resolve":
			w.WriteHeader(http.StatusGatewayTimeout)
		case asked.Add(1) <= 2:
			fmt.Fprint(w, `{"outcome": "not_processed"}`)
		default:
			fmt.Fprint(w, `{"outcome": "committed"}`)
		}
	}), true)
	root := r.root(t)
	order(root, "k").send(t, r.proxies[0], "")
	root.Revoke()
	root.CheckCertified(1)
}
