//go:build integration && linux

// Package kubernetes installs the Helm chart on a real control plane, whose Pods a stand-in kubelet runs.
//
// The test runs itself again in new network, mount and process namespaces. So it can reach nothing but its own
// servers, and leaves nothing behind. That needs root.
package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/internal/server/kube"
	"github.com/rootfence/rootfence/test/integration/kubernetes/apiserver"
	"github.com/rootfence/rootfence/test/must"
)

const (
	imageVariable = "ROOTFENCE_TEST_IMAGE"
	// gateway is the test's address among the Pods. It is the API server's too, as in a real cluster.
	gateway = "10.96.0.1"
)

// isolate builds the image, and runs the test again in its own namespaces. It returns true in that second run.
func isolate(t *testing.T) bool {
	if os.Getenv(imageVariable) != "" {
		must.Do(t, shell(`ip link set lo up`))
		return true
	}
	if os.Geteuid() != 0 {
		t.Skip("only root can give Pods their own networks")
	}
	if err := shell(`unshare --net --mount --pid --mount-proc --kill-child true`); err != nil {
		t.Skipf("this machine refuses the test its own namespaces: %v", err)
	}
	dir := t.TempDir()
	image := filepath.Join(dir, "image")
	must.Do(t, shell(`../../../scripts/image.sh "$@"`, image, runtime.GOARCH))
	command := exec.Command("unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child",
		os.Args[0], "-test.v", "-test.timeout=15m", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), imageVariable+"="+image, "TMPDIR="+dir, "PATH="+os.Getenv("PATH")+":/usr/sbin")
	runtime.LockOSThread() // The signal comes when this thread ends.
	defer runtime.UnlockOSThread()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Stdout, command.Stderr = t.Output(), t.Output()
	must.Do(t, command.Run())
	return false
}

func shell(script string, args ...string) error {
	out, err := exec.Command("bash", append([]string{"-ec", script, "bash"}, args...)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s %q: %w: %s", script, args, err, out)
	}
	return nil
}

// image is an unpacked OCI image.
type image struct {
	dir             string
	Entrypoint, Env []string
	User            string
}

func unpackImage(t *testing.T, layout string) image {
	type descriptor struct{ Digest string }
	blob := func(d descriptor) string {
		return filepath.Join(layout, "blobs", strings.Replace(d.Digest, ":", "/", 1))
	}
	read := func(path string, into any) { must.Do(t, json.Unmarshal(must.Get(os.ReadFile(path)), into)) }
	var top, platforms, manifest struct {
		Manifests, Layers []descriptor
		Config            descriptor
	}
	var file struct{ Config image }
	read(filepath.Join(layout, "index.json"), &top)
	read(blob(top.Manifests[0]), &platforms)
	read(blob(platforms.Manifests[0]), &manifest)
	read(blob(manifest.Config), &file)
	file.Config.dir = must.Get(os.MkdirTemp("", "image"))
	must.Do(t, shell(`tar -xzf "$1" -C "$2"`, blob(manifest.Layers[0]), file.Config.dir))
	return file.Config
}

// world is a Kubernetes cluster with two machines in each of three zones.
type world struct {
	*apiserver.Server
	*kubelet
}

func newWorld(t *testing.T) *world {
	must.Do(t, shell(`mount -t tmpfs run /run
		ip link add name pods address 02:00:00:00:00:01 up type bridge; ip address add $1/16 dev pods`, gateway))
	s := apiserver.Start(t)
	go forward(must.Get(net.Listen("tcp", gateway+":443")), strings.TrimPrefix(s.URL, "https://"))
	common := []string{"--kubeconfig=" + s.Kubeconfig, "--leader-elect=false", "--secure-port=0"}
	s.Serve(t, "kube-scheduler", common...)
	s.Serve(t, "kube-controller-manager", append(common, "--root-ca-file="+s.CAFile, "--pvclaimbinder-sync-period=1s",
		"--flex-volume-plugin-dir=plugins", "--kube-api-qps=200", "--kube-api-burst=200",
		"--controllers=statefulset,deployment,replicaset,disruption,endpoint,garbagecollector,podgc,serviceaccount,"+
			"root-ca-cert-publisher,persistentvolume-binder,pvc-protection")...)

	t.Cleanup(func() {
		if t.Failed() { // A Pod that reached no machine has no log, so only these say why.
			ask := func(args ...string) { t.Log(s.Run(context.WithoutCancel(t.Context()), "kubectl", args...)) }
			ask("get", "pods,pvc,pv", "-o=wide")
			ask("get", "events", "--field-selector=type=Warning")
		}
	})

	var objects strings.Builder
	for i := range 6 {
		fmt.Fprintf(&objects, `{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "%[1]c%[2]d",
			"labels": {"topology.kubernetes.io/zone": "%[1]c", "kubernetes.io/hostname": "%[1]c%[2]d"}},
			"status": {"allocatable": {"cpu": "64", "memory": "256Gi", "pods": "99"}}}`, 'a'+i/2, i%2)
	}
	describeStorage(&objects)
	path := filepath.Join(t.TempDir(), "objects.json")
	must.Do(t, os.WriteFile(path, []byte(objects.String()), 0o600))
	s.Kubectl(t, "create", "--validate=false", "-f", path)
	s.Kubectl(t, "taint", "nodes", "--all", "node.kubernetes.io/not-ready-")
	api := must.Get(kube.NewAPI(s.URL, newAccount(t, s)))
	return &world{s, startKubelet(t, api, s.CAFile, unpackImage(t, os.Getenv(imageVariable)))}
}

// newAccount returns the directory of a ServiceAccount that may do anything in the namespace.
func newAccount(t *testing.T, s *apiserver.Server) string {
	s.Kubectl(t, "create", "serviceaccount", "test")
	s.Kubectl(t, "create", "rolebinding", "test", "--clusterrole=cluster-admin", "--serviceaccount=default:test")
	dir := t.TempDir()
	for name, content := range map[string]string{
		"namespace": "default", "ca.crt": string(must.Get(os.ReadFile(s.CAFile))),
		"token": s.Kubectl(t, "create", "token", "test"),
	} {
		must.Do(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	s.Await(t, "auth", "can-i", "create", "secrets", "--as=system:serviceaccount:default:test")
	return dir
}

// describeStorage gives each zone disks that only its machines can use, as a cloud does, and all of them an archive.
// The class binds late, as the manual asks. journal/kubernetes.md says how the scheduler fails with one that does not.
func describeStorage(objects *strings.Builder) {
	const volume = `{"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": %q}, "spec": {%s
		"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}}`
	objects.WriteString(`{"apiVersion": "storage.k8s.io/v1", "kind": "StorageClass", "metadata": {"name": "zonal"},
		"provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}`)
	fmt.Fprintf(objects, volume, "archive", "")
	for i := range 60 {
		inZone := fmt.Sprintf(`"storageClassName": "zonal", "nodeAffinity": {"required": {"nodeSelectorTerms": [{
			"matchExpressions": [{"key": "topology.kubernetes.io/zone", "operator": "In", "values": ["%c"]}]
		}]}},`, 'a'+i%3)
		fmt.Fprintf(objects, volume, fmt.Sprint("disk-", i), inZone)
	}
}

func forward(from net.Listener, to string) {
	pipe := func(a, b net.Conn) {
		_, _ = io.Copy(a, b)
		a.Close()
	}
	for {
		caller := must.Get(from.Accept())
		server, err := net.Dial("tcp", to)
		if err != nil {
			caller.Close()
			continue
		}
		go pipe(caller, server)
		go pipe(server, caller)
	}
}
