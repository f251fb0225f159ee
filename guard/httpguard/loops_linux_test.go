package httpguard_test

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

// Only a kept connection's later requests reach an edge's loop, and the other tests send one request on each.

// keptAgent has one connection to the first edge, which must have TLS.
type keptAgent struct {
	t     *testing.T
	rig   *rig
	conn  net.Conn
	lines *bufio.Reader
}

func (r *rig) keep(t *testing.T) *keptAgent {
	address := strings.TrimPrefix(r.File.Edges[0].URL, "https://")
	conn := must.Get(tls.Dial("tcp", address, must.Get(r.File.Config()).TLS))
	t.Cleanup(func() { conn.Close() })
	return &keptAgent{t, r, conn, bufio.NewReader(conn)}
}

func (a *keptAgent) write(q request) {
	q.host = service
	must.Get(io.WriteString(a.conn, q.text()))
}

func (a *keptAgent) read() reply {
	response, err := http.ReadResponse(a.lines, nil)
	if err != nil {
		return reply{}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{}
	}
	maps.Copy(response.Header, response.Trailer)
	return reply{response.StatusCode, response.Header, string(body)}
}

func (a *keptAgent) ask(q request) reply {
	a.write(q)
	return a.read()
}

// onLoops returns how many proxied calls have ended on the edge's loops, and how many have left them.
func (r *rig) onLoops(t *testing.T) (ended, left int) {
	a := r.keep(t)
	defer a.conn.Close()
	must.Get(io.WriteString(a.conn, request{line: "GET /metrics", host: "127.0.0.1"}.text()))
	metrics := a.read().body
	for way, count := range map[string]*int{"loop": &ended, "general": &left} {
		_, rest, _ := strings.Cut(metrics, `rootfence_edge_proxied_calls_total{way="`+way+`"}`)
		must.Get(fmt.Sscan(rest, count))
	}
	return ended, left
}

// warm makes calls until one has ended on a loop, after which the next begins on one.
func (a *keptAgent) warm(root *guardtest.Root) {
	a.t.Helper()
	localtest.Eventually(a.t, func() error {
		for range 4 {
			a.ask(order(root, rand.Text()))
		}
		before, _ := a.rig.onLoops(a.t)
		a.ask(order(root, rand.Text()))
		if after, _ := a.rig.onLoops(a.t); after == before {
			return errors.New("no call ends on a loop")
		}
		return nil
	})
}

// variety answers in many ways, by the path, and counts each path and body.
type variety struct {
	mu   sync.Mutex
	seen map[string]int
}

func (v *variety) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	v.mu.Lock()
	v.seen[r.URL.Path+string(body)]++
	v.mu.Unlock()
	flush := w.(http.Flusher).Flush
	switch strings.TrimPrefix(r.URL.Path, "/v1/") {
	case "chunked":
		fmt.Fprint(w, "a part, ")
		flush()
	case "large":
		fmt.Fprint(w, strings.Repeat("x", 200_000))
	case "slow":
		time.Sleep(200 * time.Millisecond)
	case "slower":
		time.Sleep(1200 * time.Millisecond) // The news of secrets has lapsed by then.
	case "trickle":
		fmt.Fprint(w, "a part, ")
		flush()
		time.Sleep(200 * time.Millisecond)
	case "events":
		w.Header().Set("Content-Type", "text/event-stream")
		flush()
		time.Sleep(200 * time.Millisecond)
	case "trailer":
		w.Header().Set("Trailer", "X-Sum")
		defer w.Header().Set("X-Sum", "1")
	case "compressed":
		var zipped bytes.Buffer
		z := gzip.NewWriter(&zipped)
		fmt.Fprint(z, "done")
		z.Close()
		w.Header().Set("Content-Encoding", "gzip")
		_, _ = zipped.WriteTo(w)
		return
	case "moved":
		http.Redirect(w, r, "/v1/orders", http.StatusTemporaryRedirect)
		return
	case "quote":
		w.Header().Set("X-Quote", r.Header.Get("Authorization"))
		fmt.Fprint(w, r.Header.Get("Authorization"))
	case "untyped":
		w.Header()["Content-Type"], w.Header()["Date"] = nil, nil
	case "refuse":
		w.WriteHeader(http.StatusUnprocessableEntity)
	case "odd":
		w.WriteHeader(299)
	case "empty":
		w.WriteHeader(http.StatusNoContent)
		return
	case "close":
		w.Header().Set("Connection", "close")
	case "short":
		w.Header().Set("Content-Length", "100")
	case "break":
		panic(http.ErrAbortHandler)
	}
	fmt.Fprint(w, "done")
}

