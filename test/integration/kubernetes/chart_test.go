//go:build integration && linux

package kubernetes

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/internal/base/release"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

const (
	ofRelease   = "--selector=app.kubernetes.io/instance=fence"
	ofComponent = "--selector=app.kubernetes.io/component="
)

var statefulSets = []string{"fence-authority", "fence-sink", "fence-edge"}

// TestTheChart follows docs/kubernetes.md through the life of one release.
func TestTheChart(t *testing.T) {
	if !isolate(t) {
		return
	}
	syscall.Umask(0o022)
	w := newWorld(t)
	step := func(name string, run func(*testing.T)) {
		if !t.Run(name, run) {
			t.FailNow()
		}
	}
	step("install", w.install)
	load := w.startLoad(t)
	underLoad := func(name string, run func(*testing.T)) {
		step(name, func(t *testing.T) {
			run(t)
			w.awaitHealth(t)
			load.goesOn(t)
		})
	}
	api := startUpstream(t)
	underLoad("add a service", w.addService)
	underLoad("delete Pods with their volumes", func(t *testing.T) { w.deletePods(t, api) })
	underLoad("kill a node while another is down", func(t *testing.T) {
		w.pod("fence-sink-0").signals <- syscall.SIGSTOP
		w.restart(t, "fence-sink-1")
		load.goesOn(t)
		w.pod("fence-sink-0").signals <- syscall.SIGCONT
	})
	underLoad("upgrade", w.upgrade)
	underLoad("reinstall", func(t *testing.T) {
		w.uninstall(t)
		must.Do(t, w.helm(t, "install", "--set=edge.replicas=4"))
	})
	load.stop()
	step("nothing is lost", load.checkNothingLost)
	step("lose every volume", w.loseEveryVolume)
	step("restore", w.restore)
}

func (w *world) helm(t *testing.T, verb string, flags ...string) error {
	args := append([]string{verb, "fence", "../../../deploy/chart", "--values=values.yaml"}, flags...)
	_, err := w.Run(t.Context(), "helm", args...)
	return err
}

// fence stands in for `kubectl exec` in the keeper's Pod. It runs the command until it succeeds.
func (w *world) fence(t *testing.T, args ...string) string {
	t.Helper()
	var out []byte
	localtest.Eventually(t, func() error {
		for name, value := range w.newest.Range {
			if p := value.(*pod); strings.Contains(name.(string), "keeper") && p.life.Err() == nil {
				var complaints bytes.Buffer
				command, err := p.command(p.Spec.Containers[0], append([]string{"rootfence"}, args...))
				must.Do(t, err)
				command.Stderr = &complaints
				out, err = command.Output()
				indeterminate := args[0] == "certificate" && command.ProcessState.ExitCode() == 3
				if err != nil && !indeterminate {
					return fmt.Errorf("rootfence %v: %w: %s%s", args, err, out, &complaints)
				}
				return nil
			}
		}
		return errors.New("no keeper runs")
	})
	return strings.TrimSpace(string(out))
}

func (w *world) carrier(t *testing.T, root, service string) string {
	token := w.fence(t, "root", "create", root, "--service", service)
	return w.fence(t, "spawn", "worker", "--service", service, "--token", token)
}

func (w *world) awaitHealth(t *testing.T) {
	for _, name := range statefulSets {
		w.Kubectl(t, "rollout", "status", "--timeout=4m", "statefulset/"+name)
	}
	w.Kubectl(t, "rollout", "status", "--timeout=4m", "deployment", ofRelease)
	w.fence(t, "status")
}

func (w *world) awaitLog(t *testing.T, p *pod, text string, count int) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if p.logged(text) < count {
			return fmt.Errorf("%s has not logged %q", p.Metadata.Name, text)
		}
		return nil
	})
}

func (p *pod) logged(text string) int {
	return bytes.Count(must.Get(os.ReadFile(p.log.Name())), []byte(text))
}

// restart kills a node's container, and returns once the next one has started.
func (w *world) restart(t *testing.T, name string) {
	p := w.pod(name)
	starts := p.logged("msg=serving")
	p.signals <- syscall.SIGKILL
	w.awaitLog(t, p, "msg=serving", starts+1)
}

