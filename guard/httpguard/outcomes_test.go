package httpguard_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func (m mirrored) countsRefusalsApart(t *testing.T) {
	root := m.root(t)
	for _, status := range []int{404, 404, 404, 429, 307} {
		request{line: fmt.Sprint("GET /?status=", status), token: root.Token}.send(t, m.proxies[0], "")
	}
	m.take(t, 5)
	m.checkLedger(t, root, "refused", "refused", "refused", "not_processed", "not_processed")
	root.CheckCertified(0)
}

func (m mirrored) runsAgain(t *testing.T) {
	root := m.root(t)
	for _, query := range []string{
		"status=429&header=Retry-After:7", "status=425", "status=307", "status=308",
		"status=409&header=Stripe-Should-Retry:true", "status=409&header=Retry-After:7",
	} {
		q := request{line: "POST /?" + query, token: root.Token, key: query}
		for _, proxy := range m.proxies {
			a := q.send(t, proxy, "")
			if !strings.Contains(query, fmt.Sprint(a.status)) || a.replayed() || a.outcome() != "not_processed" ||
				strings.Contains(query, "Retry-After") && a.header.Get("Retry-After") != "7" {
				t.Errorf("%s got %v", query, a)
			}
		}
		got := m.take(t, len(m.proxies))
		if got[0].Header.Get("Idempotency-Key") != got[1].Header.Get("Idempotency-Key") ||
			got[0].Header.Get("Rootfence-Attempt") == got[1].Header.Get("Rootfence-Attempt") {
			t.Errorf("two attempts at one key came with %v and %v", got[0].Header, got[1].Header)
		}
	}
	// A 307 that names no location has freed its key.
	a := request{line: "POST /moved", token: root.Token, key: "status=307"}.send(t, m.proxies[0], "")
	m.take(t, 1)
	if a.outcome() != "committed" {
		t.Errorf("got %v", a)
	}
	root.Revoke()
	root.CheckCertified(1)
}

func (m mirrored) givesFailures(t *testing.T) {
	for status, want := range map[int]struct {
		outcome string
		retry   reason.Reason
	}{
		202: {"open", ""}, 501: {"unknown", ""},
		500: {"open", reason.InProgress}, 503: {"open", reason.InProgress}, 408: {"open", reason.InProgress},
	} {
		root := m.root(t)
		q := request{
			line: fmt.Sprintf("POST /?status=%d&header=Retry-After:7&body=why", status), token: root.Token, key: "k",
			headers: []string{"Prefer: respond-async"},
		}
		isUpstreams := func(a reply) bool {
			return a.status == status && a.body == "why" && a.header.Get("Retry-After") == "7" &&
				a.outcome() == want.outcome
		}
		first, again := q.send(t, m.proxies[0], ""), q.send(t, m.proxies[1], want.retry)
		m.take(t, 1)
		if !isUpstreams(first) || want.retry == "" && !isUpstreams(again) {
			t.Errorf("%d came as %v, and then as %v", status, first, again)
		}
		if want.outcome == "open" {
			root.Force()
		} else {
			m.checkLedger(t, root, want.outcome)
		}
	}
}

func TestAnAnswerSettlesOnlyOnceItsEndIsProved(t *testing.T) {
	t.Parallel()
	holds := newHolds(t)
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			w.Header().Set("Content-Length", "5")
			w.(http.Flusher).Flush()
			holds.hold(r.URL.Path)
			return
		}
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\nhalf")
	}), false)

	t.Run("HEAD with early headers", func(t *testing.T) {
		root := r.root(t)
		a := request{line: "HEAD /held", token: root.Token}.send(t, r.proxies[0], "")
		if a.status != 200 || a.header.Get("Content-Length") != "5" {
			t.Errorf("got %v", a)
		}
		release := <-holds.arrived
		root.RevokeAndBeHeldUp()
		close(release)
		r.checkLedger(t, root, "committed")
	})
	t.Run("a body that ends with its connection", func(t *testing.T) {
		root := r.root(t)
		q := request{line: "POST /", token: root.Token, key: "k"}
		if a := q.send(t, r.proxies[0], ""); a.status != 200 || a.body != "half" || a.outcome() != "open" {
			t.Errorf("got %v", a)
		}
		q.send(t, r.proxies[1], reason.InProgress)
		root.Force()
	})
}

// The shop's resolver finds an attempt as soon as its first write is made, as the contract forbids.
func TestAnAttemptThatIsFoundEarlyStaysOpenWhileItsHolderWaits(t *testing.T) {
	t.Parallel()
	upstream, holds := newShop(), newHolds(t)
	upstream.after = func(_ http.ResponseWriter, order string) bool { holds.hold(order); return false }
	r := newRig(t, upstream, true)
	root := r.root(t)
	release, answer := holds.begin(t.Context(), root, r.proxies[0])
	root.RevokeAndBeHeldUp()
	asked := upstream.resolved.Load()
	localtest.Eventually(t, func() error {
		if upstream.resolved.Load() < asked+6 && len(root.OpenPermits()) == 1 {
			return fmt.Errorf("the resolver has been asked only %d times", upstream.resolved.Load())
		}
		return nil
	})
	root.RevokeAndBeHeldUp()
	release()
	if a := <-answer; a.status != http.StatusCreated {
		t.Errorf("got %v", a)
	}
	r.checkLedger(t, root, "committed")
}
