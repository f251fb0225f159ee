package httpguard

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

// credentialIn is a credential file for a test whose clock is fake.
type credentialIn string

// write returns once a proxy that follows the file would take it.
func (path credentialIn) write(t *testing.T, text string) {
	must.Do(t, os.WriteFile(string(path), []byte(text), 0o600))
	time.Sleep(time.Second)
}

func proxyWith(t *testing.T, text string) (*Proxy, credentialIn) {
	file := credentialIn(filepath.Join(t.TempDir(), "credential"))
	file.write(t, text)
	return must.Get(New(Config{Upstream: "http://127.0.0.1", CredentialFile: string(file)})), file
}

func TestOnlyTheCredentialFileCanNameAnotherHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy, file := proxyWith(t, "X-Key: sesame")
		must.Do(t, proxy.Check(&apiv1.ProxySettings{Resolver: "http://127.0.0.1/resolve"}))
		for _, settings := range []*apiv1.ProxySettings{
			{Resolver: "http://localhost/resolve"}, {Upstream: "http://localhost", CredentialFile: string(file)},
		} {
			file.write(t, "X-Key: sesame")
			if proxy.Check(settings) == nil {
				t.Errorf("%v is taken", settings)
			}
			file.write(t, "X-Key: sesame\nsend_to = LocalHost")
			must.Do(t, proxy.Check(settings))
		}
	})
}

func TestACallThatHasWaitedIsSentWithThePresentCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy, file := proxyWith(t, "X-Key: the-first-secret")
		h := &handler{Proxy: proxy, rules: must.Get(proxy.live.current())}
		c := &call{sender: h.rules}
		file.write(t, "X-Key: the-second-secret")
		must.Do(t, h.refresh(c))
		if got, _ := c.sender.upstream.Sets("X-Key"); got != "the-second-secret" {
			t.Errorf("it is sent with %q", got)
		}
		file.write(t, "X-Key: the-second-secret\nX-Tenant: another")
		if h.refresh(c) == nil {
			t.Error("it is sent with a header that it was not checked against")
		}
	})
}

func TestAnUnsearchedAnswerEndsAtTheFirstSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy, file := proxyWith(t, "Accept: text/plain")
		h := &handler{Proxy: proxy, rules: must.Get(proxy.live.current())}
		stream := &http.Response{Body: io.NopCloser(strings.NewReader("open the-first-secret"))}
		must.Do(t, h.maskUnfenced(stream, &call{}))
		must.Get(io.CopyN(io.Discard, stream.Body, int64(len("open "))))
		file.write(t, "X-Key: the-first-secret")
		must.Get(proxy.live.current())
		if rest, err := io.ReadAll(stream.Body); err == nil || len(rest) > 0 {
			t.Errorf("the caller read %q", rest)
		}
	})
}
