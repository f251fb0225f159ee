//go:build integration

// Package gitea uses Gitea's API and git through the proxy. setup.sh installs both.
package gitea

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

const (
	repository = "/api/v1/repos/" + owner + "/shop"
	isJSON     = "Content-Type: application/json"
)

type agent struct{ proxy, token string }

type reply struct {
	header http.Header
	body   []byte
}

// call follows redirects as any client does, and checks the last status. target is a path, or a URL from a link.
func (a agent) call(t *testing.T, status int, method, target, body string, headers ...string) (got reply) {
	t.Helper()
	if strings.HasPrefix(target, "/") {
		target = a.proxy + target
	}
	localtest.Eventually(t, func() error {
		request, err := http.NewRequestWithContext(t.Context(), method, target, strings.NewReader(body))
		must.Do(t, err)
		for _, line := range append(headers, "Rootfence-Token: "+a.token) {
			name, value, _ := strings.Cut(line, ": ")
			request.Header.Set(name, value)
		}
		response, err := http.DefaultClient.Do(request)
		must.Do(t, err)
		defer response.Body.Close()
		got.header = response.Header
		got.body, err = io.ReadAll(response.Body)
		must.Do(t, err)
		if why := reason.Reason(got.header.Get(reason.Header)); why.Temporary() {
			return why
		}
		if response.StatusCode != status {
			t.Fatalf("%s %s got %s, want %d: %.300s", method, target, response.Status, status, got.body)
		}
		return nil
	})
	return got
}

func TestGitea(t *testing.T) {
	url, token := startGitea(t)
	protected := local.Protected("gitea", url)
	protected.Proxy = &config.Proxy{PublicURL: publicURL}
	protected.CredentialFile = filepath.Join(t.TempDir(), "headers")
	credential := "Authorization: token " + token + "\nSudo: " + owner + "\n"
	must.Do(t, os.WriteFile(protected.CredentialFile, []byte(credential), 0o600))
	cluster := localtest.Start(t, local.Spec{Colocate: true, Shards: 1, Services: []local.Service{protected}})
	root := guardtest.NewRoot(t, cluster, "run-1", "gitea")
	a := agent{cluster.File.Nodes[0].ProxyURL, root.Token}

	const create = `{"name": "shop", "private": true}`
	made := a.call(t, 201, "POST", "/api/v1/user/repos", create, isJSON, "Idempotency-Key: repo")
	if !bytes.Contains(made.body, []byte(`"full_name":"`+owner+`/shop"`)) {
		t.Errorf("the account's name did not come through: %s", made.body)
	}
	large := make([]byte, 20<<20)
	rand.Read(large)

	t.Run("errors are Gitea's own", a.getsErrors)
	t.Run("no agent acts as another user", a.cannotImpersonate)
	t.Run("pages follow links", a.pages)
	t.Run("git pushes and clones", func(t *testing.T) { a.usesGit(t, large) })
	t.Run("files come whole or in ranges", func(t *testing.T) { a.downloads(t, large) })
	t.Run("an upload is retried", func(t *testing.T) { a.uploads(t, large) })
	t.Run("a redirect stays at the proxy", func(t *testing.T) {
		a.call(t, 200, "PATCH", repository, `{"name": "store"}`, isJSON)
		if got := a.call(t, 200, "GET", repository, ""); !bytes.Contains(got.body, []byte(`"name":"store"`)) {
			t.Errorf("got %s", got.body)
		}
	})

	// Nothing above leaves the revoke waiting for a person.
	root.Revoke()
	a.call(t, 403, "DELETE", "/api/v1/repos/"+owner+"/store", "")
	again := a.call(t, 201, "POST", "/api/v1/user/repos", create, isJSON, "Idempotency-Key: repo")
	if !bytes.Equal(again.body, made.body) {
		t.Errorf("the replay is %s", again.body)
	}
}

func (a agent) getsErrors(t *testing.T) {
	a.call(t, 404, "GET", repository+"/issues/99", "")
	a.call(t, 422, "POST", repository+"/issues", "{}", isJSON)
	a.call(t, 409, "POST", "/api/v1/user/repos", `{"name": "shop"}`, isJSON, "Idempotency-Key: twice")
	again := a.call(t, 409, "POST", "/api/v1/user/repos", `{"name": "shop"}`, isJSON, "Idempotency-Key: twice")
	if again.header.Get("Rootfence-Replayed") != "true" || again.header.Get("Rootfence-Outcome") != "refused" {
		t.Errorf("a conflict was repeated with %v", again.header)
	}
}

