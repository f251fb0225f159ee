//go:build integration

package gitea

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

const (
	owner = "release-manager"
	// publicURL is what Gitea calls itself in links. Nothing connects to it.
	publicURL = "https://git.example"

	settings = `
I_AM_BEING_UNSAFE_RUNNING_AS_ROOT = true
[server]
HTTP_ADDR = 127.0.0.1
HTTP_PORT = %d
ROOT_URL = ` + publicURL + `/
DISABLE_SSH = true
OFFLINE_MODE = true
[database]
DB_TYPE = sqlite3
[security]
INSTALL_LOCK = true
[attachment]
ALLOWED_TYPES = */*
[cron.update_checker]
ENABLED = false
[log]
LEVEL = Error
`
)

func tool(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join(".venv", "bin", name))
	must.Do(t, err)
	return path
}

// command runs a program of the installation in dir, with none of the user's settings.
func command(t *testing.T, dir, name string, args ...string) *exec.Cmd {
	c := exec.CommandContext(t.Context(), tool(t, name), args...)
	c.Dir = dir
	c.Env = []string{"PATH=" + tool(t, "") + ":" + os.Getenv("PATH"), "HOME=" + dir, "GITEA_WORK_DIR=" + dir}
	return c
}

func run(t *testing.T, dir, name string, args ...string) string {
	t.Helper()
	output, err := command(t, dir, name, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, args, err, output)
	}
	return strings.TrimSpace(string(output))
}

// startGitea returns the URL of a new server, and an administrator's token.
func startGitea(t *testing.T) (url, token string) {
	dir, port := t.TempDir(), localtest.Port(t)
	config := filepath.Join(dir, "app.ini")
	must.Do(t, os.WriteFile(config, fmt.Appendf(nil, settings, port), 0o600))
	run(t, dir, "gitea", "migrate", "-c", config)
	run(t, dir, "gitea", "admin", "user", "create", "-c", config, "--admin", "--username", owner,
		"--random-password", "--email", "owner@git.example", "--must-change-password=false")
	words := strings.Fields(run(t, dir, "gitea", "admin", "user", "generate-access-token", "-c", config,
		"--username", owner, "--scopes", "all", "--raw"))

	server := command(t, dir, "gitea", "web", "-c", config)
	server.Stderr = os.Stderr
	must.Do(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	url = fmt.Sprint("http://127.0.0.1:", port)
	localtest.Eventually(t, func() error {
		response, err := http.Get(url + "/api/healthz")
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
	return url, words[len(words)-1]
}
