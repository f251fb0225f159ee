// Package supervisor runs a command so that nothing which it starts outlives it.
//
// The command's parent is a second copy of this program, which does nothing else. It adopts and reaps the command's
// orphans, kills them all when the command ends, and ends the command when the program that asked for it has gone.
// Outside Linux it reaches only those that stay in the command's process group.
package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

const (
	// name is the first argument of a copy that supervises.
	name = "rootfence-supervisor"

	inheritedDescriptor, lifelineDescriptor = 3, 4

	// Grace is how long a command has to end by itself, and again after SIGTERM.
	Grace = 5 * time.Second
	// shortGrace is how long a command that is hurried has after SIGTERM.
	shortGrace = 250 * time.Millisecond
	// busyGrace is how long a command has to finish its calls when the program that made them has died.
	busyGrace = 5 * time.Minute
	// killInterval is the pause between searches for processes, which may fork while they are being killed.
	killInterval = 10 * time.Millisecond
)

// What the lifeline carries. It also closes when the program that holds it dies.
const (
	isIdle byte = iota
	isBusy
	stop
	hurry
)

// An init function is the only way in that works for every program that embeds the gateway.
func init() {
	if len(os.Args) > 3 && os.Args[0] == name {
		syscall.Exit(supervise(os.Args[1], os.Args[2], os.Args[3:]))
	}
}

// Command describes what to run. Its standard error is copied to this program's, as far as that is read.
type Command struct {
	Arguments, Environment []string
	Input, Output          *os.File
	// Inherit becomes its descriptor 3. It may be nil.
	Inherit *os.File
	// Notes is a directory, or "". On Linux the supervisor keeps a file there until it has no descendant left.
	// Its own end proves less, since it may be killed before it has killed anything.
	Notes string
}

// Process is a running command.
type Process struct {
	lifeline *os.File
	gone     chan struct{}
	// killedAll is set before gone is closed.
	killedAll bool

	// lifelineInfo lets NoteServer find the supervisor. own has the server and its wrappers, parents first.
	lifelineInfo os.FileInfo
	supervisor   string
	own          []string
	// outside means that the server is known to be none of the supervisor's descendants.
	outside bool

	mu    sync.Mutex
	calls int
}

// Start runs the command.
func Start(c Command) (*Process, error) {
	path, err := exec.LookPath(c.Arguments[0])
	if err != nil {
		return nil, err
	}
	self, err := ownProgram()
	if err != nil {
		return nil, err
	}
	theirs, lifeline, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	parent := &exec.Cmd{
		Path: self, Args: append([]string{name, c.Notes, path}, c.Arguments...), Env: c.Environment,
		Stdin: c.Input, Stdout: c.Output, Stderr: os.Stderr, ExtraFiles: []*os.File{c.Inherit, theirs},
		// Ctrl-C goes to a whole group, and must not end the command before its calls have.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if c.Inherit == nil {
		// The copy's runtime would otherwise take the free descriptor for a file of its own.
		parent.ExtraFiles[0] = os.Stderr
	}
	if err := parent.Start(); err != nil {
		lifeline.Close()
		return nil, err
	}
	p := &Process{lifeline: lifeline, gone: make(chan struct{})}
	p.lifelineInfo, _ = lifeline.Stat()
	go func() {
		defer close(p.gone)
		defer lifeline.Close()
		if p.killedAll = parent.Wait() == nil; parent.ProcessState.ExitCode() < 0 {
			// The supervisor itself was killed.
			_ = syscall.Kill(-parent.Process.Pid, syscall.SIGKILL)
		}
	}()
	return p, nil
}

// Gone is closed once the command has ended, with all that it started.
func (p *Process) Gone() <-chan struct{} { return p.gone }

// KilledAll waits until the command is Gone, and reports whether it is certain that nothing of it is left.
func (p *Process) KilledAll() bool {
	<-p.gone
	return p.killedAll
}

// Stop gives the command time to end by itself, and then uses signals. It returns when the command is Gone.
func (p *Process) Stop() {
	p.tell(stop)
	<-p.gone
}

// Hurry begins to end the command with signals at once.
func (p *Process) Hurry() { p.tell(hurry) }

// Busy marks a call, until done. If this program dies meanwhile, the command gets time to finish it.
func (p *Process) Busy() (done func()) {
	p.count(1)
	return func() { p.count(-1) }
}

func (p *Process) count(calls int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calls += calls; p.calls == 0 {
		p.tell(isIdle)
	} else if p.calls == calls {
		p.tell(isBusy)
	}
}

func (p *Process) tell(word byte) { _, _ = p.lifeline.Write([]byte{word}) }

// supervise is the whole life of the copy, and returns its exit status, which is 0 if nothing is left running.
func supervise(notes, path string, arguments []string) int {
	// It must outlive the command. A signal that is ignored, and not caught, would stay ignored in the command.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGPIPE)
	syscall.CloseOnExec(lifelineDescriptor)
	adoptOrphans()
	log, err := newCommandLog()
	if err != nil {
		fmt.Fprintf(os.Stderr, "could not make a pipe for the log of %s: %v\n", path, err)
		return 0
	}
	defer log.finish()
	removeNote, err := leaveNote(notes)
	if err != nil {
		fmt.Fprintf(log, "could not note the start of %s: %v\n", path, err)
		return 0
	}
	command, err := syscall.ForkExec(path, arguments, &syscall.ProcAttr{
		Env: os.Environ(), Files: []uintptr{0, 1, log.theirs.Fd(), inheritedDescriptor},
	})
	if err != nil {
		fmt.Fprintf(log, "could not start %s: %v\n", path, err)
		removeNote()
		return 0
	}
	os.Stdin.Close()
	os.Stdout.Close()
	ended, childless, overdue := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go reap(command, ended, childless)
	go func() {
		awaitLifeline()
		close(overdue)
	}()
	select {
	case <-ended:
	case <-overdue:
	}
	for deadline := time.Now().Add(Grace); time.Now().Before(deadline); {
		signalOthers(syscall.SIGKILL)
		select {
		case <-childless:
			removeNote()
			return 0
		case <-time.After(killInterval):
		}
	}
	fmt.Fprintf(log, "%s has started processes that cannot be killed; end them yourself\n", path)
	return 1
}

// awaitLifeline returns when the command has been asked to end, and has had its time.
func awaitLifeline() {
	lifeline, word := os.NewFile(lifelineDescriptor, "lifeline"), []byte{isIdle}
	for err := error(nil); err == nil && (word[0] == isIdle || word[0] == isBusy); {
		_, err = lifeline.Read(word)
	}
	beforeTerm, beforeKill := time.Duration(0), shortGrace
	switch word[0] {
	case isBusy:
		beforeTerm, beforeKill = busyGrace, Grace
	case stop:
		beforeTerm, beforeKill = Grace, Grace
	}
	time.Sleep(beforeTerm)
	signalOthers(syscall.SIGTERM)
	time.Sleep(beforeKill)
}

func reap(command int, ended, childless chan<- struct{}) {
	for {
		switch child, err := syscall.Wait4(-1, nil, 0, nil); {
		case child == command:
			close(ended)
		case err == syscall.ECHILD: //nolint:errorlint // A system call's error is not wrapped.
			close(childless)
			return
		}
	}
}

// signalGroup reaches this process too, so SIGKILL is its last act.
func signalGroup(s syscall.Signal) { _ = syscall.Kill(-os.Getpid(), s) }