func (w *world) install(t *testing.T) {
	w.Kubectl(t, "label", "namespace", "default", "pod-security.kubernetes.io/enforce=restricted")
	must.Do(t, w.api.Call(t.Context(), http.MethodPost, "persistentvolumeclaims", object{
		"metadata": object{"name": "archive"},
		"spec": object{
			"accessModes": []string{"ReadWriteOnce"}, "resources": object{"requests": object{"storage": 1}},
		},
	}, nil))
	w.Await(t, "wait", "--for=jsonpath={.status.phase}=Bound", "pvc/archive")
	for value, want := range map[string]string{
		"cluster.replicas=4": "replicas", "cluster.colocate=true": "colocate", "image.repository=": "image.repository",
		"cluster.services[0].isolated=true": "only shared sinks",
	} {
		if err := w.helm(t, "template", "--set="+value); err == nil || !strings.Contains(complaint(err), want) {
			t.Errorf("with %s: %v", value, err)
		}
	}
	must.Do(t, w.helm(t, "install"))
	w.awaitHealth(t)

	for _, name := range statefulSets[:2] {
		zones := map[byte]bool{}
		for i := range 3 {
			zones[w.pod(fmt.Sprint(name, "-", i)).Spec.NodeName[0]] = true
		}
		if len(zones) != 3 {
			t.Errorf("%s is in %d zones", name, len(zones))
		}
		w.Kubectl(t, "wait", "--timeout=2m", "--for=jsonpath={.status.disruptionsAllowed}=1", "pdb/"+name)
	}
	if image := w.pod("fence-sink-0").Spec.Containers[0].Image; image != "rootfence:"+release.Version {
		t.Errorf("the chart's image is %s; give Chart.yaml this release's version", image)
	}
	roots := must.Get(os.ReadFile(filepath.Join(w.image.dir, "etc/ssl/certs/ca-certificates.crt")))
	if !x509.NewCertPool().AppendCertsFromPEM(roots) {
		t.Error("the image has no CAs")
	}
}

// complaint leaves out the command's arguments.
func complaint(err error) string {
	_, text, _ := strings.Cut(err.Error(), "exit status")
	return text
}

// upstream is an API that notes the paths of the calls that have its credential, and answers none.
type upstream struct{ arrived sync.Map }

func startUpstream(t *testing.T) *upstream {
	u := new(upstream)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer the-upstreams-secret" {
			u.arrived.Store(r.URL.Path, true)
			<-r.Context().Done()
		}
	})}
	listener := must.Get(net.Listen("tcp", gateway+":80"))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return u
}

func (w *world) addService(t *testing.T) {
	w.Kubectl(t, "create", "secret", "generic", "fence-credentials",
		"--from-literal=orders=Authorization: Bearer the-upstreams-secret")
	w.fence(t, "service", "add", "orders", "--shared", "--handler=http", "--upstream=http://"+gateway,
		"--credential-file=/credentials/orders", "--finished-within=1s")
}

// holdCall returns once a new root has a call under way through the edge.
func (w *world) holdCall(t *testing.T, api *upstream, root string, edge *pod) {
	url := "https://orders." + serviceHost + "/" + root
	request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil))
	request.Header = http.Header{"Rootfence-Token": {w.carrier(t, root, "orders")}, "Idempotency-Key": {"order"}}
	dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, edge.ip+":7400")
	}
	agent := &http.Client{Transport: &http.Transport{TLSClientConfig: w.security(t), DialContext: dial}}
	var calling sync.Mutex
	localtest.Eventually(t, func() error {
		if _, ok := api.arrived.Load("/" + root); ok {
			return nil
		}
		if calling.TryLock() {
			go func() {
				defer calling.Unlock()
				if response, err := agent.Do(request); err == nil {
					response.Body.Close()
				}
			}()
		}
		return errors.New("the call has not reached the upstream")
	})
}