// gist leaves out what differs between two effects.
func gist(a reply) string {
	header := a.header.Clone()
	for _, name := range []string{"Date", "Rootfence-Receipt", "Rootfence-Attempt", "Server-Timing"} {
		if header[name] != nil {
			header[name] = []string{"some"}
		}
	}
	if a.reason() != "" {
		a.body, header["Content-Length"] = "", nil
	}
	return fmt.Sprint(a.status, header, a.body)
}

func TestALoopAnswersAsNetHTTPDoes(t *testing.T) {
	t.Parallel()
	for name, file := range map[string][]byte{"a fixed key": []byte(credentials), "OAuth": oauthFile(t)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			api := &variety{seen: map[string]int{}}
			r := newRigOn(t, local.Spec{Edges: 1, TLS: true, Colocate: true}, api, false, func(s *local.Service) {
				must.Do(t, os.WriteFile(s.CredentialFile, file, 0o600))
			})
			compareWays(t, r, api)
		})
	}
}

func compareWays(t *testing.T, r *rig, api *variety) {
	root, kept := r.root(t), r.keep(t)
	for path, staysOnLoop := range map[string]bool{
		"orders": true, "chunked": true, "slow": true, "quote": true, "untyped": true, "refuse": true, "empty": true,
		"orders?_method=GET": true, "large": false, "trickle": false, "events": false, "trailer": false,
		"compressed": false, "moved": false, "odd": false, "close": false, "short": false, "break": false,
		"slower": false,
	} {
		// A crowded machine may refuse a call, or have it take the other way.
		localtest.Eventually(t, func() error {
			id := rand.Text()
			for range 2 { // The second is a repeat.
				kept.warm(root)
				ended, left := r.onLoops(t)
				got := kept.ask(request{line: "POST /" + path, token: root.Token, key: "new" + id, body: " new" + id})
				endedNow, leftNow := r.onLoops(t)
				old := request{line: "POST /" + path, token: root.Token, key: "old" + id, body: " old" + id}
				want := r.keep(t).ask(old)
				switch {
				case got.status == 0 || strings.Contains(gist(got), secret):
					t.Fatalf("%s got %.400s", path, gist(got))
				case gist(got) != gist(want):
					return fmt.Errorf("%s got %.400s, and net/http gave %.400s", path, gist(got), gist(want))
				case endedNow == ended && (staysOnLoop || leftNow == left):
					return fmt.Errorf("%s did not take the loop", path)
				}
			}
			return nil
		})
	}
	api.mu.Lock()
	defer api.mu.Unlock()
	for what, times := range api.seen {
		// Only an attempt that had no effect frees its key.
		if times != 1 && !strings.Contains(what, "refuse") && !strings.Contains(what, "moved") {
			t.Errorf("the upstream got %q %d times", what, times)
		}
	}
}

func TestRequestsThatComeTogetherOrInPartsAreAnsweredInOrder(t *testing.T) {
	t.Parallel()
	api := newShop()
	r := newRigOn(t, local.Spec{Edges: 1, TLS: true, Colocate: true}, api, false)
	root, kept := r.root(t), r.keep(t)
	text := func(body string, headers ...string) string {
		// With no key, a request that began anew would act twice.
		return request{line: "POST /orders", host: service, token: root.Token, body: body, headers: headers}.text()
	}
	for i, cuts := range [][]int{{}, {10}, {len(text("0a")) - 2}, {len(text("0a"))}, {len(text("0a")) + 23}} {
		kept.warm(root)
		bodies := []string{fmt.Sprint(i, "a"), fmt.Sprint(i, "b"), fmt.Sprint(i, "c")}
		all, sent := text(bodies[0])+text(bodies[1])+text(bodies[2]), 0
		for _, cut := range append(cuts, len(all)) {
			must.Get(io.WriteString(kept.conn, all[sent:cut]))
			sent = cut
			r.onLoops(t) // This gives the edge time to read that part alone.
		}
		for _, body := range bodies {
			a := kept.read()
			if (a.reason().Temporary() || a.reason().Uncertain()) && api.made(body) == 0 {
				continue // The sink was too slow with its admission.
			}
			if a.body != "made "+body || api.made(body) != 1 {
				t.Errorf("%s got %v, and was made %d times", body, a, api.made(body))
			}
		}
	}
}

