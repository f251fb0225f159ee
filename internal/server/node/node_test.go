package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func startTickets(t *testing.T) *local.Cluster {
	return localtest.Start(t, local.Spec{
		Colocate: true, Shards: 1, Services: []local.Service{local.StandIn("tickets")},
	})
}

// expect returns an error unless a GET has the status and each of the texts.
func expect(url, key string, status int, texts ...string) error {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+key)
	reply, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	for _, text := range append(texts, "") {
		if reply.StatusCode != status || !strings.Contains(string(body), text) {
			return fmt.Errorf("%s gave %d, want %d with %q: %s", url, reply.StatusCode, status, text, body)
		}
	}
	return err
}

func TestReadinessSaysWhatTheNodeWaitsFor(t *testing.T) {
	cluster := startTickets(t)
	readyz := cluster.File.Nodes[0].URL + "/readyz"
	check(t, expect(readyz, "", http.StatusOK, "ready"), cluster.Kill("authority-2"), cluster.Reboot("authority-0"))
	localtest.Eventually(t, func() error {
		return expect(readyz, "", http.StatusServiceUnavailable,
			"tickets.0: waiting to hear from authority-2\n", "API keys: not confirmed")
	})
	check(t, cluster.Restart("authority-2"))
	localtest.Eventually(t, func() error { return expect(readyz, "", http.StatusOK) })
}

func TestServeNeverBootstraps(t *testing.T) {
	cluster := startTickets(t)
	for _, node := range cluster.File.Nodes {
		check(t, cluster.Kill(node.Name), os.RemoveAll(node.DataDir))
	}
	for _, node := range cluster.File.Nodes {
		check(t, cluster.Restart(node.Name))
	}
	for _, node := range cluster.File.Nodes {
		localtest.Eventually(t, func() error {
			return expect(node.URL+"/readyz", "", http.StatusServiceUnavailable,
				"tickets.0: no leader is known, and the replica is empty")
		})
	}
}

func TestMetrics(t *testing.T) {
	cluster := startTickets(t)
	operator := localtest.Connect(t, cluster.File)
	_, err := operator.Commit(t.Context(), "tickets", &apiv1.CommitRequest{
		Token: localtest.Carrier(t, operator, "r", "tickets"), Key: "k",
	})
	check(t, err)
	for _, sample := range []string{
		`rootfence_ledger_rows{group="tickets.0",service="tickets"} 1`,
		`rootfence_view_current{group="tickets.0",service="tickets"} 1`,
		`rootfence_live_roots{group="authority.0",service=""} 1`,
		`rootfence_replica_leader{group="control",service=""} 1`,
		`rootfence_sink_operations_total{result="committed",service="tickets"} 1`,
	} {
		localtest.Eventually(t, func() (err error) {
			for _, node := range cluster.File.Nodes {
				if err = expect(node.URL+"/metrics", "", http.StatusOK, sample+"\n"); err == nil {
					break
				}
			}
			return err
		})
	}
	check(t, expect(cluster.File.Nodes[0].URL+"/metrics", "", http.StatusOK,
		"\nrootfence_disk_available_bytes ",
		"\nrootfence_peer_sent_bytes_total ", "\nprocess_cpu_seconds_total ", "\ngo_goroutines "))
}

func TestProfilesNeedTheOperatorsKey(t *testing.T) {
	cluster := startTickets(t)
	auditor, err := localtest.Connect(t, cluster.File).Cluster(client.Options{}).CreateKey(t.Context(),
		&apiv1.CreateKeyRequest{
			Name: "auditor", Roles: []string{string(access.Auditor)},
		})
	check(t, err)
	base := cluster.File.Nodes[0].URL + "/debug/pprof/"
	for _, profile := range []string{"", "heap", "profile?seconds=1", "trace?seconds=0.01"} {
		check(t,
			expect(base+profile, "", http.StatusUnauthorized),
			expect(base+profile, auditor.Secret, http.StatusForbidden),
			expect(base+profile, cluster.File.OperatorKey, http.StatusOK))
	}
	// A node that is cut off cannot know whether the key has been revoked.
	for _, node := range cluster.File.Nodes {
		if node.Role == "authority" && node.Name != cluster.File.Nodes[0].Name {
			check(t, cluster.Kill(node.Name))
		}
	}
	localtest.Eventually(t, func() error {
		return expect(base+"heap", cluster.File.OperatorKey, http.StatusServiceUnavailable)
	})
}

func TestARollingRestartFailsNoEffect(t *testing.T) {
	cluster := startTickets(t)
	operator := localtest.Connect(t, cluster.File)
	token := localtest.Carrier(t, operator, "r", "tickets")
	rolled := make(chan error, 1)
	go func() {
		var err error
		for _, node := range cluster.File.Nodes {
			err = errors.Join(err, cluster.Terminate(node.Name), cluster.Restart(node.Name),
				cluster.WaitReady(t.Context()))
		}
		rolled <- err
	}()
	confirmed := 0
	for ; len(rolled) == 0; confirmed++ {
		_, err := operator.Commit(t.Context(), "tickets", &apiv1.CommitRequest{
			Token: token, Key: fmt.Sprint(confirmed),
		})
		check(t, err)
	}
	check(t, <-rolled)
	inLedger := 0
	for _, err := range operator.Acceptances(t.Context(), &apiv1.RootEpoch{Root: "r", Epoch: 1}) {
		check(t, err)
		inLedger++
	}
	if inLedger != confirmed || confirmed == 0 {
		t.Errorf("%d effects were confirmed, and the ledger has %d", confirmed, inLedger)
	}
}

func TestANodeRefusesTheDiskOfAServiceThatItDoesNotRun(t *testing.T) {
	cluster := localtest.Start(t, local.Spec{Shards: 1, Services: []local.Service{local.StandIn("tickets")}})
	dirs := map[string]string{}
	for _, node := range cluster.File.Nodes {
		dirs[node.Name] = node.DataDir
	}
	own, other := dirs["authority-0"], dirs["sink-0"]
	swap := func() {
		check(t, os.Rename(own, own+".x"), os.Rename(other, own), os.Rename(own+".x", other))
	}
	check(t, cluster.Terminate("authority-0"), cluster.Terminate("sink-0"))
	swap()
	for name, refusal := range map[string]string{
		"authority-0": own + ": it has a replica of tickets.0",
		"sink-0":      other + ": it has a replica of ",
	} {
		settings := filepath.Join(filepath.Dir(cluster.Path), "nodes", name, "node.json")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		serve := exec.CommandContext(ctx, localtest.Binary(t), "serve", "--config", settings)
		output, _ := serve.CombinedOutput()
		cancel()
		if serve.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), refusal) {
			t.Fatalf("%s ended as %v: %s", name, serve.ProcessState, output)
		}
	}
	swap()
	check(t, cluster.Restart("authority-0"), cluster.Restart("sink-0"), cluster.WaitReady(t.Context()))
}
