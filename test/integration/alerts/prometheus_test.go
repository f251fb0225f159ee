//go:build integration

package alerts

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

const configuration = `
global: {scrape_interval: 2s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs:
  - job_name: rootfence
    scheme: https
    tls_config: {ca_file: %q}
    static_configs:
      - targets: [%s]
`

var listening = regexp.MustCompile(`msg="Listening on" address=(\S+)`)

// prometheus is a server that scrapes one cluster, and ends with the test.
type prometheus struct {
	t   *testing.T
	log string
}

func startPrometheus(t *testing.T, cluster *client.ClusterFile) *prometheus {
	t.Helper()
	var targets []string
	for _, node := range cluster.Nodes {
		targets = append(targets, strings.TrimPrefix(node.URL, "https://"))
	}
	for _, edge := range cluster.Edges {
		targets = append(targets, strings.TrimPrefix(edge.URL, "https://"))
	}
	server := exec.CommandContext(t.Context(), "prometheus",
		"--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	server.Dir = t.TempDir()
	rules, pathErr := filepath.Abs(rulesFile)
	log, logErr := os.Create(filepath.Join(server.Dir, "log"))
	settings := fmt.Appendf(nil, configuration, rules, cluster.CAFile, strings.Join(targets, ", "))
	server.Stderr = log
	err := errors.Join(pathErr, logErr, os.WriteFile(filepath.Join(server.Dir, "prometheus.yml"), settings, 0o600),
		server.Start(), log.Close())
	if err != nil {
		t.Fatal(err)
	}
	// The test's context has killed it by then.
	t.Cleanup(func() { _ = server.Wait() })
	p := &prometheus{t: t, log: log.Name()}
	localtest.Eventually(t, func() error { return p.hasValue("up") })
	return p
}

func (p *prometheus) hasValue(expression string) error {
	log, err := os.ReadFile(p.log)
	address := listening.FindSubmatch(log)
	if address == nil {
		return errors.Join(err, fmt.Errorf("the server does not listen: %s", log))
	}
	reply, err := http.PostForm(fmt.Sprintf("http://%s/api/v1/query", address[1]), url.Values{"query": {expression}})
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []json.RawMessage }
	}
	if err := json.NewDecoder(reply.Body).Decode(&answer); err != nil || len(answer.Data.Result) > 0 {
		return err
	}
	return fmt.Errorf("%s has no value %s", expression, answer.Error)
}
