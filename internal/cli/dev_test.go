package cli_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

// startInBackground runs a command line until the test ends, at the latest.
func startInBackground(t *testing.T, argv ...string) *exec.Cmd {
	t.Helper()
	var output bytes.Buffer
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_, _ = command.Process.Signal(syscall.SIGTERM), command.Wait()
		if t.Failed() {
			t.Logf("%v printed:\n%s", argv, &output)
		}
	})
	return command
}

func stopCleanly(t *testing.T, command *exec.Cmd, signal os.Signal) {
	t.Helper()
	if err := errors.Join(command.Process.Signal(signal), command.Wait()); err != nil {
		t.Fatalf("%v ended with: %v", command.Args, err)
	}
}

// awaitClusterFile waits for a cluster.json that is not that of the run before.
func awaitClusterFile(t *testing.T, dir string, before *client.ClusterFile) (file *client.ClusterFile) {
	t.Helper()
	localtest.Eventually(t, func() (err error) {
		file, err = client.ReadClusterFile(filepath.Join(dir, "cluster.json"))
		if err == nil && before != nil && file.Nodes[0].PID == before.Nodes[0].PID {
			return errors.New("the file is still the old one")
		}
		return err
	})
	return file
}

func awaitSilence(t *testing.T, nodes ...client.ClusterNode) {
	t.Helper()
	for _, node := range nodes {
		localtest.Eventually(t, func() error {
			if conn, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://")); err == nil {
				return errors.Join(fmt.Errorf("%s still listens", node.Name), conn.Close())
			}
			return nil
		})
	}
}

func probeReadiness(web *http.Client, node client.ClusterNode) error {
	reply, err := web.Get(node.URL + "/readyz")
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s is not ready", node.Name)
	}
	return nil
}

func TestDevRunsTheDefaultCluster(t *testing.T) {
	binary, dir := localtest.Binary(t), filepath.Join(t.TempDir(), "new", "cluster")
	dev := startInBackground(t, binary, "dev", "--dir", dir)
	file := awaitClusterFile(t, dir, nil)
	if info, err := os.Stat(filepath.Join(dir, "cluster.json")); err != nil || info.Mode() != 0o600 {
		t.Errorf("cluster.json is %v: %v", info, err)
	}
	counts := map[string]int{}
	for _, node := range file.Nodes {
		counts[node.Role+" "+node.Service]++
		if err := probeReadiness(http.DefaultClient, node); err != nil {
			t.Error(err)
		}
	}
	want := map[string]int{"authority ": 3, "sink payments": 3, "sink tickets": 3, "sink mail": 3, "sink jobs": 3}
	if !maps.Equal(counts, want) {
		t.Errorf("the nodes are %v", counts)
	}

	if processes := file.Processes(); len(processes) != 6 {
		t.Errorf("the processes are %v", processes)
	}

	// Any port of a service takes plain JSON that does not name it, at the first attempt.
	token := localtest.Carrier(t, localtest.Connect(t, file), "r", "payments", "tickets", "mail", "jobs")
	for _, node := range file.Nodes[3:] {
		body, _ := json.Marshal(map[string]string{"token": token, "key": node.Name})
		reply, err := http.Post(node.URL+"/rootfence.v1.Sink/Commit", "application/json", bytes.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		var answer struct{ Receipt struct{ Service string } }
		err = errors.Join(json.NewDecoder(reply.Body).Decode(&answer), reply.Body.Close())
		if err != nil || answer.Receipt.Service != node.Service {
			t.Errorf("a commit for %s at %s gave %v, %v: %v", node.Service, node.Name, reply.Status, answer, err)
		}
	}

	if output, err := exec.Command(binary, "dev", "--dir", dir).CombinedOutput(); err == nil ||
		!bytes.Contains(output, []byte("already running")) {
		t.Errorf("a second dev ended with %v: %s", err, output)
	}
	stopCleanly(t, dev, os.Interrupt)
	console := file.Nodes[0].URL + "/console/"
	if !bytes.Contains(dev.Stdout.(*bytes.Buffer).Bytes(), []byte(console)) {
		t.Errorf("dev did not print %s", console)
	}
	for _, node := range file.Nodes {
		if err := syscall.Kill(node.PID, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("%s outlived dev: %v", node.Name, err)
		}
	}
}

func TestDevStartsNoStandInBesideAProtectedService(t *testing.T) {
	upstream, dir := httptest.NewServer(http.NotFoundHandler()), t.TempDir()
	defer upstream.Close()
	startInBackground(t, localtest.Binary(t), "dev", "--dir", dir, "--protect", "orders="+upstream.URL)
	if services := localtest.Connect(t, awaitClusterFile(t, dir, nil)).Map().Services; len(services) != 1 {
		t.Errorf("the services are %v", services)
	}
}

func TestDevBringsTheSameClusterBackAfterItIsKilled(t *testing.T) {
	binary, dir := localtest.Binary(t), t.TempDir()
	dev := startInBackground(t, binary, "dev", "--dir", dir, "--services", "tickets", "--shards", "1")
	before := awaitClusterFile(t, dir, nil)
	operator := localtest.Connect(t, before)
	effect := &apiv1.CommitRequest{Token: localtest.Carrier(t, operator, "r", "tickets"), Key: "k"}
	first, err := operator.Commit(t.Context(), "tickets", effect)
	if err := errors.Join(err, syscall.Kill(before.Nodes[0].PID, syscall.SIGSTOP), dev.Process.Kill()); err != nil {
		t.Fatal(err)
	}
	awaitSilence(t, before.Nodes...)

	dev = startInBackground(t, binary, "dev", "--dir", dir)
	after := awaitClusterFile(t, dir, before)
	if len(after.Nodes) != 6 || after.OperatorKey != before.OperatorKey || after.Nodes[5].URL != before.Nodes[5].URL {
		t.Errorf("the nodes were %v, and are %v", before.Nodes, after.Nodes)
	}
	again, err := operator.Commit(t.Context(), "tickets", effect)
	if err != nil || !again.Replayed || again.Receipt.Id != first.Receipt.Id {
		t.Errorf("the replay of %v gave %v: %v", first, again, err)
	}

	// A node that dies stays down until its argv is run.
	node := after.Nodes[3]
	if err := syscall.Kill(node.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	localtest.Eventually(t, func() error {
		if syscall.Kill(node.PID, 0) == nil {
			return errors.New("the killed node is still there")
		}
		return nil
	})
	byHand := startInBackground(t, node.Argv...)
	localtest.Eventually(t, func() error { return probeReadiness(http.DefaultClient, node) })
	stopCleanly(t, byHand, syscall.SIGTERM)
	stopCleanly(t, dev, syscall.SIGTERM)
}
