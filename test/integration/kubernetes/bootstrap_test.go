//go:build integration && linux

package kubernetes

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/integration/kubernetes/apiserver"
	"github.com/rootfence/rootfence/test/must"
)

// TestANodeBootstrapsOnlyOnce runs the chart's commands by themselves, in orders that TestTheChart cannot arrange.
func TestANodeBootstrapsOnlyOnce(t *testing.T) {
	if !isolate(t) { // The keeper calls the addresses in the description.
		return
	}
	program := filepath.Join(unpackImage(t, os.Getenv(imageVariable)).dir, "usr/bin/rootfence")
	s, dir := apiserver.Start(t), t.TempDir()
	account, data := newAccount(t, s), filepath.Join(dir, "data")
	write := func(name, content string) string {
		must.Do(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
		return filepath.Join(dir, name)
	}
	start := func(args ...string) *process {
		args = append(args, "--apiserver="+s.URL, "--account="+account, "--release=fence")
		return startProcess(t, program, dir, args)
	}
	description := write("description.json", fmt.Sprintf(`{"version": 1, "dataDir": %q, "edges": 0,
		"machines": [{"host": "127.0.0.1", "zone": "a"}, {"host": "127.0.0.2", "zone": "b"},
			{"host": "127.0.0.3", "zone": "c"}],
		"services": [{"name": "payments", "handler": "payments"}]}`, data))
	keep := func(dir string) *process { return start("keep", "--description="+description, "--dir="+dir) }
	bootstrap := func(node string) *process { return start("bootstrap", "--config=first/nodes/"+node+"/node.json") }
	staysEmpty := func(when string) {
		t.Helper()
		must.Do(t, os.RemoveAll(data))
		node := bootstrap("sink-0")
		node.awaitEndOr(t, "bootstrapped")
		if _, err := os.Stat(data); err == nil {
			t.Fatalf("a node started afresh under the old keys %s", when)
		}
		node.succeeds(t)
	}

	keeper := keep("first")
	keeper.says(t, "saved the directory")
	keeper.kill()
	backup := write("backup.json", s.Kubectl(t, "get", "secret/fence-bootstrap", "-o=json"))

	var early []*process
	for _, name := range []string{"authority-0", "authority-1", "authority-2", "sink-0", "sink-1"} {
		node := bootstrap(name)
		node.says(t, "waiting for the other nodes")
		early = append(early, node)
	}
	for _, node := range append(early, bootstrap("sink-2")) {
		node.says(t, "bootstrapped")
		node.succeeds(t)
	}
	staysEmpty("after it lost its volume")

	keeper = keep("second")
	keeper.says(t, "saved the directory")
	keeper.kill()
	staysEmpty("after the keeper was replaced")

	s.Kubectl(t, "delete", "secret/fence-bootstrap")
	staysEmpty("after the tickets' Secret was lost")
	s.Kubectl(t, "create", "-f", backup)
	staysEmpty("with a ticket from a backup")

	s.Kubectl(t, "delete", "secret/fence-directory")
	keep("third").says(t, "restore it from your backup")
}

// process is a run of `rootfence kubernetes`.
type process struct {
	*exec.Cmd
	log   string
	ended chan struct{}
}

func startProcess(t *testing.T, program, dir string, args []string) *process {
	log := must.Get(os.CreateTemp(dir, "log"))
	defer log.Close()
	command := exec.Command(program, append([]string{"kubernetes"}, args...)...)
	command.Dir, command.Env, command.Stdout, command.Stderr = dir, []string{"HOME=" + dir}, log, log
	must.Do(t, command.Start())
	p := &process{command, log.Name(), make(chan struct{})}
	go func() {
		_ = p.Wait() // ProcessState has the result.
		close(p.ended)
	}()
	t.Cleanup(p.kill)
	return p
}

func (p *process) kill() {
	_ = p.Process.Kill() // It may have ended.
	<-p.ended
}

func (p *process) output() string { return string(must.Get(os.ReadFile(p.log))) }

// awaitEndOr waits only for the end if text is empty.
func (p *process) awaitEndOr(t *testing.T, text string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		select {
		case <-p.ended:
		default:
			if text == "" || !strings.Contains(p.output(), text) {
				return fmt.Errorf("%v still runs:\n%s", p.Args, p.output())
			}
		}
		return nil
	})
}

func (p *process) says(t *testing.T, text string) {
	t.Helper()
	if p.awaitEndOr(t, text); !strings.Contains(p.output(), text) {
		t.Fatalf("%v ended, and did not say %q:\n%s", p.Args, text, p.output())
	}
}

func (p *process) succeeds(t *testing.T) {
	t.Helper()
	if p.awaitEndOr(t, ""); !p.ProcessState.Success() {
		t.Fatalf("%v failed:\n%s", p.Args, p.output())
	}
}
