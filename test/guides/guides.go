// Package guides runs the commands of a guide as its reader would, so that a guide cannot go stale.
//
// Every ```sh block runs, in order, in one bash with -euo pipefail, in a scratch
// copy of the checkout, with the built rootfence on PATH. A ```text block says what
// the ```sh block before it prints: each of its lines must be found in a line of
// that output, in order, and "…" stands for anything. Other blocks are ignored.
// No process of the shell's group outlives the test.
package guides

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

const (
	// timeout bounds a guide, which may build programs on a small, busy machine.
	timeout = 10 * time.Minute
	// stopTimeout is how long what a guide left running gets to end by itself.
	stopTimeout = 15 * time.Second
)

// notCopied names what tools put in a checkout.
var notCopied = []string{".git", "bin", "dist", "node_modules", ".venv", "__pycache__", ".mypy_cache", ".ruff_cache"}

// step is one ```sh block.
type step struct {
	line     int
	commands string
	prints   []string
}

// Run runs the guide at a path such as "docs/guides/http.md". env adds NAME=VALUE pairs to its environment.
func Run(t *testing.T, guide string, env ...string) {
	t.Helper()
	root := Root(t)
	text, err := os.ReadFile(filepath.Join(root, guide))
	if err != nil {
		t.Fatal(err)
	}
	checkout := t.TempDir()
	if err := copyCheckout(root, checkout); err != nil {
		t.Fatal(err)
	}
	path := "PATH=" + filepath.Dir(localtest.Binary(t)) + string(os.PathListSeparator) + os.Getenv("PATH")
	if err := run(t.Context(), parse(string(text)), checkout, t.TempDir(), append([]string{path}, env...)); err != nil {
		t.Fatalf("%s: %v", guide, err)
	}
}

// Root returns the checkout's top directory.
func Root(t testing.TB) string {
	t.Helper()
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Dir(strings.TrimSpace(string(module)))
}

func copyCheckout(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(notCopied, entry.Name()):
			return fs.SkipDir
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(to, path), 0o700)
		case !entry.Type().IsRegular():
			return nil
		}
		content, readErr := os.ReadFile(filepath.Join(from, path))
		info, statErr := entry.Info()
		if err := errors.Join(readErr, statErr); err != nil {
			return err
		}
		// A process that a parallel test forked now would hold a script open for writing, and it could not be run.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		return os.WriteFile(filepath.Join(to, path), content, info.Mode())
	})
}

var fenced = regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$")

func parse(markdown string) []step {
	var steps []step
	for _, at := range fenced.FindAllStringSubmatchIndex(markdown, -1) {
		switch language, body := markdown[at[2]:at[3]], markdown[at[4]:at[5]]; {
		case language == "sh":
			steps = append(steps, step{line: 1 + strings.Count(markdown[:at[0]], "\n"), commands: body})
		case language == "text" && len(steps) > 0:
			last := &steps[len(steps)-1]
			last.prints = slices.AppendSeq(last.prints, strings.Lines(body))
		}
	}
	return steps
}

// run gives each step a file in logs, since a pipe would be held open by what a step starts in the background.
func run(ctx context.Context, steps []step, dir, logs string, env []string) error {
	if len(steps) == 0 {
		return errors.New("it has no ```sh block")
	}
	script := "set -euo pipefail\n"
	for i, s := range steps {
		script += fmt.Sprintf("exec >>\"$GUIDE_LOGS/%d\" 2>&1\n%s", i, s.commands)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", script)
	shell.Dir, shell.Env = dir, slices.Concat(os.Environ(), env, []string{
		"GUIDE_LOGS=" + logs, "XDG_STATE_HOME=" + logs + ".state",
	})
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := shell.Start(); err != nil {
		return err
	}
	problem := shell.Wait()
	endGroup(shell.Process.Pid)

	var transcript strings.Builder
	for i, s := range steps {
		output, err := os.ReadFile(filepath.Join(logs, fmt.Sprint(i)))
		if err != nil {
			problem = errors.Join(problem, fmt.Errorf("the block at line %d did not run", s.line))
			break
		}
		fmt.Fprintf(&transcript, "--- the block at line %d printed:\n%s\n", s.line, output)
		problem = errors.Join(problem, s.check(string(output)))
	}
	if problem != nil {
		return fmt.Errorf("%w\n%s", problem, &transcript)
	}
	return nil
}

func endGroup(group int) {
	deadline := time.Now().Add(stopTimeout)
	for err := syscall.Kill(-group, syscall.SIGTERM); err == nil; err = syscall.Kill(-group, 0) {
		if time.Now().After(deadline) {
			_ = syscall.Kill(-group, syscall.SIGKILL)
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (s step) check(output string) error {
	for _, line := range s.prints {
		line = strings.TrimSpace(line)
		at := regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*?")).FindStringIndex(output)
		if at == nil {
			return fmt.Errorf("the block at line %d did not print %q", s.line, line)
		}
		output = output[at[1]:]
	}
	return nil
}