// deletePods takes one Pod of each kind with its volume. The edge dies in the middle of a call.
// Another edge's Pod is deleted first while its process lives on, which must prove nothing.
func (w *world) deletePods(t *testing.T, api *upstream) {
	cutOff, killed := w.pod("fence-edge-0"), w.pod("fence-edge-1")
	w.holdCall(t, api, "cut-off", cutOff)
	cutOff.signals <- syscall.SIGSTOP
	w.Kubectl(t, "delete", "pod", "fence-edge-0", "--force", "--wait=false")

	for _, name := range strings.Fields(w.Kubectl(t, "get", "pods", ofComponent+"attester", "-o=name")) {
		w.awaitLog(t, w.pod(strings.TrimPrefix(name, "pod/")), "watching the Pods", 1)
	}
	w.holdCall(t, api, "killed", killed)
	killed.signals <- syscall.SIGSTOP
	names := []string{"fence-authority-0", "fence-sink-2", "fence-edge-1"}
	old := []*pod{cutOff}
	for _, name := range names {
		old = append(old, w.pod(name))
		w.Kubectl(t, "delete", "--wait=false", "pvc/data-"+name, "pod/"+name)
	}
	<-killed.life.Done()
	killed.signals <- syscall.SIGKILL
	localtest.Eventually(t, func() error {
		for _, p := range old {
			if w.pod(p.Metadata.Name) == p {
				return fmt.Errorf("%s is not replaced", p.Metadata.Name)
			}
		}
		return nil
	})

	w.fence(t, "revoke", "killed", "--reason=test", "--yes")
	if text := w.fence(t, "certificate", "killed"); !strings.Contains(text, "on the word of kubernetes.") {
		t.Errorf("the certificate does not name the attester:\n%s", text)
	}
	if text := w.fence(t, "permit", "list"); !strings.Contains(text, "cut-off") || strings.Contains(text, "stopped") {
		t.Errorf("the call of an edge that may still run was ended:\n%s", text)
	}
	cutOff.signals <- syscall.SIGKILL
	w.fence(t, "permit", "attest-exit", cutOff.Metadata.UID, "--note=its machine is destroyed")
}

// upgrade replaces every Pod, with a new key and one more edge.
func (w *world) upgrade(t *testing.T) {
	err := w.helm(t, "upgrade", "--set=cluster.replicas=5")
	if err == nil || !strings.Contains(err.Error(), "no effect") {
		t.Fatalf("a change of the description: %v", err)
	}
	w.fence(t, "rotate", "token", "add")
	w.fence(t, "edge", "add", "edge-3", "--host=fence-edge-3.fence-pods.default.svc.cluster.local")
	w.Kubectl(t, "wait", "--timeout=2m", `--for=jsonpath={.data.edge-3\.keys\.json}`, "secret/fence-edge")
	must.Do(t, w.helm(t, "upgrade", "--set=image.tag=next", "--set=edge.replicas=4"))
	w.awaitHealth(t)
	w.fence(t, "edge", "status")
}

func (w *world) uninstall(t *testing.T) {
	_, err := w.Run(t.Context(), "helm", "uninstall", "fence")
	must.Do(t, err)
	localtest.Eventually(t, func() error {
		var list struct{ Items []podObject }
		if err := w.get("pods", &list); err != nil || len(list.Items) == 0 {
			return err
		}
		return fmt.Errorf("%s is left", list.Items[0].Metadata.Name)
	})
}

func (w *world) loseEveryVolume(t *testing.T) {
	w.uninstall(t)
	w.Kubectl(t, "delete", "pvc", ofRelease)
	w.newest.Clear()
	must.Do(t, w.helm(t, "install"))
	for _, name := range statefulSets[:2] {
		for i := range 3 {
			name := fmt.Sprint(name, "-", i)
			w.Await(t, "wait", "--for=jsonpath={.status.phase}=Running", "pod/"+name)
			p := w.pod(name)
			w.awaitLog(t, p, "msg=serving", 1)
			if p.logged("bootstrapped") > 0 || p.probe(p.Spec.Containers[0]) {
				t.Errorf("%s started afresh under the old keys", name)
			}
		}
	}
}

func (w *world) restore(t *testing.T) {
	trust := filepath.Join(t.TempDir(), "trust.json")
	must.Do(t, os.WriteFile(trust, w.secret(t, "fence-trust", "trust.json"), 0o600))
	w.uninstall(t)
	w.Kubectl(t, "delete", "pvc,secret", ofRelease)
	must.Do(t, w.helm(t, "install", "--set-file=restore.trust="+trust,
		`--set-json=cluster.services[1]={"name": "orders", "handler": "http", "upstream": "http://`+gateway+`",
			"credentialFile": "/credentials/orders"}`,
		"--set=restore.flags={--restore-from=/archive/fence,--old-nodes-stopped}"))
	w.awaitHealth(t)
	if text := w.fence(t, "root", "show", "load"); !strings.Contains(text, "forced") {
		t.Errorf("the root that was live at the loss:\n%s", text)
	}
}
