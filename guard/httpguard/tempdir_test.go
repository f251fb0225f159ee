package httpguard_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestAMissingTemporaryDirectoryIsNoOverload(t *testing.T) {
	r := newRig(t, http.HandlerFunc(func(_ http.ResponseWriter, q *http.Request) {
		_, _ = io.Copy(io.Discard, q.Body)
	}), false)
	dir := filepath.Join(t.TempDir(), "missing")
	t.Setenv("TMPDIR", dir)
	var proxy *httpguard.Proxy
	url := r.embed(t, httpguard.Config{}, func(p *httpguard.Proxy) { proxy = p }, httpguard.LimitRoom(1<<30))
	upload := request{line: "PUT /report", token: r.root(t).Token, key: "k", body: strings.Repeat("x", 100<<10)}
	request{line: "GET /", token: upload.token}.send(t, url, "")
	if got := upload.send(t, url, reason.Unavailable); !strings.Contains(got.body, "TMPDIR") {
		t.Errorf("the upload got %v", got)
	}
	if got := proxy.Problems(); len(got) != 1 || !strings.Contains(got[0].Error(), dir) {
		t.Errorf("the problems are %v", got)
	}
	must.Do(t, os.Mkdir(dir, 0o700))
	upload.send(t, url, "")
	if got := proxy.Problems(); len(got) != 0 {
		t.Errorf("the problems are still %v", got)
	}
}
