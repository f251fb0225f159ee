package pgtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

// Program is a process that uses a database and a cluster.
type Program struct {
	d       *Database
	command *exec.Cmd
	log     string
}

// Run builds a main package and starts it, with DATABASE_URL and ROOTFENCE_CLUSTER set.
// It is killed when the test ends.
func (d *Database) Run(cluster *local.Cluster, importPath string, arguments ...string) *Program {
	d.t.Helper()
	p := &Program{
		d:       d,
		command: exec.Command(localtest.Build(d.t, importPath), arguments...),
		log:     filepath.Join(d.t.TempDir(), "log"),
	}
	log, err := os.Create(p.log)
	d.must(err)
	defer log.Close()
	p.command.Env = append(os.Environ(), "DATABASE_URL="+d.URL+"&pool_max_conns=8", "ROOTFENCE_CLUSTER="+cluster.Path)
	p.command.Stdout, p.command.Stderr = log, log
	d.must(p.command.Start())
	d.t.Cleanup(func() {
		p.Kill()
		if d.t.Failed() {
			d.t.Logf("the log of process %d ends with:\n%s", p.command.Process.Pid, local.Tail(p.log))
		}
	})
	return p
}

// Printed waits until the program's output matches the pattern, and returns the match.
func (p *Program) Printed(pattern string) (match string) {
	p.d.t.Helper()
	wanted := regexp.MustCompile(pattern)
	localtest.Eventually(p.d.t, func() error {
		output, err := os.ReadFile(p.log)
		match = wanted.FindString(string(output))
		if err == nil && match == "" {
			return fmt.Errorf("the program has not printed %q", pattern)
		}
		return err
	})
	return match
}

// Pause stops the process, and returns once it has stopped.
func (p *Program) Pause() {
	p.d.t.Helper()
	p.d.must(p.command.Process.Signal(syscall.SIGSTOP))
	var status syscall.WaitStatus
	_, err := syscall.Wait4(p.command.Process.Pid, &status, syscall.WUNTRACED, nil)
	p.d.must(err)
}

// Resume wakes the process.
func (p *Program) Resume() {
	p.d.t.Helper()
	p.d.must(p.command.Process.Signal(syscall.SIGCONT))
}

// Kill ends the process with no clean shutdown, and returns once it is gone.
func (p *Program) Kill() {
	// Both fail only to say that it is gone.
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
}
