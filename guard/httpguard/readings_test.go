package httpguard_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestARequestWithTwoReadingsIsCheckedByBoth(t *testing.T) {
	t.Parallel()
	var reached atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		reached.Add(1)
		w.Header().Set("Location", "/v1/files/a%2Fb|")
	}), false)
	token := r.root(t).Child("limited", service, "POST /orders/*", "PUT /files/*/comments/*")
	const form, related = "application/x-www-form-urlencoded", `multipart/related; boundary=B; type="application/json"`
	part := func(name string) string {
		return "--B\r\nContent-Disposition: form-data; name=\"" + name + "\"\r\n\r\n\x00\r\n--B--\r\n"
	}
	passed := int32(0)
	for _, c := range []struct {
		line, contentType, body string
		want                    reason.Reason
	}{
		{"POST /orders/1", "application/json; a=x-www-form-urlencoded", `{"_method":"DELETE"}`, reason.Forbidden},
		{"POST /orders/1", "application/json; a=x-www-form-urlencoded", `_method=DELETE`, reason.Forbidden},
		{"POST /orders/1", `multipart/form-data; boundary=B; a="/json"`, part("sudo"), reason.Forbidden},
		{"POST /orders/1", related, `{"sudo":"root"}` + "\r\n" + part("file"), reason.Forbidden},
		{"POST /orders/1", `text/plain; a="multipart/form-data"; boundary=B`, part("sudo"), reason.Invalid},
		{"POST /orders/1", "multipart/form-data; xboundary=A; boundary=B", part("file"), reason.Invalid},
		{"POST /orders/1", `multipart/form-data; x="boundary"; y=A; boundary=B`, part("file"), reason.Invalid},
		{"POST /orders/1", form, "[_method]=DELETE", reason.Forbidden},
		{"POST /orders/1", form, strings.Repeat("%5B", 300) + "_method%5D=DELETE", reason.Forbidden},
		{"POST /orders/1?_method]=DELETE", form, "", reason.Forbidden},
		{"POST /orders/1", form, "order[_method]=post", ""},
		{"POST /orders/1", related, part("file"), ""},
		{"POST /orders/1", `multipart/related; start-info="a; action=\"urn:pay\""; boundary=B`, part("file"), ""},
		{"POST /orders/", form, "", reason.Forbidden},
		{"PUT /files/a%2Fcomments%2F|", form, "", reason.Forbidden},
		{"PUT /files/a/comments/auth0|a%40b", form, "", ""},
	} {
		q := request{line: c.line, token: token, body: c.body, headers: []string{"Content-Type: " + c.contentType}}
		if got := q.send(t, r.proxies[0], c.want); c.want == "" {
			passed++
			if location := got.header.Get("Location"); location != "/files/a%2Fb%7C" {
				t.Errorf("the location is %s", location)
			}
		}
	}
	// Its digest would be that of /files/a/b|.
	request{line: "PUT /files/a%2Fb|", token: r.root(t).Token, key: "k"}.send(t, r.proxies[0], reason.Invalid)
	if reached.Load() != passed {
		t.Errorf("%d requests reached the upstream, want %d", reached.Load(), passed)
	}
}

func TestAnAnswerInAnotherCharsetIsSearchedToo(t *testing.T) {
	t.Parallel()
	charsets := map[string]encoding.Encoding{
		"utf-16":   unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM),
		"UTF-16BE": unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
		"utf-32":   utf32.UTF32(utf32.BigEndian, utf32.UseBOM), "IBM037": charmap.CodePage037,
		"Shift_JIS": japanese.ShiftJIS, "utf-8-sig": unicode.UTF8BOM,
		"x-unknown": charmap.CodePage1047, "IBM500": charmap.CodePage037,
		"x-wide": unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM),
	}
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := r.URL.Query().Get("charset")
		w.Header().Set("Content-Type", "text/plain; charset="+name)
		fmt.Fprint(w, must.Get(charsets[name].NewEncoder().String(r.URL.Query().Get("text"))))
	}), false)
	root := r.root(t)
	for name, charset := range charsets {
		ask := func(text string, want reason.Reason) string {
			q := request{line: "GET /?charset=" + name + "&text=" + text, token: root.Token}
			return q.send(t, r.proxies[0], want).body
		}
		if name == "Shift_JIS" || name == "utf-8-sig" {
			if got := ask(secret, ""); strings.Trim(got, "*\uFEFF") != "" {
				t.Errorf("in %s the secret came as %q", name, got)
			}
		} else {
			ask(secret, reason.AnswerUnavailable)
		}
		if must.Get(charset.NewDecoder().String(ask("hello", ""))) != "hello" {
			t.Errorf("a clean answer in %s was changed", name)
		}
	}
}

