//go:build integration

// Package apis runs OpenAI's and Meilisearch's clients through the proxy, with a real Meilisearch.
package apis

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/must"
)

func TestMain(m *testing.M) {
	os.Setenv("PATH", os.Getenv("PATH")+string(os.PathListSeparator)+must.Get(filepath.Abs(".venv/bin")))
	m.Run()
}

func TestTheGuide(t *testing.T) {
	t.Parallel()
	guides.Run(t, "docs/guides/apis.md", fmt.Sprint("SEARCH_PORT=", localtest.Port(t)))
}

func getJSON(url string, into any) error {
	response, err := http.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(into)
}

func startMeilisearch(t *testing.T) (url string) {
	address := localtest.Address(t)
	server := exec.CommandContext(t.Context(), "meilisearch", "--no-analytics", "--http-addr", address)
	server.Dir = t.TempDir()
	must.Do(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	localtest.Eventually(t, func() error { return getJSON("http://"+address+"/health", new(any)) })
	return "http://" + address
}

func TestJobsAreFollowedAfterEveryProxyWasKilled(t *testing.T) {
	t.Parallel()
	const documents = 50_000
	search := startMeilisearch(t)
	cluster := localtest.Start(t, local.Spec{Services: []local.Service{local.Protected("search", search)}, Shards: 1})
	operator := localtest.Connect(t, cluster.File)
	must.Get(operator.Cluster(client.Options{}).SetService(t.Context(), &apiv1.SetServiceRequest{
		Service: "search", Settings: &apiv1.ProxySettings{Jobs: &apiv1.Jobs{
			Url: "/tasks/{taskUid}", Field: "status", Committed: []string{"succeeded"}, Unknown: []string{"failed"},
		}},
	}))
	var nodes []client.ClusterNode
	for _, n := range cluster.File.Nodes {
		if n.ProxyURL != "" {
			nodes = append(nodes, n)
		}
	}
	root := guardtest.NewRoot(t, cluster, "indexer", "search")
	var notes strings.Builder
	for id := range documents {
		fmt.Fprintf(&notes, `{"id": %d, "text": "note %[1]d"}`+"\n", id)
	}
	for key, body := range map[string]string{"good": notes.String(), "bad": `{"id": "no id has spaces"}`} {
		localtest.Eventually(t, func() error {
			url := nodes[0].ProxyURL + "/indexes/" + key + "/documents"
			request := must.Get(http.NewRequest(http.MethodPost, url, strings.NewReader(body)))
			request.Header = http.Header{
				"Rootfence-Token": {root.Token}, "Idempotency-Key": {key}, "Content-Type": {"application/x-ndjson"},
			}
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusAccepted {
				return fmt.Errorf("%s %s", response.Status, response.Header.Get(reason.Header))
			}
			return nil
		})
	}
	// Meilisearch queues this too, and answers 200.
	deletion := must.Get(http.NewRequest(http.MethodDelete, nodes[0].ProxyURL+"/tasks?indexUids=none", nil))
	deletion.Header = http.Header{"Rootfence-Token": {root.Token}, "Idempotency-Key": {"deletion"}}
	queued, err := http.DefaultClient.Do(deletion)
	must.Do(t, err)
	defer queued.Body.Close()
	if queued.StatusCode != http.StatusOK || queued.Header.Get("Rootfence-Outcome") != "open" {
		t.Errorf("the deletion got %s %v", queued.Status, queued.Header)
	}
	for _, n := range nodes {
		must.Do(t, cluster.Kill(n.Name))
	}
	must.Do(t, errors.Join(cluster.Restart(nodes[0].Name), cluster.Restart(nodes[1].Name),
		cluster.Restart(nodes[2].Name), cluster.WaitReady(t.Context())))

	root.Revoke()
	var stats struct{ NumberOfDocuments int }
	must.Do(t, getJSON(search+"/indexes/good/stats", &stats))
	outcomes := map[string]string{}
	rows := must.Get(operator.ListAcceptances(t.Context(), &apiv1.ListAcceptancesRequest{Root: root.Name, Epoch: 1}))
	for _, row := range rows.Acceptances {
		outcomes[row.Key] = row.Outcome
	}
	if stats.NumberOfDocuments != documents || outcomes["good"] != "committed" || outcomes["bad"] != "unknown" ||
		outcomes["deletion"] != "committed" {
		t.Errorf("at the acknowledgement there were %d documents, and the ledger has %v",
			stats.NumberOfDocuments, outcomes)
	}
}
