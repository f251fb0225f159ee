//go:build integration

// Package adapters tests the adapters for agent frameworks and queues, as installed from their packages.
// Each driver runs the real framework. The test plays its model and its API, and makes faults at the points that
// the driver reports, so nothing depends on timing. setup.sh installs the frameworks and Redis.
package adapters

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
	"github.com/rootfence/rootfence/test/must"
)

// rig is a cluster, the API and the model behind it, and the installed drivers.
type rig struct {
	fleet *fleet.Fleet
	mux   *http.ServeMux
	url   string
	// broken is the URL of a proxy that hangs up.
	broken string
	dir    string
	roots  atomic.Int32
}

func program(name string) string { return must.Get(filepath.Abs(filepath.Join(".venv", "bin", name))) }

func TestAdapters(t *testing.T) {
	t.Parallel()
	r := &rig{mux: http.NewServeMux(), dir: t.TempDir()}
	script := must.Get(filepath.Abs("drivers.sh"))
	sdksuite.Shell(t, r.dir, `bash "$1" install`, script)
	server := httptest.NewServer(r.mux)
	t.Cleanup(server.Close)
	broken := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(broken.Close)
	r.url, r.broken = server.URL, broken.URL
	r.fleet = fleet.Start(t, local.Spec{Services: []local.Service{
		local.Protected("orders", r.url), local.Protected("llm", r.url), local.StandIn("tickets"),
	}})

	// The suspensions mostly wait, so they all run at once, however few cores there are.
	var suspensions sync.WaitGroup
	defer suspensions.Wait()
	for _, f := range frameworks {
		suspensions.Go(func() { t.Run(f.name+"/suspended", func(t *testing.T) { f.suspended(r.scene(t)) }) })
	}
	for _, q := range queues {
		suspensions.Go(func() { t.Run(q.name+"/suspended", func(t *testing.T) { q.suspended(r.scene(t)) }) })
	}
	t.Run("short", func(t *testing.T) {
		// A driver takes a core while it loads its framework. All at once would starve other packages' clusters.
		places := make(chan struct{}, 4)
		play := func(name string, plot func(*scene)) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				places <- struct{}{}
				t.Cleanup(func() { <-places })
				plot(r.scene(t))
			})
		}
		t.Run("lint and types", func(t *testing.T) {
			t.Parallel()
			sdksuite.Shell(t, r.dir, `bash "$1" check`, script)
		})
		play("javascript/shared", func(s *scene) { sharedPart(s, "js/shared.js") })
		play("python/shared", func(s *scene) { sharedPart(s, "py/shared.py") })
		play("javascript/graph in a job", func(s *scene) { graphInAJob(s, "js/keys.js graph-in-a-job") })
		play("python/graph in a job", func(s *scene) { graphInAJob(s, "py/keys.py graph_in_a_job") })
		play("celery/suspended link", suspendedLink)
		for _, c := range keyCases {
			play(c.driver, c.play)
		}
		for _, f := range frameworks {
			for name, plot := range f.plots() {
				play(f.name+"/"+name, plot)
			}
		}
		for _, q := range queues {
			play(q.name+"/killed", q.killed)
			play(q.name+"/retried", q.retried)
			play(q.name+"/revoked", q.revoked)
		}
	})
}

// scene is one root, and what its drivers have done.
type scene struct {
	*fleet.Fleet
	giveUp func()
	rig    *rig
	root   string
	token  string
	redis  string

	mu      sync.Mutex
	orders  []string
	events  []string
	wasBusy bool
	held    map[string]chan struct{}
	// together has the planner ask for both items in one tool call.
	together bool
}

func (r *rig) scene(t *testing.T) *scene {
	own := *r.fleet
	ctx, giveUp := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(giveUp)
	own.T, own.Ctx = t, ctx
	s := &scene{
		Fleet: &own, giveUp: giveUp, rig: r, root: fmt.Sprint("run-", r.roots.Add(1)),
		held: map[string]chan struct{}{},
	}
	localtest.Eventually(t, func() error {
		request := &apiv1.CreateRootRequest{Root: s.root, Services: []string{"orders", "llm", "tickets"}}
		grant, err := s.Client.CreateRoot(s.Ctx, request)
		s.token = grant.GetToken()
		return err
	})
	for path, handle := range map[string]func(http.ResponseWriter, *http.Request, string){
		"/orders": s.serveOrder, "/report": s.serveReport, "/model/{agent}": s.serveModel,
	} {
		r.mux.HandleFunc("POST /"+s.root+path, func(w http.ResponseWriter, request *http.Request) {
			if body, err := io.ReadAll(request.Body); err == nil {
				handle(w, request, string(body))
			}
		})
	}
	return s
}

// serveOrder obeys no idempotency key, so an order that two carriers have sent shows twice.
func (s *scene) serveOrder(w http.ResponseWriter, _ *http.Request, item string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if item == "busy" && !s.wasBusy {
		s.wasBusy = true
		w.WriteHeader(http.StatusTooManyRequests)
		return
	}
	s.orders = append(s.orders, item)
	fmt.Fprint(w, "bought")
}

func (s *scene) serveReport(_ http.ResponseWriter, r *http.Request, event string) {
	s.mu.Lock()
	s.events = append(s.events, event)
	released := s.held[event]
	s.mu.Unlock()
	if released != nil {
		select {
		case <-released:
		case <-r.Context().Done():
		}
	}
}

