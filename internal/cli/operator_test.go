package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

// shift is an operator's shell: the real program, a real cluster and a directory of their own.
type shift struct {
	*testing.T
	cluster     *local.Cluster
	api         *client.Client
	binary, dir string
}

// onShift runs the scenes one after another on one cluster. "crm" is external, with no resolver.
func onShift(t *testing.T, spec local.Spec, scenes ...func(*shift)) {
	spec.Isolate = !spec.Colocate // Scenes stop one service, and name its one partition.
	spec.Binary = localtest.Binary(t)
	spec.Services = append(spec.Services, local.StandIn("payments"), local.StandIn("crm"))
	cluster := localtest.Start(t, spec)
	api := localtest.Connect(t, cluster.File)
	for _, scene := range scenes {
		name := runtime.FuncForPC(reflect.ValueOf(scene).Pointer()).Name()
		t.Run(name[strings.LastIndexByte(name, '.')+1:], func(t *testing.T) {
			scene(&shift{T: t, cluster: cluster, api: api, binary: spec.Binary, dir: t.TempDir()})
		})
	}
}

// transcript is output that can be read while it is written.
type transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (t *transcript) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(p)
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

// job is a command that has been started.
type job struct {
	*exec.Cmd
	s              *shift
	stdout, stderr transcript
}

func (s *shift) start(stdin io.Reader, args ...string) *job {
	s.Helper()
	j := &job{Cmd: exec.CommandContext(s.Context(), s.binary, args...), s: s}
	j.Dir, j.Stdin, j.Stdout, j.Stderr = s.dir, stdin, &j.stdout, &j.stderr
	j.Env = []string{"ROOTFENCE_CLUSTER=" + s.cluster.Path, "HOME=" + s.dir}
	if err := j.Start(); err != nil {
		s.Fatal(err)
	}
	return j
}

func (j *job) lacks(patterns ...string) error {
	for _, pattern := range patterns {
		if output := j.stdout.String() + j.stderr.String(); !regexp.MustCompile(pattern).MatchString(output) {
			return fmt.Errorf("%q did not print %q:\n%s", j.Args[1:], pattern, output)
		}
	}
	return nil
}

// await waits until the job has printed something that matches.
func (j *job) await(pattern string) *job {
	j.s.Helper()
	localtest.Eventually(j.s, func() error { return j.lacks(pattern) })
	return j
}

// ends checks the exit status and what was printed, and returns the standard output.
func (j *job) ends(status int, patterns ...string) string {
	j.s.Helper()
	_ = j.Wait()
	if got := j.ProcessState.ExitCode(); got != status {
		j.s.Fatalf("%q exited %d, want %d:\n%s%s", j.Args[1:], got, status, &j.stdout, &j.stderr)
	}
	if err := j.lacks(patterns...); err != nil {
		j.s.Fatal(err)
	}
	return strings.TrimSuffix(j.stdout.String(), "\n")
}

func (s *shift) run(args ...string) *job {
	s.Helper()
	return s.start(nil, args...)
}

func (s *shift) write(name, content string) {
	s.Helper()
	s.must(os.WriteFile(filepath.Join(s.dir, name), []byte(content), 0o600))
}

func (s *shift) read(name string) string {
	s.Helper()
	content, err := os.ReadFile(filepath.Join(s.dir, name))
	s.must(err)
	return string(content)
}

func (s *shift) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *shift) decode(text string, into any) {
	s.Helper()
	s.must(json.Unmarshal([]byte(text), into))
}

// files checks how many files match, and returns their paths.
func (s *shift) files(pattern string, want int) []string {
	s.Helper()
	paths, err := filepath.Glob(filepath.Join(s.dir, pattern))
	if err != nil || len(paths) != want {
		s.Fatalf("%s matches %q (%v), want %d files", pattern, paths, err, want)
	}
	return paths
}

// roots creates each root with one carrier at payments.
func (s *shift) roots(ids ...string) {
	s.Helper()
	for _, id := range ids {
		localtest.Carrier(s, s.api, id, "payments")
	}
}

// permit creates a root, and returns a permit that is open under it.
func (s *shift) permit(root string) string {
	s.Helper()
	return s.run(
		"permit", "admit", "crm", "key", "--holder", "h", "--token", localtest.Carrier(s, s.api, root, "crm")).ends(0)
}

// are checks, through the API, the state of each root's newest epoch.
func (s *shift) are(state string, ids ...string) {
	s.Helper()
	for _, id := range ids {
		if got, err := s.api.GetRevocation(s.Context(), &apiv1.RootEpoch{Root: id}); got.GetState() != state {
			s.Fatalf("%q is %v (%v), want %s", id, got, err, state)
		}
	}
}

func (s *shift) verify(path string, more ...string) *job {
	s.Helper()
	return s.run(append([]string{"verify", path, "--trust", s.cluster.File.TrustFile}, more...)...)
}