func TestObserveModeShowsNoCredential(t *testing.T) {
	t.Parallel()
	page := strings.Repeat(".", 4000) + secret + strings.Repeat(".", 4000)
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Last-Key", secret)
		w.Header().Set("Content-Type", "text/plain; charset="+r.URL.Query().Get("charset"))
		if r.URL.Path == "/v1/clean" {
			fmt.Fprint(w, "hello")
			return
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(page))
	}), false)
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	must.Get(cluster.Observe(t.Context(), &apiv1.ObserveRequest{Service: service, On: new(true)}))
	masked := strings.ReplaceAll(page, secret, strings.Repeat("*", len(secret)))
	for asked, want := range map[string]string{"Accept: */*": masked, "Range: bytes=3998-4005": masked[3998:4006]} {
		var got reply
		localtest.Eventually(t, func() error {
			got = request{line: "GET /", headers: []string{asked}}.sendOnce(t.Context(), r.proxies[0])
			if got.outcome() != "unfenced" {
				return errors.New(got.body)
			}
			return nil
		})
		if got.body != want || got.header.Get("X-Last-Key") == secret {
			t.Errorf("with %s it got %v and %q", asked, got.header, strings.Trim(got.body, "."))
		}
	}
	request{line: "GET /?charset=utf-16"}.send(t, r.proxies[0], reason.AnswerUnavailable)
	if got := (request{line: "GET /clean?charset=Shift_JIS"}).send(t, r.proxies[0], ""); got.body != "hello" {
		t.Errorf("a clean answer in another charset came as %q", got.body)
	}
}

func TestAnAnswersHeadIsTrueOfItsBody(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			w.Header().Set("X-Amz-Checksum-Crc32", "AAAAAA==")
			w.Header().Set("X-Host", r.Host)
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("0123456789"))
			return
		}
		half := strings.Repeat("x ", 50_000)
		w.Header().Set("Content-Length", fmt.Sprint(2*len(half)))
		fmt.Fprint(w, half)
		w.(http.Flusher).Flush()
		// The proxy begins to relay an answer that takes over a second.
		time.Sleep(2 * time.Second)
		fmt.Fprint(w, half)
	}), false, func(s *local.Service) {
		must.Do(t, os.WriteFile(s.CredentialFile, []byte(credentials+"Host: crm.example\n"), 0o600))
	})
	token := r.root(t).Token
	got := request{line: "GET /", token: token, headers: []string{"Range: bytes=2-5"}}.send(t, r.proxies[0], "")
	if got.body != "2345" || got.header.Get("X-Amz-Checksum-Crc32") != "" || got.header.Get("X-Host") != "crm.example" {
		t.Errorf("a range came as %v", got)
	}
	got = request{line: "POST /", token: token, headers: []string{"TE: trailers"}}.send(t, r.proxies[0], "")
	if len(got.body) != 200_000 || got.outcome() != "committed" || got.header.Get("Rootfence-Receipt") == "" {
		t.Errorf("a slow answer came with %d bytes and %v", len(got.body), got.header)
	}
}

func TestObserveModeLetsAnUploadFlowOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, n)
	}), false)
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	must.Get(cluster.Observe(t.Context(), &apiv1.ObserveRequest{Service: service, On: new(true)}))
	localtest.Eventually(t, func() error {
		if got := (request{line: "GET /"}).sendOnce(t.Context(), r.proxies[0]); got.outcome() != "unfenced" {
			return errors.New(got.body)
		}
		return nil
	})
	// It takes longer than the 30 s that the port allows a request.
	const parts, size = 35, 512 << 10
	body, upload := io.Pipe()
	go func() {
		defer upload.Close()
		for range parts {
			_, _ = upload.Write(make([]byte, size))
			time.Sleep(time.Second)
		}
	}()
	response, err := http.Post(r.proxies[0], "application/octet-stream", body)
	must.Do(t, err)
	defer response.Body.Close()
	if got := string(must.Get(io.ReadAll(response.Body))); got != fmt.Sprint(parts*size) {
		t.Errorf("the upload got %d %.200s", response.StatusCode, got)
	}
}

func TestARelatedUploadIsRetriedWithAnyBoundary(t *testing.T) {
	t.Parallel()
	r := newRig(t, newPayments(), false, func(s *local.Service) {
		s.Proxy = &config.Proxy{AllowHeaders: []string{"X-Client"}}
	})
	r.awaitNotedLists(t, "X-Client")
	r.set(t, &apiv1.ProxySettings{AllowHeaders: []string{"X-Other"}}) // Every proxy has the noted lists after this.
	// A proxy that gets no settings must agree with those that do.
	root, old := r.root(t), r.embed(t, httpguard.Config{AllowHeaders: []string{"X-Client"}})
	upload := func(proxy, token, key, before, boundary, content string, want reason.Reason) reply {
		t.Helper()
		return request{
			line: "POST /", token: token, key: key,
			body: fmt.Sprintf("%s--%s\r\n\r\n%s\r\n--%[2]s--\r\n", before, boundary, content),
			headers: []string{
				`Content-Type: multipart/related; type="application/json"; boundary=` + boundary, "X-Client: 1",
			},
		}.send(t, proxy, want)
	}
	first := upload(r.proxies[0], root.Token, "new", "", "one", "text", "")
	for _, proxy := range []string{r.proxies[1], old} {
		if a := upload(proxy, root.Token, "new", "", "two", "text", ""); !a.replayed() || a.body != first.body {
			t.Errorf("a retry with a new boundary got %v", a)
		}
	}
	upload(r.proxies[0], root.Token, "new", "", "two", "other", reason.KeyReused)
	upload(r.proxies[0], root.Token, "new", `{"a":1}`+"\r\n", "one", "text", reason.KeyReused)

	first = upload(old, root.Token, "old", "", "one", "text", "")
	retry := upload(r.proxies[0], root.Token, "old", "", "one", "text", "")
	repeat := upload(r.proxies[0], root.Child("sibling", service), "old", "", "one", "text", "")
	if !retry.replayed() || repeat.body != first.body {
		t.Errorf("after the upload %s, a retry got %v, and a sibling's repeat %v", first.body, retry, repeat)
	}
}