// hold makes a driver that reports the event wait until the release.
func (s *scene) hold(event string) (release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	released := make(chan struct{})
	s.held[event] = released
	return func() { close(released) }
}

func (s *scene) count(event string) (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.events {
		if strings.HasPrefix(e, event) {
			n++
		}
	}
	return n
}

func (s *scene) await(event string, times int) {
	s.Helper()
	s.Until(fmt.Sprintf("%q is reported %d times", event, times), func() bool { return s.count(event) >= times })
}

// process is a program in a group of its own, which ends with the test.
type process struct {
	*scene
	log    string
	cancel context.CancelFunc
	wait   func() error
}

// start runs a driver, such as "js/ai.js stream". Its environment has no key or address for any framework's tracing.
func (s *scene) start(mode, driver string) *process {
	interpreter := "node"
	if strings.HasPrefix(driver, "py/") {
		interpreter = "python3"
	}
	env := []string{
		"MODE=" + mode, "TOKEN=" + s.token, "TEST=" + s.rig.url + "/" + s.root, "REDIS=" + s.redis,
		"NODE=" + s.Cluster.File.Nodes[0].URL, "PYTHONPATH=site", "OPENBLAS_NUM_THREADS=1",
		"BROKEN=" + s.rig.broken,
		"OPENAI_AGENTS_DISABLE_TRACING=1", "LANGSMITH_TRACING=false", "LANGCHAIN_TRACING_V2=false",
	}
	for _, node := range s.Cluster.File.Nodes {
		if node.ProxyURL != "" {
			env = append(env, strings.ToUpper(node.Service)+"="+node.ProxyURL)
		}
	}
	return s.launch(env, interpreter, strings.Fields(driver)...)
}

func (s *scene) launch(env []string, name string, args ...string) *process {
	ctx, cancel := context.WithCancel(s.Ctx)
	log := must.Get(os.Create(filepath.Join(s.TempDir(), "log")))
	defer log.Close()
	command := exec.CommandContext(ctx, program(name), args...)
	command.Dir, command.Env, command.Stdout, command.Stderr = s.rig.dir, env, log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	p := &process{scene: s, log: log.Name(), cancel: cancel, wait: sync.OnceValue(command.Wait)}
	s.Must(command.Start())
	go func() {
		if p.wait() != nil && ctx.Err() == nil {
			s.giveUp()
		}
	}()
	s.Cleanup(func() {
		p.kill()
		s.wantNoToken(fmt.Sprint("the output of ", args), p.output())
		if s.Failed() {
			s.Logf("%s printed:\n%s", args, p.output())
		}
	})
	return p
}

func (p *process) kill() {
	p.cancel()
	_ = p.wait()
}

func (p *process) output() string { return string(must.Get(os.ReadFile(p.log))) }

func (p *process) wantResult(want string) {
	p.Helper()
	if err := p.wait(); err != nil || !strings.Contains(p.output(), "result: "+want+"\n") {
		p.Fatalf("the driver ended with %v, and its result is not %q", err, want)
	}
}

func (s *scene) wantNoToken(what, text string) {
	if strings.Contains(text, "rft1_") {
		s.Errorf("%s has a token", what)
	}
}

func (s *scene) wantOrders(want ...string) {
	s.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wantSame("the API's orders", s.orders, want)
}

func (s *scene) wantSame(what string, got, want []string) {
	s.Helper()
	got, want = slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))
	if !slices.Equal(got, want) {
		s.Errorf("%s are\n%q, want\n%q", what, got, want)
	}
}

// wantTree revokes the root, and compares its certificate with lines of the form "run/planner EFFECTS ENDING".
func (s *scene) wantTree(want ...string) {
	s.Helper()
	s.Acknowledge(s.root)
	var got []string
	paths := map[string]string{}
	for _, c := range s.Certificate(s.root).Carriers {
		paths[c.ID] = strings.TrimPrefix(paths[c.Parent]+"/"+strings.Fields(c.Name)[0], "/")
		got = append(got, strings.TrimSpace(fmt.Sprintln(paths[c.ID], c.Accepted, c.Ended)))
	}
	s.wantSame("the certificate's carriers", got, want)
}

func (s *scene) carriers() (carriers []*apiv1.Carrier) {
	localtest.Eventually(s, func() error {
		list, err := s.Client.ListCarriers(s.Ctx, fleet.First(s.root))
		carriers = list.GetCarriers()
		return err
	})
	return carriers
}

func (s *scene) suspend() (resume func()) {
	roots := []*apiv1.RootEpoch{fleet.First(s.root)}
	localtest.Eventually(s, func() error {
		_, err := s.Client.Suspend(s.Ctx, &apiv1.SuspendRequest{Roots: roots, Reason: "a test", RequestId: s.root})
		return err
	})
	return func() {
		localtest.Eventually(s, func() error {
			_, err := s.Client.Resume(s.Ctx, &apiv1.ResumeRequest{Roots: roots, RequestId: s.root})
			return err
		})
	}
}

func sharedPart(s *scene, driver string) {
	release := s.hold("suspend")
	p := s.start("", driver)
	s.await("suspend", 1)
	s.suspend()
	release()
	p.wantResult("done")
	s.wantOrders("busy", "tea", "tea", "jam", "rum", "rum", "gum", "gum")
	s.wantTree("run 7 finished", "run/clerk 0 finished", "run/mail 0 finished",
		"run/twin 2 finished", "run/mail/writer 0")
}
