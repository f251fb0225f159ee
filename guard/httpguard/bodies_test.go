package httpguard_test

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// noise is the same bytes each time.
func noise(size int64) io.Reader { return io.LimitReader(rand.NewChaCha8([32]byte{}), size) }

func checksum(r io.Reader) string {
	sum := crc32.NewIEEE()
	size, err := io.Copy(sum, r)
	return fmt.Sprint(size, sum.Sum32(), err)
}

// files is an upstream that names the checksum of what it got, and sends as many bytes as it is asked for.
type files struct{ *holds }

func (f files) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/refuse" {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 413 Too Large\r\nContent-Length: 2\r\n\r\nno")
		return
	}
	query := r.URL.Query()
	w.Header().Set("X-Got", checksum(r.Body))
	w.Header().Set("Content-Type", query.Get("type"))
	size, _ := strconv.ParseInt(query.Get("size"), 10, 64)
	if query.Has("length") {
		w.Header().Set("Content-Length", query.Get("length"))
	}
	_, _ = io.Copy(w, noise(size))
	w.(http.Flusher).Flush()
	f.hold(r.URL.Path)
	if query.Has("break") {
		panic(http.ErrAbortHandler)
	}
	w.Header().Set(http.TrailerPrefix+"X-Last", "word")
}

// open returns once the head of the upstream's answer has come.
func open(t *testing.T, url, token string, body func() io.Reader) (response *http.Response) {
	t.Helper()
	localtest.Eventually(t, func() error {
		q, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, body())
		must.Do(t, err)
		q.Header = http.Header{"Rootfence-Token": {token}, "Content-Type": {"application/octet-stream"}}
		response, err = http.DefaultClient.Do(q) //nolint:bodyclose // Cleanup does.
		must.Do(t, err)
		t.Cleanup(func() { response.Body.Close() })
		if why := reason.Reason(response.Header.Get(reason.Header)); why.Temporary() {
			return why
		}
		return nil
	})
	return response
}

func empty() io.Reader { return nil }

func TestLargeBodies(t *testing.T) {
	t.Parallel()
	upstream := files{newHolds(t)}
	r := newRig(t, upstream, false)
	proxy := r.proxies[0]

	t.Run("1 GiB passes each way in bounded memory", func(t *testing.T) {
		const size, maxGrowth = httpguard.MaxBody, 256 << 20
		root, want := r.root(t), checksum(noise(size))
		before := r.metric(t, r.nodes[0], "go_memstats_heap_sys_bytes")
		//nolint:bodyclose // open does.
		response := open(t, fmt.Sprint(proxy, "/?size=", size), root.Token, func() io.Reader { return noise(size) })
		if up, down := response.Header.Get("X-Got"), checksum(response.Body); up != want || down != want {
			t.Errorf("%s arrived as %q, and came back as %s with %s", want, up, down, response.Status)
		}
		if growth := r.metric(t, r.nodes[0], "go_memstats_heap_sys_bytes") - before; growth > maxGrowth {
			t.Errorf("the proxy's heap grew by %.0f bytes", growth)
		}
		r.checkLedger(t, root, "committed")
	})
	t.Run("a slow upload holds no revoke", func(t *testing.T) {
		root := r.root(t)
		body, uploader := io.Pipe()
		revoked := make(chan struct{})
		go func() {
			defer close(revoked)
			defer uploader.Close()
			// No socket buffers this much, so the proxy is reading it.
			_, _ = io.Copy(uploader, noise(64<<20))
			root.Revoke()
		}()
		response := open(t, proxy, root.Token, func() io.Reader { return body }) //nolint:bodyclose // open does.
		<-revoked
		if why := response.Header.Get(reason.Header); why != string(reason.Revoked) {
			t.Errorf("the upload ended with %s %s", response.Status, why)
		}
		r.checkLedger(t, root)
	})
	t.Run("a slow reader holds no permit", func(t *testing.T) {
		const size = 64 << 20
		root := r.root(t)
		// This server has no limit on how long a reader may take.
		url := fmt.Sprint(r.embed(t, httpguard.Config{}), "/?type=text/event-stream&size=", size)
		response := open(t, url, root.Token, empty) //nolint:bodyclose // open does.
		localtest.Eventually(t, func() error {
			if len(root.OpenPermits()) > 0 {
				return errors.New("the permit is open")
			}
			return nil
		})
		if got := checksum(response.Body); got != checksum(noise(size)) || response.Trailer.Get("X-Last") != "word" ||
			response.Trailer.Get("Rootfence-Receipt") == "" {
			t.Errorf("got %s with %v", got, response.Trailer)
		}
		r.checkLedger(t, root, "committed")
	})
	for _, query := range []string{"type=text/event-stream", "type=text/plain", "break", "length=200000"} {
		t.Run("an answer is relayed before its end, with "+query, func(t *testing.T) {
			root, breaks := r.root(t), !strings.HasPrefix(query, "type")
			response := open(t, proxy+"/held?size=1000&"+query, root.Token, empty) //nolint:bodyclose // open does.
			body := bufio.NewReader(response.Body)
			_, err := body.Peek(990)
			must.Do(t, err)
			root.RevokeAndBeHeldUp()
			close(<-upstream.arrived)
			if _, err := io.ReadAll(body); (err != nil) != breaks {
				t.Errorf("the body ended with %v", err)
			}
			if breaks {
				root.Force()
			} else {
				r.checkLedger(t, root, "committed")
			}
		})
	}
	t.Run("an answer that comes before the body is read is not lost", func(t *testing.T) {
		q := request{line: "POST /refuse", token: r.root(t).Token, body: strings.Repeat("x", 16<<20)}
		for range 5 {
			if a := q.send(t, proxy, ""); a.status != 413 || a.body != "no" {
				t.Errorf("got %v", a)
			}
		}
	})
}

