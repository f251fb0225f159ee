//go:build integration

// Package mcp tests "rootfence mcp" between the official TypeScript client and the official file server.
package mcp

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/must"
)

const service = "files"

type rig struct {
	*local.Cluster
	*agent
	binary string
	// files is the folder that the tools act on.
	files string
	roots int
	// log, if set, is the standard error of the next gateways.
	log *os.File
}

func newRig(t *testing.T) *rig {
	r := &rig{binary: localtest.Binary(t), files: t.TempDir(), agent: startAgent(t)}
	r.Cluster = localtest.Start(t, local.Spec{
		Binary: r.binary, Services: []local.Service{local.StandIn(service)}, Shards: 1,
	})
	return r
}

func (r *rig) root(t *testing.T) *guardtest.Root {
	r.roots++
	return guardtest.NewRoot(t, r.Cluster, fmt.Sprint("root-", r.roots), service)
}

// write returns the call that makes the file ROOT.KEY.
func (r *rig) write(g *gateway, root *guardtest.Root, key string) call {
	return call{URL: g.url, Params: map[string]any{
		"name":      "write_file",
		"arguments": map[string]any{"path": filepath.Join(r.files, root.Name+"."+key), "content": key},
		"_meta":     map[string]any{"rootfence/token": root.Token, "rootfence/key": key},
	}}
}

func (r *rig) written(t *testing.T, root *guardtest.Root) int {
	names, err := filepath.Glob(filepath.Join(r.files, root.Name+".*"))
	must.Do(t, err)
	return len(names)
}

// gateway is a process of "rootfence mcp". Its dir has the file server's process id, environment and input.
type gateway struct {
	*exec.Cmd
	url, dir string
}

// startGateway starts a gateway to the file server.
func (r *rig) startGateway(t *testing.T) *gateway {
	// The spy is the server's parent. Any other process beside it would count as a helper.
	const spy = `
		const fs = require("node:fs"), [, dir, ...command] = process.argv;
		const server = require("node:child_process").spawn(process.execPath, command, { stdio: ["pipe", 1, 2] });
		fs.writeFileSync(dir + "/pid", server.pid + "\n");
		fs.writeFileSync(dir + "/env", JSON.stringify(process.env));
		process.stdin.on("data", (part) => fs.appendFileSync(dir + "/input", part)).pipe(server.stdin);
		server.on("exit", () => process.exit());`
	dir, server := t.TempDir(), filepath.Join(guides.Root(t), "examples/mcp/node_modules/.bin/mcp-server-filesystem")
	g := r.runGateway(t, "--", "node", "--eval", spy, dir, server, r.files)
	g.dir = dir
	return g
}

func (r *rig) runGateway(t *testing.T, target ...string) *gateway {
	// A test's gateways share its declarations, though each server has a folder of its own in its command.
	arguments := []string{"mcp", "--service", service, "--server-name", "tools", "--listen", "127.0.0.1:0"}
	g := &gateway{Cmd: exec.Command(r.binary, append(arguments, target...)...)}
	g.Env, g.Stderr = append(os.Environ(), "ROOTFENCE_CLUSTER="+r.Path, "ROOTFENCE_KEY="+r.File.OperatorKey), os.Stderr
	g.Env = append(g.Env, "XDG_STATE_HOME="+r.files+".state")
	if r.log != nil {
		g.Stderr = r.log
	}
	output, err := g.StdoutPipe()
	must.Do(t, errors.Join(err, g.Start()))
	t.Cleanup(func() { _, _ = g.Process.Kill(), g.Wait() })
	_, err = fmt.Fscanf(output, "listening on %s\n", &g.url)
	must.Do(t, err)
	return g
}

func (g *gateway) read(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join(g.dir, name))
	must.Do(t, err)
	return string(text)
}

func (g *gateway) signalServer(t *testing.T, signal syscall.Signal) {
	pid, err := strconv.Atoi(strings.TrimSpace(g.read(t, "pid")))
	must.Do(t, err)
	must.Do(t, syscall.Kill(pid, signal))
}

// sent returns how many calls about the file were written to the file server.
func (g *gateway) sent(t *testing.T, file string) int {
	return strings.Count(g.read(t, "input"), "/"+file+`"`)
}

// call is a line for driver.mjs. Without Params it lists the tools.
type call struct {
	ID      int               `json:"id"`
	URL     string            `json:"url"`
	Version string            `json:"version,omitempty"`
	Headers map[string]string `json:"headers,omitempty"`
	Params  map[string]any    `json:"params,omitempty"`
}

type reply struct {
	ID      int
	Error   string
	IsError bool
	Content []struct{ Text string }
	Tools   []struct{ Name string }
	Meta    struct {
		Reason   reason.Reason `json:"rootfence/reason"`
		Key      string        `json:"rootfence/key"`
		Replayed bool          `json:"rootfence/replayed"`
	} `json:"_meta"`
}

// final reports whether an agent would stop trying.
func (a reply) final() bool {
	return a.Error == "" && !a.Meta.Reason.Temporary() && !a.Meta.Reason.Uncertain()
}

// agent is a process of driver.mjs.
type agent struct {
	mu      sync.Mutex
	input   *json.Encoder
	replies []chan reply
}

func startAgent(t *testing.T) *agent {
	node := exec.Command("node", "driver.mjs")
	node.Stderr = os.Stderr
	input, inputErr := node.StdinPipe()
	output, outputErr := node.StdoutPipe()
	must.Do(t, errors.Join(inputErr, outputErr, node.Start()))
	t.Cleanup(func() { _, _ = input.Close(), node.Wait() })
	a := &agent{input: json.NewEncoder(input)}
	go func() {
		for lines := json.NewDecoder(bufio.NewReader(output)); ; {
			var got reply
			if lines.Decode(&got) != nil {
				return
			}
			a.mu.Lock()
			a.replies[got.ID] <- got
			a.mu.Unlock()
		}
	}()
	return a
}

func (a *agent) start(c call) <-chan reply {
	a.mu.Lock()
	defer a.mu.Unlock()
	c.ID, a.replies = len(a.replies), append(a.replies, make(chan reply, 1))
	if err := a.input.Encode(c); err != nil {
		panic(fmt.Sprint("the driver has ended; run setup.sh: ", err))
	}
	return a.replies[c.ID]
}

// expect repeats a call, as an agent would, until it gets the reason, or "" for the tool's answer.
func (a *agent) expect(t *testing.T, c call, want reason.Reason) (got reply) {
	t.Helper()
	localtest.Eventually(t, func() error {
		got = <-a.start(c)
		if got.Error == "" && got.Meta.Reason == want && got.IsError == (want != "") {
			return nil
		}
		err := fmt.Errorf("got %+v, want %q", got, string(want))
		if got.final() || got.Error != "" {
			t.Fatal(err)
		}
		return err
	})
	return got
}

// pause returns once the gateway has stopped, so that it cannot read an answer that comes next.
func (g *gateway) pause(t testing.TB) {
	t.Helper()
	must.Do(t, g.Process.Signal(syscall.SIGSTOP))
	must.Do(t, local.AwaitStopped(g.Process.Pid))
}
