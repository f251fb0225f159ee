//go:build integration

package mcp

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

// referenceServer is the server that the official Go SDK runs the suite against.
const referenceServer = "github.com/modelcontextprotocol/go-sdk/conformance/everything-server"

// TestConformance runs MCP's own suite against a server, and then through a gateway to that server.
func TestConformance(t *testing.T) {
	r := newRig(t)
	server := localtest.Build(t, referenceServer)
	for _, c := range []struct {
		name, version string
		stdio         bool
		// direct checks pass without the gateway, and through of those with it. lost names the others' scenarios.
		direct, through int
		lost            []string
	}{
		// In server-sse-polling the server closes its stream with no event to resume after, so the answer is lost.
		{name: "sessions over HTTP", version: "2025-11-25", direct: 82, through: 81, lost: []string{
			"server-sse-polling",
		}},
		{name: "stateless over HTTP", version: "2026-07-28", direct: 153, through: 153},
		// On stdio nothing says which agent a log message or a question is for, and agents would share subscriptions.
		{name: "sessions over stdio", version: "2025-11-25", stdio: true, direct: 82, through: 65, lost: []string{
			"elicitation-sep1034-defaults", "elicitation-sep1330-enums", "logging-set-level", "resources-subscribe",
			"resources-unsubscribe", "server-sse-polling", "tools-call-elicitation", "tools-call-sampling",
			"tools-call-with-logging",
		}},
		{name: "stateless over stdio", version: "2026-07-28", stdio: true, direct: 153, through: 153},
	} {
		t.Run(c.name, func(t *testing.T) {
			direct := passedChecks(t, serveHTTP(t, server, c.version), c.version)
			target := []string{"--", server}
			if !c.stdio {
				target = []string{"--upstream", serveHTTP(t, server, c.version)}
			}
			root := r.root(t)
			through := passedChecks(t, addToken(t, r.runGateway(t, target...).url, root.Token), c.version)

			total, kept, lost := 0, 0, map[string][]string{}
			for check, n := range direct {
				total, kept = total+n, kept+min(n, through[check])
				if through[check] < n {
					lost[check.scenario] = append(lost[check.scenario], check.id)
				}
			}
			t.Logf("%d checks pass directly, and %d of them through the gateway; the rest are %v", total, kept, lost)
			if total != c.direct || kept != c.through || !slices.Equal(slices.Sorted(maps.Keys(lost)), c.lost) {
				t.Errorf("want %d and %d, with the rest in %v", c.direct, c.through, c.lost)
			}
		})
	}
}

func serveHTTP(t *testing.T, server, version string) string {
	address := localtest.Address(t)
	command := exec.Command(server, "-http", address, "-stateless=false")
	if version == "2026-07-28" {
		command = exec.Command(server, "-http", address)
	}
	must.Do(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	localtest.Eventually(t, func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return "http://" + address + "/mcp"
}

// addToken returns a URL whose requests reach the gateway with the token, since the suite can set no header.
func addToken(t *testing.T, gateway, token string) string {
	target := must.Get(url.Parse(gateway))
	front := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = target.Scheme, target.Host
		r.Out.Header.Set("Rootfence-Token", token)
		if r.Out.Body != nil {
			// net/http closes a request's body once its answer begins, which breaks a copy that has not seen its end.
			body, _ := io.ReadAll(r.Out.Body)
			r.Out.Body = io.NopCloser(bytes.NewReader(body))
		}
	}})
	t.Cleanup(front.Close)
	return front.URL + target.Path
}

type check struct{ scenario, id string }

var reportFolder = regexp.MustCompile(`^server-(.*)-\d{4}-\d\d-\d\dT`)

// passedChecks runs the suite, and counts how often each check passed.
func passedChecks(t *testing.T, url, version string) map[check]int {
	newer, _ := exec.LookPath("node_modules/.node/bin/node")
	reports := t.TempDir()
	output, err := exec.CommandContext(t.Context(), cmp.Or(newer, "node"), "node_modules/.bin/conformance", "server",
		"--url", url, "--suite", "all", "--spec-version", version, "--output-dir", reports).CombinedOutput()
	// A check that fails makes it exit with an error too.
	if !bytes.Contains(output, []byte("Total:")) {
		t.Fatalf("the suite did not run (%v); run setup.sh: %.2000s", err, output)
	}
	passed := map[check]int{}
	for _, folder := range must.Get(os.ReadDir(reports)) {
		var checks []struct{ ID, Status, ErrorMessage string }
		must.Do(t, json.Unmarshal(must.Get(os.ReadFile(filepath.Join(reports, folder.Name(), "checks.json"))), &checks))
		scenario := reportFolder.FindStringSubmatch(folder.Name())[1]
		for _, c := range checks {
			switch c.Status {
			case "SUCCESS":
				passed[check{scenario, c.ID}]++
			case "FAILURE":
				t.Logf("%s: %s: %.200s", scenario, c.ID, strings.TrimSpace(c.ErrorMessage))
			}
		}
	}
	return passed
}