func TestRoomForBodiesIsBoundedAndSharedOut(t *testing.T) {
	t.Parallel()
	const share = 2 << 20
	upstream := files{newHolds(t)}
	r := newRig(t, upstream, false)
	proxy, greedy, other := r.embed(t, httpguard.Config{}, httpguard.LimitRoom(4*share)), r.root(t), r.root(t)
	put := func(token string) request {
		return request{line: "PUT /", token: token, body: strings.Repeat("x", 150_000)}
	}

	held := fmt.Sprintf("%s/held?type=text/event-stream&size=%d", proxy, share)
	response := open(t, held, greedy.Token, empty) //nolint:bodyclose // open does.
	_, err := io.CopyN(io.Discard, response.Body, share-100)
	must.Do(t, err)
	put(greedy.Token).send(t, proxy, reason.Overloaded)
	for _, line := range []string{"GET /?size=5000000&length=5000000", "GET /?size=5000000"} {
		a := request{line: line, token: greedy.Token}.send(t, proxy, "")
		if got := checksum(strings.NewReader(a.body)); got != checksum(noise(5_000_000)) {
			t.Errorf("without room, the answer to %s came as %s", line, got)
		}
	}
	put(other.Token).send(t, proxy, "")
	close(<-upstream.arrived)
	put(greedy.Token).send(t, proxy, "")

	// A token that is not for this service gets no room, so it is refused before its body has come.
	parsed, err := token.Parse(other.Token)
	must.Do(t, err)
	unfit, err := parsed.Narrow(token.Authority)
	must.Do(t, err)
	unfinished := put(unfit)
	unfinished.headers = []string{"Content-Length: 100000000"}
	unfinished.send(t, proxy, reason.Forbidden)
	unfinished.send(t, r.proxies[0], reason.Forbidden)

	put(other.Token).send(t, r.embed(t, httpguard.Config{}, httpguard.LimitRoom(4*share), httpguard.FreeDisk(1<<20)),
		reason.Overloaded)
}

func TestWithNoRoomAnAgentThatDoesNotReadKeepsNoPermitOpen(t *testing.T) {
	t.Parallel()
	r := newRig(t, files{newHolds(t)}, false)
	proxy, root := r.embed(t, httpguard.Config{Timeout: 4 * time.Second}, httpguard.LimitRoom(0)), r.root(t)
	open(t, proxy+"/?size=50000000", root.Token, empty) //nolint:bodyclose // open does.
	r.checkLedger(t, root, "committed")
}
