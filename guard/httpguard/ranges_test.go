package httpguard_test

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/reason"
)

func TestNoRangeOrEncodingShowsTheCredential(t *testing.T) {
	t.Parallel()
	document := func(credential string) string {
		return strings.Repeat("0123456789", 3) + credential + strings.Repeat("abcdefghij", 3)
	}
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		content := document(r.Header.Get("Authorization"))
		switch r.URL.Path {
		case "/v1/clean":
			content = "clean"
			fallthrough
		case "/v1/gzip":
			w.Header().Set("Content-Encoding", "gzip")
			compressed := gzip.NewWriter(w)
			defer compressed.Close()
			_, _ = io.WriteString(compressed, content)
		case "/v1/ignored":
			_, _ = io.WriteString(w, "{"+content+"}")
		case "/v1/sliced", "/v1/described":
			slice := httptest.NewRecorder()
			http.ServeContent(slice, r, "", time.Time{}, strings.NewReader(content))
			if r.URL.Path == "/v1/described" {
				w.Header().Set("Content-Range", slice.Header().Get("Content-Range"))
			}
			_, _ = io.Copy(w, slice.Body)
		case "/v1/capped":
			r.Header.Set("Range", "bytes=0-"+r.URL.Query().Get("at"))
			fallthrough
		default:
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(content))
		}
	}), false)
	token, whole := r.root(t).Token, document("Bearer "+strings.Repeat("*", len(secret)))
	get := func(line, ranges string, want reason.Reason) reply {
		return request{line: line, token: token, headers: []string{"Range: " + ranges}}.send(t, r.proxies[0], want)
	}
	check := func(line, ranges string, first, last int) {
		a := get(line, ranges, "")
		if a.status != 206 || a.body != whole[first:last+1] ||
			a.header.Get("Content-Range") != fmt.Sprintf("bytes %d-%d/%d", first, last, len(whole)) {
			t.Errorf("%s got %v", ranges, a)
		}
	}
	end := len(whole) - 1
	for at := range len(whole) {
		check("GET /", fmt.Sprintf("bytes=%d-%[1]d", at), at, at)
		check("GET /", fmt.Sprintf("bytes=%d-", at), at, end)
		check("GET /", fmt.Sprintf("bytes=-%d", at+1), end-at, end)
		// These two answer a range with 200.
		check("GET /described", fmt.Sprintf("bytes=%d-%[1]d", at), at, at)
		for _, method := range []string{"GET", "POST"} {
			for _, ranges := range []string{fmt.Sprintf("bytes=0-%d", at), fmt.Sprintf("bytes=%d-", at)} {
				q := request{line: method + " /sliced", token: token, headers: []string{"Range: " + ranges}}
				if a := q.sendOnce(t.Context(), r.proxies[0]); a.reason() == "" && !strings.Contains(whole, a.body) {
					t.Fatalf("%s with %s got %v", method, ranges, a)
				}
			}
		}
	}
	for _, ranges := range []string{"bytes=0-", "bytes=0-1", "bytes=60-", "bytes=-5"} {
		if a := get("GET /ignored", ranges, ""); a.status != 200 || a.body != "{"+whole+"}" {
			t.Errorf("%s, which the API ignores, got %v", ranges, a)
		}
	}
	check("GET /", "bytes=50-5000", 50, end)
	check("GET /", "bytes=-5000", 0, end)
	// Each of its two hyphens may be escaped, and it may have a line break.
	check("GET /capped?at=75", "bytes=0-", 0, 75-(len(secret)+2*14+20-1))
	// This cap falls inside the secret, and leaves nothing that is safe to show.
	get("GET /capped?at=55", "bytes=0-", reason.AnswerUnavailable)
	for _, beyond := range []string{fmt.Sprintf("bytes=%d-", len(whole)), "bytes=5000-", "bytes=-0"} {
		if a := get("GET /", beyond, ""); a.status != 416 {
			t.Errorf("%s got %v", beyond, a)
		}
	}
	get("GET /", "bytes=0-44,45-99", reason.Invalid)
	get("POST /", "bytes=0-44", reason.AnswerUnavailable)
	get("POST /", "bytes=0-44,45-60", reason.AnswerUnavailable)

	request{line: "GET /gzip", token: token}.send(t, r.proxies[0], reason.AnswerUnavailable)
	a := request{line: "GET /clean", token: token}.send(t, r.proxies[0], "")
	if _, err := gzip.NewReader(strings.NewReader(a.body)); err != nil || a.header.Get("Content-Encoding") != "gzip" {
		t.Errorf("got %v: %v", a, err)
	}
}
