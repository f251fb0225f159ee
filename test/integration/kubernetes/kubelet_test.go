//go:build integration && linux

package kubernetes

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/kube"
	"github.com/rootfence/rootfence/test/must"
)

const tick = 250 * time.Millisecond

type object = map[string]any

// podObject has the fields of a Pod that the stand-in acts on.
type podObject struct {
	Metadata struct {
		Name, UID                  string
		DeletionGracePeriodSeconds int
	}
	Spec struct {
		NodeName, ServiceAccountName string
		SecurityContext              struct{ FSGroup int }
		InitContainers, Containers   []container
		Volumes                      []volume
	}
}

// kubelet stands in for the kubelets of all machines. It tries again whatever fails, as a real one does.
type kubelet struct {
	api         *kube.API
	dir, caFile string
	image       image
	// newest has the latest *pod of each name.
	newest sync.Map
}

// pod is a Pod that the kubelet runs.
type pod struct {
	podObject
	*kubelet
	ip string
	// life ends when the Pod is deleted.
	life    context.Context
	end     context.CancelFunc
	signals chan syscall.Signal
	log     *os.File
	status  object
}

func startKubelet(t *testing.T, api *kube.API, caFile string, image image) *kubelet {
	// The directory has mounts in it, so it is the outer test that removes it.
	k := &kubelet{api: api, dir: must.Get(os.MkdirTemp("", "kubelet")), caFile: caFile, image: image}
	pods := map[string]*pod{}
	go pause.Every(t.Context(), tick, func() {
		var list struct{ Items []podObject }
		_ = api.Call(t.Context(), http.MethodGet, "pods?resourceVersion=0&fieldSelector=spec.nodeName!=", nil, &list)
		for _, listed := range list.Items {
			p := pods[listed.Metadata.UID]
			if p == nil {
				p = &pod{podObject: listed, kubelet: k, ip: fmt.Sprint("10.96.1.", len(pods)+1)}
				p.life, p.end = context.WithCancel(t.Context())
				p.signals = make(chan syscall.Signal, 1)
				p.log = must.Get(os.Create(filepath.Join(k.dir, p.Metadata.Name+"@"+p.ip+".log")))
				pods[p.Metadata.UID] = p
				k.newest.Store(p.Metadata.Name, p)
				go p.run(t.Context())
			}
			// A Pod that was deleted by force runs on, as it would on a machine that is cut off.
			if listed.Metadata.DeletionGracePeriodSeconds > 0 {
				p.end()
			}
		}
	})
	t.Cleanup(func() {
		for _, p := range k.newest.Range {
			if name := p.(*pod).log.Name(); t.Failed() {
				t.Logf("%s ends with:\n%s", filepath.Base(name), local.Tail(name))
			}
		}
	})
	return k
}

func (k *kubelet) pod(name string) *pod {
	p, _ := k.newest.Load(name)
	return p.(*pod)
}

func (p *pod) retry(ctx context.Context, try func() error) (succeeded bool) {
	for ; ctx.Err() == nil; pause.For(ctx, 2*tick) {
		err := try()
		if err == nil {
			return true
		}
		fmt.Fprintln(p.log, "kubelet:", err)
	}
	return false
}

func (p *pod) run(ctx context.Context) {
	p.status = object{"phase": "Pending", "podIP": p.ip, "podIPs": []object{{"ip": p.ip}}}
	if err := p.makeSandbox(); err != nil {
		panic(err)
	}
	if p.retry(p.life, p.refreshFiles) {
		go pause.Every(p.life, time.Second, func() { _ = p.refreshFiles() })
		p.report(ctx, object{"waiting": object{}}, false)
	}
	for _, c := range p.Spec.InitContainers {
		p.retry(p.life, func() error { return p.runContainer(ctx, c) })
	}
	p.status["phase"] = "Running"
	p.report(ctx, object{"waiting": object{}}, false)
	for ; p.life.Err() == nil; pause.For(p.life, 2*tick) {
		fmt.Fprintln(p.log, "kubelet: the container ended:", p.runContainer(ctx, p.Spec.Containers[0]))
	}
	p.status["phase"] = "Failed"
	p.report(ctx, terminated, false)
	p.retry(ctx, func() error {
		options := object{"gracePeriodSeconds": 0, "preconditions": object{"uid": p.Metadata.UID}}
		return p.api.Call(ctx, http.MethodDelete, "pods/"+p.Metadata.Name, options, nil)
	})
}

// runContainer returns when the container's process has exited.
func (p *pod) runContainer(ctx context.Context, c container) error {
	command, err := p.command(c, slices.Concat(p.image.Entrypoint, c.Args))
	if err != nil {
		return err
	}
	command.Stdout, command.Stderr = p.log, p.log
	if err := command.Start(); err != nil {
		return err
	}
	exited, deleted, probes := make(chan error, 1), p.life.Done(), time.Tick(2*tick)
	go func() { exited <- command.Wait() }()
	var stop <-chan time.Time
	for wasReady := false; ; {
		select {
		case err := <-exited:
			p.report(ctx, object{"waiting": object{}}, false)
			return err
		case <-deleted: // The hook's sleep is cut to a fifth, to keep the test short.
			deleted, stop = nil, time.After(time.Duration(c.Lifecycle.PreStop.Sleep.Seconds)*time.Second/5)
		case <-stop:
			_ = command.Process.Signal(syscall.SIGTERM)
		case signal := <-p.signals:
			_ = command.Process.Signal(signal)
		case <-probes:
			if ready := p.status["phase"] == "Running" && p.probe(c); ready != wasReady {
				wasReady = ready
				p.report(ctx, object{"running": object{}}, ready)
			}
		}
	}
}

// A kubelet verifies no certificate when it probes.
var prober = &http.Client{
	Timeout: 2 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
}

func (p *pod) probe(c container) bool {
	get := c.ReadinessProbe.HTTPGet
	if get == nil {
		return true
	}
	response, err := prober.Get(fmt.Sprintf("%s://%s:%d%s", get.Scheme, p.ip, get.Port, get.Path))
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

var terminated = object{"terminated": object{"exitCode": 1, "reason": "Error"}}

// report gives the Pod's container that state.
func (p *pod) report(ctx context.Context, state object, ready bool) {
	statusOf := func(c container, state object) []object {
		return []object{{"name": c.Name, "image": c.Image, "state": state, "ready": ready}}
	}
	p.status["containerStatuses"] = statusOf(p.Spec.Containers[0], state)
	if len(p.Spec.InitContainers) > 0 && p.status["phase"] != "Pending" {
		p.status["initContainerStatuses"] = statusOf(p.Spec.InitContainers[0], object{"terminated": object{}})
	}
	p.status["conditions"] = []object{{
		"type": "Ready", "status": map[bool]string{true: "True", false: "False"}[ready],
		"lastTransitionTime": time.Now().Format(time.RFC3339),
	}}
	p.retry(ctx, func() error {
		change := object{"metadata": object{"uid": p.Metadata.UID}, "status": p.status}
		return p.api.Call(ctx, http.MethodPatch, "pods/"+p.Metadata.Name+"/status?fieldManager=kubelet", change, nil)
	})
}
