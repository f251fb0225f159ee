//go:build integration

package rolling

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func nodeNamed(f *fleet.Fleet, name string) client.ClusterNode {
	nodes := f.Cluster.File.Nodes
	return nodes[slices.IndexFunc(nodes, func(n client.ClusterNode) bool { return n.Name == name })]
}

func allNodes(f *fleet.Fleet) (names []string) {
	for _, node := range f.Cluster.File.Nodes {
		names = append(names, node.Name)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// runFor runs a command of this tree's program with a node's configuration.
func runFor(f *fleet.Fleet, node string, args ...string) error {
	args = append(args, "--config", nodeNamed(f, node).Config)
	if output, err := exec.CommandContext(f.Ctx, localtest.Binary(f.T), args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", args, err, output)
	}
	return nil
}

func expectRefusal(f *fleet.Fleet, text, node string, args ...string) {
	f.Helper()
	if err := runFor(f, node, args...); err == nil || !strings.Contains(err.Error(), text) {
		f.Fatalf("%v for %s ended with %v, and does not say %q", args, node, err, text)
	}
}

// adoptAll upgrades a cluster that is below the lowest version, as docs/upgrading.md says.
func adoptAll(f *fleet.Fleet, answers ...string) {
	f.Each(f.Cluster.Terminate, allNodes(f)...)
	f.Each(func(node string) error { return runFor(f, node, append([]string{"adopt"}, answers...)...) }, allNodes(f)...)
	f.Each(f.Cluster.Upgrade, allNodes(f)...)
}

// The new program would lead, and raise its groups to a version at which the other nodes stop.
func TestANodeThatIsAdoptedTooEarlyStaysOutOfItsGroups(t *testing.T) {
	f := fleet.Start(t, local.Spec{
		Release: localtest.Release(t, sixthRelease), Shards: 1, Services: fleet.StandIns("payments"),
	})
	carrier := f.Root("live", 1, "payments")[0]
	first := f.Commit("payments", fleet.Effect(carrier, "first")).Receipt
	early := f.Nodes("payments")[0]
	f.Must(f.Cluster.Terminate(early))
	expectRefusal(f, "rootfence adopt", early, "serve")
	f.Must(runFor(f, early, "adopt"))
	f.Must(f.Cluster.Upgrade(early))
	// It warns at most once a second, and only while it polls.
	isReady := func() bool {
		response, err := http.Get(nodeNamed(f, early).URL + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	f.Until("the node has heard older members for seconds", func() bool {
		log := string(must.Get(os.ReadFile(f.Cluster.LogPath(early))))
		if isReady() {
			t.Fatal("the node has joined")
		}
		return strings.Count(log, "runs an older release") >= 4
	})
	run := func(args ...string) string {
		args = append(args, "--cluster", f.Cluster.Path)
		output, _ := exec.CommandContext(f.Ctx, localtest.Binary(t), args...).CombinedOutput()
		return string(output)
	}
	f.Until("status says what to do", func() bool { return strings.Contains(run("status"), "rootfence adopt") })
	if said := run("node", "vouch", early, "--note", "it waits"); !strings.Contains(said, "rootfence adopt") {
		t.Fatalf("a vouch got %q", said)
	}
	second, err := f.SettledAt(f.Nodes("payments")[1], "payments", fleet.Effect(carrier, "second"))
	f.Must(err)

	adoptAll(f)
	awaitNewVersion(f)
	f.ReplayedEverywhere("payments", fleet.Effect(carrier, "first"), first)
	f.ReplayedEverywhere("payments", fleet.Effect(carrier, "second"), second.Receipt)
}

// All nodes but one run release 0.5.0, and have named their directories. The last keeps the cluster at version 4.
func TestAClusterThatWasHeldBackIsAdopted(t *testing.T) {
	spec := local.Spec{
		Dir: t.TempDir(), Release: localtest.Release(t, fourthRelease), Binary: localtest.Release(t, fifthRelease),
		Shards: 1, Services: fleet.StandIns("payments"),
	}
	f := fleet.Start(t, spec)
	carrier := f.Root("live", 1, "payments")[0]
	first := f.Commit("payments", fleet.Effect(carrier, "first")).Receipt
	nodes := allNodes(f)
	for _, node := range nodes[1:] {
		f.Must(f.Cluster.Upgrade(node))
		f.Must(f.Cluster.WaitReady(f.Ctx))
		f.Until("the directory is named", func() bool {
			return len(must.Get(filepath.Glob(filepath.Join(nodeNamed(f, node).DataDir, "cluster-*")))) == 1
		})
	}
	f.Must(f.Cluster.Stop())
	for _, node := range nodes[1:] {
		expectRefusal(f, "rootfence adopt", node, "serve")
		f.Must(runFor(f, node, "adopt"))
	}
	f.Must(runFor(f, nodes[0], "adopt", "--own-data"))

	spec.Release, spec.Binary = "", ""
	f = fleet.Start(t, spec)
	awaitNewVersion(f)
	f.ReplayedEverywhere("payments", fleet.Effect(carrier, "first"), first)
}

// No disk shows whether a key was replaced under release 0.4.0, so the best is to ask, and to mask what is listed.
func TestAKeyThatWasReplacedBeforeTheAdoptionIsAskedFor(t *testing.T) {
	const former, present = "the-former-credential-0123", "the-present-credential-4567"
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "the first call was made with "+former)
	}))
	defer api.Close()
	service := local.Protected("shop", api.URL)
	service.CredentialFile = filepath.Join(t.TempDir(), "credential")
	credential := "Authorization: Bearer " + present + "\n"
	must.Do(t, os.WriteFile(service.CredentialFile, []byte(credential), 0o600))
	f := fleet.Start(t, local.Spec{
		Release: localtest.Release(t, fourthRelease), Shards: 1, Services: []local.Service{service},
	})
	carrier, proxy := f.Root("live", 1, "shop")[0], f.Nodes("shop")[0]

	f.Must(f.Cluster.Terminate(proxy))
	files := func() []string { return must.Get(filepath.Glob(filepath.Join(nodeNamed(f, proxy).DataDir, "*"))) }
	before := files()
	expectRefusal(f, "rootfence adopt", proxy, "serve")
	expectRefusal(f, "was an upstream key of shop ever replaced?", proxy, "adopt", "--own-data")
	if !slices.Equal(before, files()) {
		t.Errorf("the directory had %q, and has %q", before, files())
	}
	must.Do(t, os.WriteFile(service.CredentialFile, []byte(credential+"secret = "+former+"\n"), 0o600))
	adoptAll(f, "--own-data", "--former-keys-handled")
	awaitNewVersion(f)

	var body []byte
	f.Until("the history is served", func() bool {
		url := nodeNamed(f, proxy).ProxyURL + "/history"
		request := must.Get(http.NewRequestWithContext(f.Ctx, http.MethodGet, url, nil))
		request.Header.Set("Rootfence-Token", carrier.Token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body = must.Get(io.ReadAll(response.Body))
		return response.StatusCode == http.StatusOK
	})
	if !strings.HasPrefix(string(body), "the first call") || strings.Contains(string(body), former) {
		t.Errorf("the agent got %q", body)
	}
}
