//go:build integration

package mcp

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/must"
)

func TestTheGuide(t *testing.T) { guides.Run(t, "docs/guides/mcp.md") }

func TestTheScriptsAreWellTyped(t *testing.T) {
	if output, err := exec.Command("node_modules/.bin/tsc").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestTheOfficialClientInBothVersions(t *testing.T) {
	r := newRig(t)
	g := r.startGateway(t)
	for _, version := range []string{"", "2026-07-28"} {
		root := r.root(t)
		listed := r.expect(t, call{URL: g.url, Version: version}, "")
		if !strings.Contains(fmt.Sprint(listed.Tools), "write_file") {
			t.Errorf("the tools are %v", listed.Tools)
		}
		inMeta, inHeaders := r.write(g, root, "k"), r.write(g, root, "k")
		keyless, bare := r.write(g, root, "none"), r.write(g, root, "bare")
		inHeaders.Headers = map[string]string{"Rootfence-Token": root.Token, "Idempotency-Key": `"k"`}
		keyless.Headers = map[string]string{"Rootfence-Token": root.Token}
		for _, c := range []*call{&inHeaders, &keyless, &bare} {
			delete(c.Params, "_meta")
			c.Version = version
		}
		inMeta.Version = version

		first := r.expect(t, inMeta, "")
		r.expect(t, bare, reason.Unauthenticated)
		if once, twice := r.expect(t, keyless, ""), r.expect(t, keyless, ""); once.Meta.Key == twice.Meta.Key {
			t.Error("two calls with no key were one effect")
		}
		root.Revoke()
		r.expect(t, keyless, reason.Revoked)
		if again := r.expect(t, inHeaders, ""); !again.Meta.Replayed || again.Content[0] != first.Content[0] {
			t.Errorf("the replay is %+v, and the first answer was %+v", again, first)
		}
		got := [3]int{g.sent(t, root.Name+".k"), g.sent(t, root.Name+".none"), g.sent(t, root.Name+".bare")}
		if got != [3]int{1, 2, 0} {
			t.Errorf("the server got %v calls", got)
		}
		root.CheckCertified(3)
	}
	if strings.Contains(g.read(t, "input"), "rft1_") || strings.Contains(g.read(t, "env"), r.File.OperatorKey) {
		t.Error("the tool server was given a token or the gateway's key")
	}
}

func TestFaultsInMidEffect(t *testing.T) {
	r := newRig(t)
	other := r.startGateway(t)
	// begin returns once a revoke waits for a call that lies unread before a stopped file server.
	begin := func(t *testing.T) (*gateway, *guardtest.Root, <-chan reply) {
		g, root := r.startGateway(t), r.root(t)
		r.expect(t, r.write(g, root, "first"), "")
		g.signalServer(t, syscall.SIGSTOP)
		answer := r.start(r.write(g, root, "held"))
		localtest.Eventually(t, func() error {
			if len(answer) > 0 {
				// It was refused for now.
				answer = r.start(r.write(g, root, "held"))
			}
			if g.sent(t, root.Name+".held") == 0 {
				return errors.New("the call has not been sent")
			}
			return nil
		})
		root.RevokeAndBeHeldUp()
		return g, root, answer
	}
	awaitEffect := func(t *testing.T, root *guardtest.Root) {
		localtest.Eventually(t, func() error {
			_, err := os.Stat(filepath.Join(r.files, root.Name+".held"))
			return err
		})
	}
	checkSettled := func(t *testing.T, root *guardtest.Root) {
		root.Revoke()
		root.CheckCertified(2)
		if !r.expect(t, r.write(other, root, "held"), "").Meta.Replayed || other.sent(t, root.Name+".held") != 0 {
			t.Error("the call was not replayed")
		}
	}
	t.Run("the gateway is paused", func(t *testing.T) {
		g, root, _ := begin(t)
		g.pause(t)
		g.signalServer(t, syscall.SIGCONT)
		awaitEffect(t, root)
		root.RevokeAndBeHeldUp()
		must.Do(t, g.Process.Signal(syscall.SIGCONT))
		checkSettled(t, root)
	})
	t.Run("the gateway is told to stop", func(t *testing.T) {
		g, root, answer := begin(t)
		must.Do(t, g.Process.Signal(syscall.SIGTERM))
		root.RevokeAndBeHeldUp()
		g.signalServer(t, syscall.SIGCONT)
		must.Do(t, g.Wait())
		if got := <-answer; !got.final() || got.IsError {
			t.Errorf("the caller got %+v", got)
		}
		checkSettled(t, root)
	})
	t.Run("the gateway is killed", func(t *testing.T) {
		g, root, _ := begin(t)
		// With the gateway gone, the kernel would hang up on a server that is still stopped.
		g.pause(t)
		g.signalServer(t, syscall.SIGCONT)
		must.Do(t, g.Process.Kill())
		awaitEffect(t, root)
		r.expect(t, r.write(other, root, "held"), reason.InProgress)
		root.Force()
	})
	t.Run("the tool server is killed", func(t *testing.T) {
		g, root, answer := begin(t)
		g.signalServer(t, syscall.SIGKILL)
		if got := <-answer; got.Meta.Reason != reason.OutcomeUnknown {
			t.Errorf("the caller got %+v", got)
		}
		r.expect(t, r.write(g, r.root(t), "next"), "")
		root.Force()
		if g.sent(t, root.Name+".held") != 1 {
			t.Error("the call was sent again to the new server")
		}
	})
}

func TestRevokesRaceTrafficWhileSinksFail(t *testing.T) {
	const agentsPerRoot, filesPerRoot = 16, 100
	r := newRig(t)
	gateways := []*gateway{r.startGateway(t), r.startGateway(t)}
	var agents sync.WaitGroup
	var answers sync.Map
	t.Cleanup(agents.Wait)
	work := func(root *guardtest.Root, next *atomic.Int64) {
		for key, try := fmt.Sprint(next.Add(1)), 0; t.Context().Err() == nil; try++ {
			got := <-r.start(r.write(gateways[try%len(gateways)], root, key))
			if !got.final() {
				time.Sleep(10 * time.Millisecond)
				continue
			}
			answers.Store(root.Name+"."+key, got)
			if got.IsError {
				return
			}
			key = fmt.Sprint(next.Add(1))
		}
	}
	writtenAtAck := map[*guardtest.Root]int{}
	for _, node := range []string{"sink-0", "sink-1", "sink-2"} {
		for _, fault := range [][2]func(string) error{{r.Pause, r.Resume}, {r.Kill, r.Restart}} {
			root, next := r.root(t), new(atomic.Int64)
			for range agentsPerRoot {
				agents.Go(func() { work(root, next) })
			}
			localtest.Eventually(t, func() error {
				if n := r.written(t, root); n < filesPerRoot {
					return fmt.Errorf("only %d files were written", n)
				}
				return nil
			})
			must.Do(t, fault[0](node))
			root.Revoke()
			writtenAtAck[root] = r.written(t, root)
			must.Do(t, errors.Join(fault[1](node), r.WaitReady(t.Context())))
		}
	}
	agents.Wait()
	for root, n := range writtenAtAck {
		root.CheckCertified(n)
		if r.written(t, root) != n {
			t.Errorf("%s wrote %d files after its revoke was acknowledged", root.Name, r.written(t, root)-n)
		}
	}
	for file, answer := range answers.Range {
		got, sent := answer.(reply), gateways[0].sent(t, file.(string))+gateways[1].sent(t, file.(string))
		done, revoked := !got.IsError && sent == 1, got.Meta.Reason == reason.Revoked && sent == 0
		if !done && !revoked {
			t.Errorf("%s was sent %d times, and answered with %+v", file, sent, got)
		}
	}
}

// TestNoMessageIsDroppedInSilence sends what the official server would not answer, which would hold the revoke.
func TestNoMessageIsDroppedInSilence(t *testing.T) {
	r := newRig(t)
	g, root := r.startGateway(t), r.root(t)
	r.expect(t, r.write(g, root, "first"), "")
	for _, rest := range []string{
		`"io.modelcontextprotocol/related-task":7}}`,
		`"io.modelcontextprotocol/related-task":{"taskId":"another"}}}`,
		`"progressToken":{}}}`,
		`"a":1}},"more":1`,
		`"a":1},"task":7}`,
		`"a":` + strings.Repeat("[", 5000) + strings.Repeat("]", 5000) + `}}`,
	} {
		body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"tools/call",`+
			`"params":{"name":"list_allowed_directories","arguments":{},"_meta":{"rootfence/token":%q,%s}`,
			root.Token, rest)
		response, err := http.Post(g.url, "application/json", strings.NewReader(body))
		must.Do(t, err)
		must.Do(t, response.Body.Close())
	}
	root.Revoke()
	root.CheckCertified(4)
}
