package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// stacksTime is how long a hung job gets to print its stacks.
const stacksTime = 15 * time.Second

// result is how a job ended. It has passed if err is nil.
type result struct {
	job  *job
	err  error
	took timing
	log  string
}

// execute runs a job once, and leaves none of its processes behind.
func execute(ctx context.Context, j *job, logs string) result {
	r := result{job: j, log: filepath.Join(logs, strings.NewReplacer("/", "_", ":", "_").Replace(j.name)+".log")}
	log, err := os.OpenFile(r.log, os.O_CREATE|os.O_WRONLY|os.O_TRUNC|os.O_APPEND, 0o666)
	if err != nil {
		r.err = err
		return r
	}
	defer log.Close()
	argv := j.argv
	if _, err := exec.LookPath("chrt"); err == nil && j.class == clockless {
		argv = slices.Concat([]string{"chrt", "--idle", "0"}, argv)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, j.limit, fmt.Errorf("it had not ended after %v", j.limit))
	defer cancel()
	// A job's processes make groups and sessions of their own, but they inherit this mark.
	mark := "CI_JOB_" + rand.Text() + "=1"
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Dir, command.Stdout, command.Stderr = j.dir, log, log
	command.Env = slices.Concat(command.Environ(), j.env, []string{mark})
	// Linux can share the cores out by session, and then a job with many threads does not delay one with few.
	// That would undo `nice`, which counts only within a session.
	ownSession := j.class == clocked && !isNiced()
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: ownSession, Setpgid: !ownSession}
	command.WaitDelay = time.Second // After Cancel has returned, the first process is killed.
	command.Cancel = func() error {
		printStacks(log, command.Process.Pid, mark)
		return nil
	}
	began := time.Now()
	r.err = command.Run()
	if r.err != nil && ctx.Err() != nil {
		r.err = context.Cause(ctx)
	}
	if state := command.ProcessState; state != nil {
		r.took = newTiming(time.Since(began), state.UserTime()+state.SystemTime())
	}
	for _, pid := range marked(mark) {
		_ = syscall.Kill(pid, syscall.SIGKILL) // It may have just ended.
	}
	return r
}

func isNiced() bool {
	const usual = 20 // Linux returns 20 less the nice value.
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	return err == nil && priority < usual
}

// printStacks ends a job's processes with the signal at which Go prints its stacks, each to its own output.
// The first process goes first, so that its stacks show where it hung, and not what it does when the others end.
func printStacks(log *os.File, first int, mark string) {
	pids := marked(mark)
	fmt.Fprintln(log, "\nThe job is being ended. Its processes were:")
	for _, pid := range pids {
		argv, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/cmdline"))
		fmt.Fprintf(log, "%d %.200s\n", pid, bytes.ReplaceAll(argv, []byte{0}, []byte{' '}))
	}
	_ = syscall.Kill(first, syscall.SIGABRT)
	time.Sleep(time.Second)
	for _, pid := range pids {
		if pid != first {
			_ = syscall.Kill(pid, syscall.SIGABRT)
		}
	}
	for deadline := time.Now().Add(stacksTime); len(marked(mark)) > 0 && time.Now().Before(deadline); {
		time.Sleep(tick)
	}
}

// marked returns the processes whose environment has the mark.
func marked(mark string) (pids []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if env, _ := os.ReadFile("/proc/" + entry.Name() + "/environ"); bytes.Contains(env, []byte(mark)) {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}
