package cli_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
)

func TestInitBootstrapAndServe(t *testing.T) {
	binary, dir := localtest.Binary(t), t.TempDir()
	run := func(wantStatus int, wantText string, args ...string) {
		t.Helper()
		command := exec.Command(binary, args...)
		command.Dir = dir
		output, _ := command.CombinedOutput()
		if command.ProcessState.ExitCode() != wantStatus || !strings.Contains(string(output), wantText) {
			t.Fatalf("%v ended with %v, want status %d and %q: %s",
				args, command.ProcessState, wantStatus, wantText, output)
		}
	}
	ports, claim, err := local.ClaimPorts(6)
	if err != nil {
		t.Fatal(err)
	}
	defer claim.Close()
	description := fmt.Sprintf("\ufeff"+
		`{"version": 1, "dataDir": "data", "firstPort": %d, "tls": true, "colocate": true, "shards": 1,
		"machines": [{"host": "127.0.0.1"}], "services": [{"name": "tickets", "handler": "tickets"}]}`+"\r\n",
		ports.First)
	if err := os.WriteFile(filepath.Join(dir, "description.json"), []byte(description), 0o600); err != nil {
		t.Fatal(err)
	}
	run(0, "rootfence bootstrap --config", "init", "description.json", "--out", "out")
	run(1, "already exists", "init", "description.json", "--out", "out")

	file := awaitClusterFile(t, filepath.Join(dir, "out"), nil)
	for _, node := range file.Nodes {
		run(1, `no partition of "mail"`, "bootstrap", "--config", node.Config, "--service", "mail")
		run(0, "starts with control, authority.0, tickets.0", "bootstrap", "--config", node.Config)
		run(1, "already", "bootstrap", "--config", node.Config)
		startInBackground(t, binary, "serve", "--config", node.Config)
	}
	access, err := file.Config()
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range file.Nodes {
		localtest.Eventually(t, func() error {
			return probeReadiness(
				&http.Client{Transport: &http.Transport{TLSClientConfig: access.TLS, DisableKeepAlives: true}}, node)
		})
	}
	run(1, "not running already", "serve", "--config", file.Nodes[0].Config)
	operator := localtest.Connect(t, file)
	if _, err := operator.Commit(t.Context(), "tickets", &apiv1.CommitRequest{
		Token: localtest.Carrier(t, operator, "r", "tickets"), Key: "k",
	}); err != nil {
		t.Error(err)
	}
}

func TestInitNeedsOnlyTheHandlerOfAProxy(t *testing.T) {
	dir := t.TempDir()
	description := `{"version": 1, "dataDir": "data", "machines": [{"host": "127.0.0.1"}],
		"services": [{"name": "orders", "handler": "http", "upstream": "http://127.0.0.1:8080"}]}`
	if err := os.WriteFile(filepath.Join(dir, "description.json"), []byte(description), 0o600); err != nil {
		t.Fatal(err)
	}
	command := exec.Command(localtest.Binary(t), "init", "description.json", "--out", "out")
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	var sink config.Settings
	if err := config.ReadJSON(filepath.Join(dir, "out/nodes/sink-0/node.json"), &sink); err != nil {
		t.Fatal(err)
	}
	if proxy := sink.Services[0]; !proxy.External || proxy.Listen == "" {
		t.Errorf("the proxy is %+v, want it external and with a port", proxy)
	}
}
