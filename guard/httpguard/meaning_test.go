package httpguard_test

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func (m mirrored) countsARedirectAfterAnEffect(t *testing.T) {
	root := m.root(t)
	for _, status := range []int{301, 302, 303} {
		request{line: fmt.Sprint("POST /?status=", status), token: root.Token}.send(t, m.proxies[0], "")
	}
	m.take(t, 3)
	m.checkLedger(t, root, "unknown", "unknown", "committed")
}

func (m mirrored) takesEitherKeyHeader(t *testing.T) {
	q := request{line: "POST /", token: m.root(t).Token, headers: []string{"X-Idempotency-Key: k"}}
	q.send(t, m.proxies[0], "")
	if a := q.send(t, m.proxies[1], ""); !a.replayed() {
		t.Errorf("the retry got %v", a)
	}
	q.key = "k"
	q.send(t, m.proxies[1], "")
	if got := m.take(t, 1)[0].Header; got.Get("X-Idempotency-Key") != got.Get("Idempotency-Key") {
		t.Errorf("the API got %v", got)
	}
	q.key = "another"
	q.send(t, m.proxies[0], reason.Invalid)
	q.key, q.headers = "", []string{"Idempotency_Key: k"}
	q.send(t, m.proxies[0], reason.Invalid)
	m.take(t, 0)
}

func (m mirrored) freesAKeyOnlyOnASignal(t *testing.T) {
	token := m.root(t).Token
	for query, runsAgain := range map[string]bool{
		"status=403&header=Retry-After:7": true, "status=400&header=Stripe-Should-Retry:true": true,
		"status=409&header=X-Should-Retry:true": true, "status=409&header=Stripe-Should-Retry:false": false,
		"status=409&body=this+step+is+not+idempotent": false, "status=200&header=Retry-After:7": false,
		"status=303&header=Retry-After:7": false,
	} {
		q := request{line: "POST /?" + query, token: token, key: query}
		q.send(t, m.proxies[0], "")
		if a := q.send(t, m.proxies[1], ""); a.replayed() == runsAgain {
			t.Fatalf("the retry after %s got %v", query, a)
		} else if runsAgain {
			m.take(t, 2)
		} else {
			m.take(t, 1)
		}
	}
}

func (m mirrored) digestsHeadersThatChangeTheMeaning(t *testing.T) {
	token := m.root(t).Token
	for _, name := range []string{"Content-Range", "Upload-Offset", "If-Match", "Depth", "X-Shop-Till"} {
		with := func(key string, headers ...string) request {
			return request{line: "PUT /", token: token, key: name + key, body: "zeros", headers: headers}
		}
		with("", name+": 1", "X-Request-Id: first", "X-Try: 1").send(t, m.proxies[0], "")
		with("", name+": 1", "X-Request-Id: second", "X-Try: 2").send(t, m.proxies[1], "")
		with("", name+": 2").send(t, m.proxies[1], reason.KeyReused)
		with("").send(t, m.proxies[1], reason.KeyReused)
		with("bare").send(t, m.proxies[0], "")
		with("bare", name+": 1").send(t, m.proxies[1], reason.KeyReused)
		m.take(t, 2)
	}
}

func encoded(encoding, text string) string {
	var out bytes.Buffer
	var w io.WriteCloser = gzip.NewWriter(&out)
	if encoding == "deflate" {
		w = zlib.NewWriter(&out)
	}
	must.Get(io.WriteString(w, text))
	must.Get(0, w.Close())
	return out.String()
}