func (a agent) cannotImpersonate(t *testing.T) {
	for _, got := range []reply{
		a.call(t, 403, "GET", "/api/v1/user", "", "Sudo: other"),
		a.call(t, 403, "GET", "/api/v1/user?sudo=other", ""),
		a.call(t, 403, "POST", "/api/v1/user/repos", "name=x&sudo=other",
			"Content-Type: application/x-www-form-urlencoded"),
	} {
		if got.header.Get(reason.Header) != string(reason.Forbidden) {
			t.Errorf("got %s", got.body)
		}
	}
}

func (a agent) pages(t *testing.T) {
	const issues = 5
	for i := range issues {
		a.call(t, 201, "POST", repository+"/issues", fmt.Sprintf(`{"title": "issue %d"}`, i), isJSON)
	}
	next, seen := regexp.MustCompile(`<([^>]*)>; rel="next"`), 0
	for link := []string{"", a.proxy + repository + "/issues?limit=2"}; link != nil; {
		if !strings.HasPrefix(link[1], a.proxy+"/") {
			t.Fatalf("a link leads to %s", link[1])
		}
		got := a.call(t, 200, "GET", link[1], "")
		var page []any
		must.Do(t, json.Unmarshal(got.body, &page))
		seen, link = seen+len(page), next.FindStringSubmatch(got.header.Get("Link"))
	}
	if seen != issues {
		t.Errorf("the pages had %d issues, want %d", seen, issues)
	}
}

func (a agent) usesGit(t *testing.T, large []byte) {
	dir, remote := t.TempDir(), a.proxy+"/"+owner+"/shop.git"
	git := func(args ...string) {
		options := []string{
			"-c", "http.extraHeader=Rootfence-Token: " + a.token, "-c", "user.name=a", "-c", "user.email=a@b",
		}
		run(t, dir, "git", append(options, args...)...)
	}
	must.Do(t, os.WriteFile(filepath.Join(dir, "a|b é.bin"), large, 0o600))
	git("init", "-b", "main")
	git("add", ".")
	git("commit", "-m", "first")
	git("push", remote, "main", "main:fix/one")
	git("clone", remote, "copy")
	if cloned, err := os.ReadFile(filepath.Join(dir, "copy", "a|b é.bin")); err != nil || !bytes.Equal(cloned, large) {
		t.Errorf("the clone has %d bytes: %v", len(cloned), err)
	}
}

func (a agent) downloads(t *testing.T, large []byte) {
	// Gitea takes in a push in the background.
	localtest.Eventually(t, func() error {
		if got := a.call(t, 200, "GET", repository, ""); !bytes.Contains(got.body, []byte(`"empty":false`)) {
			return fmt.Errorf("the repository is %s", got.body)
		}
		return nil
	})
	const file = repository + "/raw/a%7Cb%20%C3%A9.bin?ref=fix%2Fone"
	if got := a.call(t, 200, "GET", file, ""); !bytes.Equal(got.body, large) {
		t.Errorf("the file came with %d bytes", len(got.body))
	}
	got := a.call(t, 206, "GET", file, "", "Range: bytes=1000000-1999999")
	if !bytes.Equal(got.body, large[1_000_000:2_000_000]) {
		t.Errorf("the range came as %s", got.header.Get("Content-Range"))
	}

	a.call(t, 200, "HEAD", "/assets/img/logo.svg", "")
}

func (a agent) uploads(t *testing.T, large []byte) {
	const assets = repository + "/issues/1/assets"
	for range 2 {
		var body strings.Builder
		form := multipart.NewWriter(&body)
		part, err := form.CreateFormFile("attachment", "large.bin")
		must.Do(t, err)
		_, err = part.Write(large)
		must.Do(t, err)
		must.Do(t, form.Close())
		a.call(t, 201, "POST", assets, body.String(), "Content-Type: "+form.FormDataContentType(),
			"Idempotency-Key: up")
	}
	var stored []struct{ Size int }
	must.Do(t, json.Unmarshal(a.call(t, 200, "GET", assets, "").body, &stored))
	if len(stored) != 1 || stored[0].Size != len(large) {
		t.Errorf("Gitea has %v", stored)
	}
}
