package local

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/rootfence/rootfence/internal/base/priority"
)

// reaper leads the process group of a cluster, and kills it when this process
// dies, however it dies. Unlike a parent-death signal it works on macOS too, and
// unlike a child that watches its parent it works on a child that is paused.
type reaper struct {
	command *exec.Cmd
	// lifeline is the reaper's input, which nothing writes to.
	lifeline io.Closer
}

func startReaper() (*reaper, error) {
	// The kernel sends SIGHUP to an orphaned group that has a paused member.
	command := exec.Command("/bin/sh", "-c", "trap '' HUP; read line; kill -s KILL 0")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	return &reaper{command: command, lifeline: lifeline}, command.Start()
}

// Close kills whatever is left of the group.
func (r *reaper) Close() error {
	err := r.lifeline.Close()
	_ = r.command.Wait() // It ends by its own signal.
	return err
}

// process is one run of a node or an upstream.
type process struct {
	name    string
	logPath string
	command *exec.Cmd
	// exited is closed once the process is gone.
	exited chan struct{}
	// doomed says that it was told to end.
	doomed, paused atomic.Bool
}

func (c *Cluster) spawn(name string, argv []string) (*process, error) {
	p := &process{
		name: name, logPath: c.LogPath(name), command: exec.Command(argv[0], argv[1:]...), exited: make(chan struct{}),
	}
	if err := os.MkdirAll(filepath.Dir(p.logPath), 0o700); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p.command.Stdout, p.command.Stderr = log, log
	p.command.Env = append(os.Environ(), c.spec.Env...)
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: c.reaper.command.Process.Pid}
	if c.spec.Cores == nil || strings.HasSuffix(name, upstreamName("")) {
		err = p.command.Start()
	} else {
		err = priority.StartOn(c.spec.Cores, p.command.Start)
	}
	if err != nil {
		return nil, fmt.Errorf("starting %s: %w", name, err)
	}
	go func() {
		_ = p.command.Wait() // ProcessState has the outcome.
		if !p.doomed.Load() {
			c.spec.Log.Warn("a process has ended, and is not restarted", "name", name, "status",
				p.command.ProcessState.String(), "log", p.logPath)
		}
		close(p.exited)
	}()
	return p, nil
}

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) signal(signal syscall.Signal) error {
	if err := p.command.Process.Signal(signal); err != nil {
		return fmt.Errorf("signalling %s: %w", p.name, err)
	}
	return nil
}

// end sends a signal that is meant to end the process, and wakes it so that it can. It may be gone already.
func (p *process) end(signal syscall.Signal) error {
	if p.running() {
		p.doomed.Store(true)
	}
	if err := errors.Join(p.signal(signal), p.signal(syscall.SIGCONT)); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// crash returns an error if the process has ended without being told to.
func (p *process) crash() error {
	if p.running() || p.doomed.Load() {
		return nil
	}
	return fmt.Errorf("%s has ended (%s); %s ends with:\n%s",
		p.name, p.command.ProcessState, p.logPath, Tail(p.logPath))
}

// Tail returns the end of a log file, or why it cannot.
func Tail(path string) string {
	const size = 4 << 10
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-size, io.SeekEnd) // A shorter file is read from its start.
	text, err := io.ReadAll(io.LimitReader(file, size))
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(text))
}
