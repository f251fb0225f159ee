//go:build integration

package hostile

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/guard/mcpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
	"github.com/rootfence/rootfence/test/must"
)

// adapter is the driver of one way to protect a service.
type adapter struct {
	name     string
	protocol protocol
	// prepare, if set, runs once.
	prepare func(*stage)
	// command starts a holder, which prints "listening on URL". It is nil if the sink's nodes are the holders.
	command func(r *row, lockFile string) []string
	// lacks has the reason why an ending or a conduct cannot exist here.
	lacks map[any]string
	// resolves says which permits, besides those with a definite answer, it must end with no help.
	resolves func(situation) bool
	// shippedTimeout is how long it gives the upstream by default, if it has a timeout of its own.
	shippedTimeout time.Duration
	// holdsLock says that a restarted holder proves the last one dead.
	holdsLock bool
	// cancelProvesNothing says that the sink is not told that a cancelled call has stopped.
	cancelProvesNothing bool
	// actsInDatabase says that the effect is a row, which the adapter may keep from landing.
	actsInDatabase bool
	// mayDoMore says that a refusal leaves the carrier indeterminate, since other code has run under the permit.
	mayDoMore bool
	// passesQuestions says that the upstream asks an agent that stalls a question, before it answers.
	passesQuestions bool
}

func (a *adapter) whyNot(s situation) string {
	if why := a.lacks[s.ending]; why != "" {
		return why
	}
	if a.command != nil && slices.Contains([]ending{queued, failedInside, moved}, s.ending) {
		return "only the proxy reads an API's headers and body, or can be given another upstream"
	}
	if s.conduct == waitsLonger && !a.passesQuestions {
		return "no answer waits behind a question, so the agent that waits is the only control"
	}
	return a.lacks[s.conduct]
}

var adapters = []*adapter{
	{
		name: "proxy", holdsLock: true, shippedTimeout: httpguard.DefaultTimeout,
		resolves: func(s situation) bool { return s.ending == queued },
		lacks:    map[any]string{cancelled: "HTTP cancels by hanging up, which agents do in every other row"},
	},
	gateway("gateway-http", func(r *row) []string {
		return []string{"--upstream", r.upstream.URL + "/mcp", "--credential-file", r.credentialFile}
	}),
	// Each start has a copy of the program at a new path.
	gateway("gateway-stdio", func(r *row) []string {
		return []string{"--server-name", "holder", "--", r.program(), "stdio"}
	}),
	{
		name: "postgres", prepare: startDatabase, command: inGo("postgres"),
		actsInDatabase: true, resolves: func(situation) bool { return true },
		lacks: map[any]string{misdirected: noStatus},
	},
	riverWorker("river"),
	riverWorker("river-act"),
	riverWorker("river-only-act"),
	goGuard(""),
	{
		name: "python", cancelProvesNothing: true,
		command: func(r *row, _ string) []string {
			sdk := filepath.Join(guides.Root(r.T), "sdk", "python")
			return []string{"env", "PYTHONPATH=" + sdk + "/src", sdk + "/.venv/bin/python3", "-B", "holder/holder.py"}
		},
	},
	{
		name: "typescript", prepare: compileTypeScript,
		command: func(r *row, _ string) []string { return []string{"node", filepath.Join(r.built, "holder.mjs")} },
	},
}

const noStatus = "its work has no HTTP status"

func gateway(name string, target func(*row) []string) *adapter {
	return &adapter{
		name: name, protocol: mcp, holdsLock: true, cancelProvesNothing: true,
		passesQuestions: name == "gateway-http",
		lacks: map[any]string{
			misdirected: "MCP gives no HTTP status the meaning that a call may be sent again",
		},
		shippedTimeout: mcpguard.DefaultTimeout, resolves: func(s situation) bool { return s.ending == answered },
		command: func(r *row, lockFile string) []string {
			command := []string{
				localtest.Binary(r.T), "mcp", "--service", string(r.ending), "--listen", "127.0.0.1:0",
				"--lock-file", lockFile,
			}
			if r.ending == timedOut {
				command = append(command, "--timeout", r.timeout().String())
			}
			return append(command, target(r)...)
		},
	}
}

