package local_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func small(t *testing.T) local.Spec {
	return local.Spec{
		Dir: t.TempDir(), Binary: localtest.Binary(t), Colocate: true, Shards: 1,
		Services: []local.Service{local.StandIn("mail")},
	}
}

func wantRefusal(t *testing.T, spec local.Spec, want string) {
	t.Helper()
	cluster, err := local.Start(t.Context(), spec)
	if err == nil {
		check(t, cluster.Stop())
	}
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got the error %v, want one with %q", err, want)
	}
}

func TestTheSpecReachesTheCluster(t *testing.T) {
	spec := small(t)
	spec.Shards, spec.Partitions, spec.Lease, spec.ManifestLimit, spec.TLS = 2, 3, 2*time.Second, 17, true
	cluster := localtest.Start(t, spec)
	operator := localtest.Connect(t, cluster.File)
	m := operator.Map()
	if len(m.Nodes) != 3 || len(m.Groups) != 1+2+3 || m.LeaseMs != 2000 || m.ManifestLimit != 17 ||
		!strings.HasPrefix(m.Nodes[0].Url, "https:") {
		t.Errorf("the map is %v", m)
	}
	// Ready means that the first attempt at an effect works.
	done := make(chan error, 1)
	request := &apiv1.CommitRequest{Token: localtest.Carrier(t, operator, "r", "mail"), Key: "k"}
	operator.CommitFunc(t.Context(), "mail", request, client.Options{Once: true},
		func(_ *apiv1.CommitResponse, err error) {
			done <- err
		})
	check(t, <-done)
}

func TestRestartKeepsThePortAndUpdatesTheFile(t *testing.T) {
	cluster := localtest.Start(t, small(t))
	first := cluster.File.Nodes[1]
	check(t, cluster.Kill(first.Name), cluster.WaitReady(t.Context()))
	if pid := cluster.PID(first.Name); pid != 0 {
		t.Errorf("a killed node has the pid %d", pid)
	}
	check(t, cluster.Restart(first.Name), cluster.Restart("mail-upstream"), cluster.WaitReady(t.Context()))
	file, err := client.ReadClusterFile(cluster.Path)
	check(t, err)
	if now := file.Nodes[1]; now.PID == first.PID || now.PID != cluster.PID(first.Name) || now.URL != first.URL {
		t.Errorf("the node was %+v, and is %+v", first, now)
	}
	if file.Upstreams[0].PID != cluster.PID("mail-upstream") {
		t.Errorf("the upstream is %+v", file.Upstreams[0])
	}
	if err := cluster.Kill("nobody"); err == nil {
		t.Error("killing an unknown node worked")
	}
}

func TestStopEndsPausedAndDeadNodes(t *testing.T) {
	cluster := localtest.Start(t, small(t))
	check(t, cluster.Pause("authority-0"), cluster.Kill("authority-1"), cluster.Stop(), cluster.Stop())
	for _, node := range cluster.File.Nodes {
		if err := syscall.Kill(node.PID, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("%s is still there: %v", node.Name, err)
		}
	}
	if err := cluster.Restart("authority-1"); err == nil {
		t.Error("a node of a stopped cluster was restarted")
	}
}

func TestADirectoryHoldsOneCluster(t *testing.T) {
	spec := small(t)
	cluster := localtest.Start(t, spec)
	wantRefusal(t, spec, "already running")
	if _, err := os.Stat(cluster.Path); err != nil {
		t.Errorf("the refused start took the running cluster's file: %v", err)
	}
	check(t, cluster.Stop())

	other := spec
	other.Shards = 2
	wantRefusal(t, other, "its number of shards is 1, not 2")
	other = spec
	other.Services = []local.Service{local.StandIn("jobs")}
	wantRefusal(t, other, `it has no service "jobs"`)
}

func TestFilesThatAreNotTheClustersAreKept(t *testing.T) {
	spec := small(t)
	precious := filepath.Join(spec.Dir, "data")
	check(t, os.WriteFile(precious, nil, 0o600))
	for range 2 {
		wantRefusal(t, spec, "already exists")
	}
	_, err := os.Stat(precious)
	check(t, err)
}

func TestACreationThatWasCutShortStartsOver(t *testing.T) {
	spec := small(t)
	broken := spec
	broken.Binary = filepath.Join(spec.Dir, "missing")
	wantRefusal(t, broken, "bootstrapping")
	if local.Exists(spec.Dir) {
		t.Error("half a cluster counts as one")
	}
	localtest.Start(t, spec)
}

func TestANodeThatCannotStartFailsTheStartWithItsLog(t *testing.T) {
	spec := small(t)
	spec.Services = []local.Service{{Name: "stock", Handler: "unheard-of"}}
	wantRefusal(t, spec, `no handler "unheard-of"`)
}

func TestClaimsNeverOverlap(t *testing.T) {
	// Between them these take a twentieth of the range, so that choices collide by chance.
	claimed := map[int]bool{}
	for range 20 {
		ports, claim, err := local.ClaimPorts(10)
		check(t, err)
		defer claim.Close()
		if claimed[ports.First] || ports.First+10 > 32768 {
			t.Errorf("the ports from %d are taken, or may be given to outgoing connections", ports.First)
		}
		claimed[ports.First] = true
	}
	if _, _, err := local.ClaimPorts(60_000); err == nil {
		t.Error("more ports than there are were claimed")
	}
}

func TestAnOperatorsNewKeyOutlastsARestart(t *testing.T) {
	spec := small(t)
	cluster := localtest.Start(t, spec)
	key, err := localtest.Connect(t, cluster.File).Cluster(client.Options{}).CreateKey(t.Context(),
		&apiv1.CreateKeyRequest{Name: "ada", Roles: []string{"operator"}})
	text, readErr := os.ReadFile(cluster.Path)
	check(t, err, readErr)
	edited := strings.Replace(string(text), cluster.File.OperatorKey, key.Secret, 1)
	check(t, os.WriteFile(cluster.Path, []byte(edited), 0o600), cluster.Stop())
	if localtest.Start(t, spec).File.OperatorKey != key.Secret {
		t.Error("the cluster file has the first key again")
	}
	former, err := os.ReadFile(filepath.Join(spec.Dir, "former-keys.json"))
	if !strings.Contains(string(former), cluster.File.OperatorKey) {
		t.Errorf("the first key is lost: %v", err)
	}
}
