package outbound

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/internal/wire/httphead"
	"github.com/rootfence/rootfence/test/must"
)

func headerOfLines(text string) http.Header {
	header := http.Header{}
	for line := range strings.SplitSeq(text, "|") {
		if name, value, hasValue := strings.Cut(line, ":"); hasValue {
			header.Add(name, value)
		} else if name != "" {
			header[http.CanonicalHeaderKey(name)] = nil
		}
	}
	return header
}

func FuzzASpelledRequestIsWhatRoundTripWrites(f *testing.F) {
	var upstreams []*Upstream
	for address, lines := range map[string]string{
		"http://localhost:1/v1":    "Authorization: Bearer the-first-secret\nAccept: text/plain",
		"http://[::1]/":            "public Host: api.example\npublic User-Agent: ours\npublic Idempotency-Key: k",
		"http://u:p@localhost/a b": "X-Account: acme",
	} {
		file := filepath.Join(f.TempDir(), "credential")
		must.Do(f, os.WriteFile(file, []byte(lines), 0o600))
		upstreams = append(upstreams, must.Get(New(address, file, nil, nil)))
	}
	f.Add("POST", "/a%2Fb?c=d", "User-Agent:|Accept: a |Accept:b|X-Idempotency-Key", "Idempotency-Key:1", "{}", true)
	f.Add("PUT", "/", "User-Agent: x|Host:a|Content-Length:9|Trailer:a|Transfer-Encoding:chunked", "", "", true)
	f.Add("DELETE", "/?", "User-Agent:|Authorization:own", "Authorization:other", "", true)
	f.Add("GET", "/", "User-Agent:|A:b\r\nC: d", "", "", false)
	f.Add("GET", "/?a b", "User-Agent:", "", "", false)
	f.Add("GET /", "/", "User-Agent:", "", "", false)
	f.Add("HEAD", "/", "User-Agent:", "", "", false)
	f.Add("POST", "/", "User-Agent:", "", strings.Repeat("x", smallBody+1), false)
	f.Fuzz(func(t *testing.T, method, target, header, attempt, body string, isSeedSpelled bool) {
		asked, err := url.ParseRequestURI(target)
		if err != nil {
			return
		}
		for _, u := range upstreams {
			asked.Scheme, asked.Host = u.URL.Scheme, u.URL.Host
			r := &Request{Method: method, URL: asked, Header: headerOfLines(header), Body: spool.Of([]byte(body))}
			for name, values := range headerOfLines(attempt) {
				r.Attempt = append(r.Attempt, httphead.Line{Name: name, Values: values})
			}
			text := u.spell(r)
			if strings.Contains(t.Name(), "/seed#") && isSeedSpelled != (text != nil) {
				t.Fatalf("it was spelled as %q", text)
			}
			if text == nil {
				continue
			}
			var written bytes.Buffer
			c := &conn{writer: bufio.NewWriter(&written)}
			request, err := u.withCredential(r.general(t.Context()))
			must.Do(t, err)
			must.Do(t, c.write(outgoing{request: request}))
			if !bytes.Equal(text, written.Bytes()) {
				t.Fatalf("got %q; net/http writes %q", text, written.Bytes())
			}
		}
	})
}

func FuzzAWholeAnswerIsWhatNetHTTPReads(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\ncontent-length: 02\r\nConnection: keep-alive\r\nA: 1\r\na: 2\r\n\r\nhi"))
	f.Add([]byte("HTTP/1.1 401 \r\nTransfer-Encoding: chunked\r\n\r\n1\r\nh\r\n1\r\ni\r\n0\r\n\r\n"))
	f.Add([]byte("HTTP/1.1 304 Not Modified\r\nContent-Length: 0\r\n\r\n"))
	f.Add([]byte("HTTP/1.1 204 No Content\r\n\r\n"))
	f.Fuzz(func(t *testing.T, message []byte) {
		var h httphead.Head
		if h.ParseResponse(message) != httphead.Whole {
			return
		}
		body, state := h.AppendBody(nil, message)
		if state != httphead.Whole {
			return
		}
		summary := func(r *http.Response) []any {
			defer r.Body.Close()
			content, err := io.ReadAll(r.Body)
			return []any{r.StatusCode, r.Header, r.ContentLength, r.TransferEncoding, r.Close, r.Trailer, content, err}
		}
		//nolint:bodyclose // summary does.
		own, theirs := summary(newWholeAnswer(&h, body)),
			summary(must.Get(http.ReadResponse(bufio.NewReader(bytes.NewReader(message)), nil)))
		if !reflect.DeepEqual(own, theirs) {
			t.Fatalf("got %q; net/http has %q", own, theirs)
		}
	})
}