// riverWorker is a whole worker with no Act, one that calls Act, or a kind in OnlyAct.
func riverWorker(name string) *adapter {
	const why = "an agent only inserts its job, and has no connection to the worker"
	return &adapter{
		name: name, prepare: startDatabase, command: inGo(name), mayDoMore: name == "river-act",
		lacks: map[any]string{hangsUp: why, stalls: why, misdirected: noStatus},
	}
}

// goGuard has a planted fault, unless that is "".
func goGuard(fault string) *adapter { return &adapter{name: "go", command: inGo("guard", fault)} }

func inGo(arguments ...string) func(*row, string) []string {
	return func(r *row, _ string) []string { return append([]string{r.program()}, arguments...) }
}

func (r *row) program() string {
	return localtest.Build(r.T, "github.com/rootfence/rootfence/test/integration/hostile/holder")
}

func compileTypeScript(s *stage) {
	s.built = s.TempDir()
	sdksuite.Shell(s.T, s.built, `
		mkdir -p node_modules/rootfence
		cp "$1/package.json" node_modules/rootfence
		"$1/node_modules/.bin/tsc" --project "$1" --outDir node_modules/rootfence/dist
		cp "$1/../../test/integration/hostile/holder/holder.mts" .
		"$1/node_modules/.bin/tsc" --strict --module nodenext \
			--typeRoots "$1/node_modules/@types" --types node holder.mts`,
		filepath.Join(guides.Root(s.T), "sdk", "typescript"))
}

func (s *stage) service(e ending) local.Service {
	if s.command != nil {
		return local.StandIn(string(e))
	}
	protected := local.Protected(string(e), s.upstream.URL)
	protected.CredentialFile = s.credentialFile
	if e == moved {
		protected.Upstream, protected.Resolver = s.upstream.URL+"/old", s.upstream.URL+"/old/resolve"
		protected.Declarations.FinalStatuses = []int32{http.StatusGatewayTimeout}
	}
	return protected
}

// holder is a process that agents call.
type holder struct {
	url string
	// kill returns once it is gone.
	kill func()
}

// startHolder starts the service's n-th process, or starts it again.
func (r *row) startHolder(n int) *holder {
	if r.command == nil {
		return r.node(r.Nodes(string(r.ending))[n])
	}
	arguments := r.command(r, filepath.Join(r.dir, fmt.Sprint("lock-", n)))
	process, file := exec.Command(arguments[0], arguments[1:]...), r.Cluster.File
	log := must.Get(os.CreateTemp(r.dir, "log"))
	defer log.Close()
	process.Stderr, process.Env = log, append(os.Environ(),
		"ROOTFENCE_CLUSTER="+r.Cluster.Path, "ROOTFENCE_URL="+file.Nodes[0].URL, "ROOTFENCE_KEY="+file.OperatorKey,
		"SERVICE="+string(r.ending), "UPSTREAM="+r.upstream.URL, fmt.Sprint("TIMEOUT=", r.timeout().Seconds()))
	if r.database != nil {
		process.Env = append(process.Env, "DATABASE_URL="+r.database.URL)
	}
	output := must.Get(process.StdoutPipe())
	r.Must(process.Start())
	h := &holder{kill: func() { _, _ = process.Process.Kill(), process.Wait() }}
	r.Cleanup(func() {
		h.kill()
		if r.Failed() {
			r.Logf("the holder's log ends with:\n%s", local.Tail(log.Name()))
		}
	})
	_, err := fmt.Fscanf(output, "listening on %s\n", &h.url)
	r.Must(err)
	return h
}

func (r *row) node(name string) *holder {
	r.nodes.Lock()
	defer r.nodes.Unlock()
	if r.Cluster.PID(name) == 0 {
		r.Must(r.Cluster.Restart(name))
	}
	r.waitReady()
	nodes := r.Cluster.File.Nodes
	at := slices.IndexFunc(nodes, func(n client.ClusterNode) bool { return n.Name == name })
	return &holder{url: nodes[at].ProxyURL, kill: func() { r.Must(r.Cluster.Kill(name)) }}
}
