package httpguard_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestObserveModePassesOnlyAllowedCalls(t *testing.T) {
	t.Parallel()
	var calls atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		_, _ = w.Write(must.Get(io.ReadAll(r.Body)))
	}), false)
	r.observe(t)
	r.set(t, &apiv1.ProxySettings{Allow: []string{"POST /mail/*"}})
	long := strings.Repeat("a=b&", 50_000)
	for _, q := range []request{
		{line: "POST /keys"}, {line: "DELETE /mail/a"}, {line: "POST /mail/a?_method=DELETE"},
		{line: "POST /mail/a", headers: []string{"X-HTTP-Method-Override: DELETE"}},
		{line: "POST /mail/a", body: long + "_method=DELETE"},
	} {
		q.send(t, r.proxies[0], reason.Forbidden)
	}
	if calls.Load() != 0 {
		t.Error("a forbidden call arrived")
	}
	for _, body := range []string{"", long} {
		got := request{line: "POST /mail/a", body: body}.send(t, r.proxies[0], "")
		if got.outcome() != "unfenced" || got.body != body {
			t.Errorf("an allowed call got %v and %d bytes", got.header, len(got.body))
		}
	}
}

func TestObserveModeKeepsWhatAnS3ClientHasSigned(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.Host, r.URL.Path, r.Header["Accept-Encoding"])
	}), false, func(s *local.Service) {
		s.Upstream = strings.TrimSuffix(s.Upstream, "/v1")
		keys := "aws_access_key_id = A\naws_region = r\naws_secret_access_key = " + secret
		must.Do(t, os.WriteFile(s.CredentialFile, []byte(keys), 0o600))
	})
	r.observe(t)
	const signature = "AWS4-HMAC-SHA256 Credential=B/20270101/r/s3/aws4_request, SignedHeaders=%s, Signature=00"
	own := strings.TrimPrefix(r.proxies[0], "http://")
	request{line: "GET /"}.send(t, r.proxies[0], "")
	for _, c := range []struct{ host, signed, want string }{
		{own, "accept-encoding;host", own + "/bucket/a[gzip]"},
		{"another-site.example", "host", string(reason.Invalid)},
		{own, "host;range", string(reason.Invalid)},
	} {
		q := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, r.proxies[0]+"/bucket/a", nil))
		q.Host = c.host
		q.Header.Set("Authorization", fmt.Sprintf(signature, c.signed))
		response, err := http.DefaultClient.Do(q)
		must.Do(t, err)
		body := must.Get(io.ReadAll(response.Body))
		response.Body.Close()
		if !strings.Contains(string(body), c.want) {
			t.Errorf("%v got %s", c, body)
		}
	}
}

func TestTheEndOfObserveModeBreaksOffAnUpload(t *testing.T) {
	t.Parallel()
	began, ended := make(chan struct{}), make(chan error, 1)
	r := newRig(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			close(began)
			_, err := io.Copy(io.Discard, r.Body)
			ended <- err
		}
	}), false)
	r.observe(t)
	request{line: "GET /"}.send(t, r.proxies[0], "")
	upload := request{line: "PUT /files/1", body: strings.Repeat("x", 100_000) + "."}.text()
	conn, answered := must.Get(net.Dial("tcp", strings.TrimPrefix(r.proxies[0], "http://"))), make(chan error, 1)
	defer conn.Close()
	must.Do(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	must.Get(io.WriteString(conn, strings.TrimSuffix(upload, ".")))
	go func() {
		status, err := bufio.NewReader(conn).ReadString('\n')
		answered <- errors.Join(fmt.Errorf("the upload did not reach the API, and got %q", status), err)
	}()
	select {
	case <-began:
	case err := <-answered:
		t.Fatal(err)
	}
	r.endObserving(t)
	must.Get(io.WriteString(conn, "."))
	select {
	case err := <-ended:
		if err == nil {
			t.Error("the API got the whole upload")
		}
	case <-time.After(2 * time.Minute):
		t.Error("the upload is still open at the API")
	}
}

func TestObserveModeLeavesAnOutsideURLAsItIs(t *testing.T) {
	t.Parallel()
	const file = "https://files.example/7?a=b"
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", file)
		w.Header().Set("Content-Location", "/other/7")
		w.Header().Set("Link", "</v1/next>, <"+file+">")
		w.Header().Set("Refresh", "0; url=/v1/next")
		w.WriteHeader(http.StatusFound)
	}), false)
	r.observe(t)
	got := request{line: "GET /download"}.send(t, r.proxies[0], "")
	for name, want := range map[string]string{
		"Location": file, "Content-Location": r.upstream.URL + "/other/7",
		"Link": "<http://proxy/next>, <" + file + ">", "Refresh": "0; url=/next",
	} {
		if got.header.Get(name) != want {
			t.Errorf("%s is %q, want %q", name, got.header.Get(name), want)
		}
	}
}
