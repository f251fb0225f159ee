package httpguard_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/base/diskreserve"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func awaitDisk(t *testing.T, proxy *httpguard.Proxy, inUse bool) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if used := proxy.DiskUsed(); used > 0 != inUse {
			return fmt.Errorf("bodies have %d bytes of disk", used)
		}
		return nil
	})
}

func TestAFenceEvictsTheRoot(t *testing.T) {
	t.Parallel()
	r := newRig(t, files{newHolds(t)}, false)
	var proxy *httpguard.Proxy
	// No limit of time ends any of these calls.
	patient := httpguard.Config{Timeout: time.Hour}
	url := r.embed(t, patient, httpguard.LimitRoom(1<<30), func(p *httpguard.Proxy) { proxy = p })
	unfinished := func(token, key string) request {
		return request{
			line: "PUT /", token: token, key: key, body: strings.Repeat("x", 200_000),
			headers: []string{"Content-Length: 100000000"},
		}
	}

	for _, key := range []string{"", "k"} {
		t.Run("an upload that has stalled, with the key "+key, func(t *testing.T) {
			root, answered := r.root(t), make(chan reply)
			request{line: "GET /", token: root.Token}.send(t, url, "")
			go func() { answered <- unfinished(root.Token, key).sendOnce(t.Context(), url) }()
			awaitDisk(t, proxy, true)
			root.Revoke()
			if a := <-answered; a.reason() != reason.Revoked || proxy.DiskUsed() > 0 {
				t.Errorf("it got %v, and bodies have %d bytes of disk", a, proxy.DiskUsed())
			}
			unfinished(root.Token, key).send(t, url, reason.Revoked)
		})
	}
	t.Run("a large retry gets its answer, and no room", func(t *testing.T) {
		root, noRoom := r.root(t), r.embed(t, patient, httpguard.LimitRoom(0))
		q := request{line: "PUT /", token: root.Token, key: "k", body: strings.Repeat("x", 2<<20)}
		q.send(t, url, "")
		root.Revoke()
		if a := q.send(t, noRoom, ""); !a.replayed() {
			t.Errorf("the retry got %v", a)
		}
		q.body += "x"
		q.send(t, noRoom, reason.KeyReused)
	})
	t.Run("an answer that is not being read", func(t *testing.T) {
		root := r.root(t)
		response := open(t, url+"/?size=50000000", root.Token, empty) //nolint:bodyclose // open does.
		awaitDisk(t, proxy, true)
		r.checkLedger(t, root, "committed")
		awaitDisk(t, proxy, false)
		if _, err := io.Copy(io.Discard, response.Body); err == nil {
			t.Error("an answer that was dropped looks whole")
		}
	})
	t.Run("an answer that has no room, and goes at the agent's pace", func(t *testing.T) {
		root := r.root(t)
		//nolint:bodyclose // open does.
		open(t, r.embed(t, patient, httpguard.LimitRoom(0))+"/?size=50000000", root.Token, empty)
		r.checkLedger(t, root, "committed")
	})
	t.Run("no body takes the node's reserve", func(t *testing.T) {
		const free = 4 << 30
		p := must.Get(httpguard.New(httpguard.Config{Upstream: r.upstream.URL}))
		httpguard.LimitRoom(1 << 30)(p)
		httpguard.FreeDisk(free)(p)
		handler := p.Handler(localtest.Connect(t, r.File).Guard(service))
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
			reserved := diskreserve.NewContext(q.Context(), func() int64 { return free - 1<<20 })
			handler.ServeHTTP(w, q.WithContext(reserved))
		}))
		defer server.Close()
		unfinished(r.root(t).Token, "").send(t, server.URL, reason.Overloaded)
	})
}