// holdOnLoop returns once the root's order is inside the upstream, and has not left the loop on which it began.
func holdOnLoop(
	t *testing.T, r *rig, held *holds,
) (root *guardtest.Root, kept *keptAgent, release func(), answer chan reply) {
	other := r.root(t)
	localtest.Eventually(t, func() error {
		root, kept = r.root(t), r.keep(t)
		kept.warm(other)
		_, before := r.onLoops(t)
		kept.write(order(root, "held"))
		answer = make(chan reply, 1)
		go func(from *keptAgent, to chan reply) { to <- from.read() }(kept, answer)
		select {
		case released := <-held.arrived:
			release = func() { close(released) }
		case a := <-answer:
			return fmt.Errorf("the order got %v", a)
		}
		if _, left := r.onLoops(t); left != before {
			release()
			<-answer
			return errors.New("the order has left its loop")
		}
		return nil
	})
	return root, kept, release, answer
}

func TestACallOnALoopEndsItsPermitWhateverBecomesOfItsConnection(t *testing.T) {
	t.Parallel()
	api, held := newShop(), newHolds(t)
	api.before = held.hold
	r := newRigOn(t, local.Spec{Edges: 1, TLS: true, Colocate: true}, api, false)

	root, kept, release, _ := holdOnLoop(t, r, held)
	_, before := r.onLoops(t)
	kept.conn.Close()
	localtest.Eventually(t, func() error {
		if _, left := r.onLoops(t); left == before {
			return errors.New("the hang-up has not taken the call off its loop")
		}
		return nil
	})
	release()
	r.checkLedger(t, root, "committed")

	other := r.root(t)
	kept = r.keep(t)
	localtest.Eventually(t, func() error {
		kept.warm(other)
		a := kept.ask(order(root, "late"))
		if api.madeFor(root) != 1 {
			t.Fatalf("after the revoke an order got %v, and was made", a)
		} else if a.reason() != reason.Revoked {
			return fmt.Errorf("after the revoke an order got %v", a)
		}
		return nil
	})

	root, _, release, answer := holdOnLoop(t, r, held)
	stopped := make(chan error, 1)
	go func() { stopped <- r.Terminate(r.File.Edges[0].Name) }()
	localtest.Eventually(t, func() error {
		if conn, err := net.Dial("tcp", strings.TrimPrefix(r.File.Edges[0].URL, "https://")); err == nil {
			return errors.Join(errors.New("the port is still open"), conn.Close())
		}
		return nil
	})
	release()
	if a := <-answer; a.status != http.StatusCreated || a.outcome() != "committed" {
		t.Errorf("the stopping edge answered %v", a)
	}
	must.Do(t, <-stopped)
	r.checkLedger(t, root, "committed")
}

func TestASilentUpstreamIsGivenUpOnALoop(t *testing.T) {
	t.Parallel()
	r := newRigOn(t, local.Spec{Edges: 1, TLS: true, Colocate: true}, http.HandlerFunc(
		func(w http.ResponseWriter, r *http.Request) {
			if _, _ = io.Copy(io.Discard, r.Body); r.URL.Path == "/v1/silent" {
				<-r.Context().Done()
			}
			fmt.Fprint(w, "done")
		}), false)
	r.set(t, &apiv1.ProxySettings{TimeoutMs: 1500})
	root, kept := r.root(t), r.keep(t)
	localtest.Eventually(t, func() error {
		kept.warm(root)
		_, before := r.onLoops(t)
		must.Do(t, kept.conn.SetReadDeadline(time.Now().Add(time.Minute)))
		a := kept.ask(request{line: "POST /silent", token: root.Token, key: rand.Text()})
		if a.status == 0 {
			t.Fatal("the call was not given up")
		}
		if _, left := r.onLoops(t); left == before || a.reason() != reason.OutcomeUnknown {
			return fmt.Errorf("it got %v, and %d calls have left a loop", a, left-before)
		}
		return nil
	})
}

func TestACallOnALoopHasNoHeaderOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	r := newRigOn(t, local.Spec{Edges: 1, TLS: true, Colocate: true}, http.HandlerFunc(
		func(w http.ResponseWriter, r *http.Request) {
			w.Header()["X-Echo"] = r.Header["X-Request-Id"]
			fmt.Fprint(w, r.Header["X-Request-Id"])
		}), false)
	root, kept := r.root(t), r.keep(t)
	localtest.Eventually(t, func() error {
		kept.warm(root)
		before, _ := r.onLoops(t)
		first := kept.ask(request{line: "POST /a", token: root.Token, headers: []string{"x-request-id: 1"}})
		second := kept.ask(request{line: "POST /a", token: root.Token})
		if second.status == http.StatusOK && (second.body != "[]" || second.header["X-Echo"] != nil) {
			t.Fatalf("the second call got %v", second)
		}
		if ended, _ := r.onLoops(t); ended < before+2 || first.body != "[1]" || second.body != "[]" {
			return fmt.Errorf("they got %v and %v, and %d ended on a loop", first, second, ended-before)
		}
		return nil
	})
}