func (m mirrored) inspectsEncodedBodies(t *testing.T) {
	const form, json = "Content-Type: application/x-www-form-urlencoded", "Content-Type: application/json"
	const gzipped, override = "Content-Encoding: gzip", "_method=DELETE&sudo=admin"
	wide := ""
	for _, unit := range utf16.Encode([]rune(`{"sudo": "admin"}`)) {
		wide += string([]byte{byte(unit), 0})
	}
	parts := upload("", "b", "sudo", "admin")
	token := m.root(t).Token
	for why, requests := range map[reason.Reason][]request{
		reason.Forbidden: {
			{headers: []string{form, gzipped}, body: encoded("gzip", override)},
			{headers: []string{form, gzipped}, body: encoded("gzip", "a=b&") + encoded("gzip", override)},
			{headers: []string{json, "Content-Encoding: Deflate"}, body: encoded("deflate", `{"sudo": 1}`)},
			{headers: append(parts.headers, gzipped), body: encoded("gzip", parts.body)},
		},
		reason.Invalid: {
			{headers: []string{form, "Content-Encoding: br"}, body: "x"},
			{headers: []string{form, gzipped, gzipped}, body: encoded("gzip", encoded("gzip", override))},
			{headers: []string{form, gzipped}, body: override},
			{headers: []string{json}, body: wide},
			{headers: []string{json + "; charset=utf-7"}, body: `{"+AHM-udo": 1}`},
			{headers: parts.headers, body: strings.Replace(parts.body, `name="sudo"`, `name="a"; name="sudo"`, 1)},
		},
		"": {
			{headers: []string{json + "; charset=UTF-8", gzipped}, body: encoded("gzip", `{"item": "tea"}`)},
			{headers: []string{"Content-Type: image/png", "Content-Encoding: br"}, body: "x"},
		},
	} {
		for _, q := range requests {
			q.line, q.token = "POST /", token
			q.send(t, m.proxies[0], why)
			if why == "" && m.take(t, 1)[0].Body != q.body {
				t.Errorf("the body with %v was changed", q.headers)
			}
		}
	}
	m.take(t, 0)
}

func TestOneKeyAtTwoServicesIsTwoEffects(t *testing.T) {
	t.Parallel()
	upstream := new(mirror)
	api := httptest.NewServer(upstream)
	defer api.Close()
	cluster := localtest.Start(t, local.Spec{Shards: 1, Services: []local.Service{
		local.Protected("eu", api.URL+"/eu"), local.Protected("us", api.URL+"/us"),
	}})
	operator := localtest.Connect(t, cluster.File)
	q := request{line: "POST /orders", token: localtest.Carrier(t, operator, "run", "eu", "us"), key: "k"}
	for _, name := range []string{"eu", "us"} {
		proxy := must.Get(httpguard.New(httpguard.Config{Upstream: api.URL + "/" + name}))
		server := httptest.NewServer(proxy.Handler(operator.Guard(name)))
		q.send(t, server.URL, "")
		server.Close()
	}
	if got := upstream.take(t, 2); got[0].Header.Get("Idempotency-Key") == got[1].Header.Get("Idempotency-Key") {
		t.Error("the API would take the two for one")
	}
}

func TestAnUploadGoesOnAfterAnEarlySuccess(t *testing.T) {
	t.Parallel()
	const size = 30 << 20
	received, holds := make(chan int64, 1), newHolds(t)
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		conn, stream, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: "+q.URL.Query().Get("rest")+"\r\n\r\n")
		if q.URL.Query().Get("rest") != "0" {
			_, _ = io.WriteString(conn, "ok")
		}
		holds.hold(q.URL.Path)
		if !q.URL.Query().Has("quit") {
			n, _ := io.CopyN(io.Discard, stream, size)
			received <- n
		}
	}), false)
	for _, query := range []string{"rest=0", "rest=2", "rest=2&quit"} {
		root, answered := r.root(t), make(chan reply, 1)
		q := request{line: "PUT /held?" + query, token: root.Token, body: strings.Repeat("x", size)}
		// The first request finds the partition's leader.
		request{line: "GET /?quit&rest=0", token: r.root(t).Token}.send(t, r.proxies[0], "")
		go func() { answered <- q.sendOnce(t.Context(), r.proxies[0]) }()
		release := <-holds.arrived
		root.RevokeAndBeHeldUp()
		close(release)
		if a := <-answered; strings.HasSuffix(query, "quit") {
			if a.reason() != reason.OutcomeUnknown {
				t.Errorf("an upload that the API cut short got %v", a)
			}
			r.checkLedger(t, root, "unknown")
		} else {
			if n := <-received; n != size || a.status != http.StatusOK {
				t.Errorf("with %s the API got %d bytes, and the agent %v", query, n, a)
			}
			r.checkLedger(t, root, "committed")
		}
	}
}
