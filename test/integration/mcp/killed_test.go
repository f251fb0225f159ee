//go:build integration

package mcp

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

// slowServer has the tool "task", which starts one, and the tool "hang", which never answers.
type slowServer struct {
	finished atomic.Bool
	hanging  chan struct{}
}

func (s *slowServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request struct {
		ID     json.RawMessage
		Method string
		Params struct{ Name string }
	}
	_ = json.NewDecoder(r.Body).Decode(&request)
	result := `{"supportedVersions":["2026-07-28"],"capabilities":{},"tools":[]}`
	switch {
	case request.Params.Name == "hang":
		s.hanging <- struct{}{}
		<-r.Context().Done()
		return
	case request.Params.Name == "task":
		result = `{"resultType":"task","taskId":"t1","createdAt":"noon","status":"working"}`
	case request.Method == "tasks/get" && s.finished.Load():
		result = `{"taskId":"t1","createdAt":"noon","status":"completed","result":{"content":[]}}`
	case request.Method == "tasks/get":
		result = `{"taskId":"t1","createdAt":"noon","status":"working"}`
	}
	fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":%s}`, request.ID, result)
}

// callUntilOpen returns once the gateway has answered a call whose permit is open, or has died.
func callUntilOpen(t *testing.T, g *gateway, root *guardtest.Root, tool string) {
	params := fmt.Sprintf(`{"name":%q,"_meta":{"rootfence/token":%q}}`, tool, root.Token)
	body := `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":` + params + `}`
	localtest.Eventually(t, func() error {
		response, err := http.Post(g.url, "application/json", strings.NewReader(body))
		if err != nil {
			return nil //nolint:nilerr // The gateway has died.
		}
		defer response.Body.Close()
		var got struct{ Result reply }
		if err := json.NewDecoder(response.Body).Decode(&got); err != nil || !got.Result.final() {
			return fmt.Errorf("got %+v and %w", got, err)
		}
		return nil
	})
}

func TestAKilledGatewayLeavesNothingForAPerson(t *testing.T) {
	r, server := newRig(t), &slowServer{hanging: make(chan struct{})}
	upstream := httptest.NewServer(server)
	t.Cleanup(upstream.Close)
	flags := []string{"--upstream", upstream.URL, "--lock-file", filepath.Join(t.TempDir(), "lock")}
	g, withTask, withCall := r.runGateway(t, flags...), r.root(t), r.root(t)
	callUntilOpen(t, g, withTask, "task")
	go func() {
		<-server.hanging
		_ = g.Process.Kill()
	}()
	callUntilOpen(t, g, withCall, "hang")
	_ = g.Wait()

	r.runGateway(t, flags...)
	withTask.RevokeAndBeHeldUp()
	server.finished.Store(true)
	withTask.Revoke()
	withTask.CheckCertified(1)

	withCall.RevokeAndBeHeldUp()
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	must.Get(cluster.Declare(t.Context(), &apiv1.DeclareRequest{
		Service: service, Declarations: &apiv1.Declarations{FinishedWithinMs: 100},
	}))
	withCall.Revoke()
}

// oneAtATime is a stdio server that takes a call only once the file "go" is in its folder, and reads nothing meanwhile.
const oneAtATime = `
while read -r line; do
  [[ $line =~ \"id\":([0-9]+) ]] || continue
  id=${BASH_REMATCH[1]}
  if [[ $line == *tools/call* ]]; then
    touch "$0/reached"
    until [ -e "$0/go" ] || [ ! -d "$0" ]; do sleep 0.01; done
    touch "$0/landed"
  fi
  result='{"supportedVersions":["2026-07-28"],"capabilities":{"tools":{}},"tools":[]}'
  echo '{"jsonrpc":"2.0","id":'$id',"result":'$result'}'
done`

func TestARestartEndsTheHelpersPermitWithNoLockFile(t *testing.T) {
	r := newRig(t)
	dir, root := t.TempDir(), r.root(t)
	must.Do(t, os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
	command := []string{"--", "bash", "-c", "sleep 600 >&- &" + oneAtATime, dir}
	// Another gateway of the service runs throughout, and has the first lock.
	r.runGateway(t, command...)
	g := r.runGateway(t, command...)
	callUntilOpen(t, g, root, "do")
	_, _ = g.Process.Kill(), g.Wait()
	root.RevokeAndBeHeldUp()
	r.runGateway(t, command...)
	root.Revoke()
}

func TestARestartMakesUpNoHelper(t *testing.T) {
	r := newRig(t)
	const server = `
[ -e "$0/slow" ] && : >"$0/starting" && while read -r line; do :; done
while read -r line; do
  [[ $line =~ \"id\":([0-9]+) ]] || continue
  answer='"result":{"supportedVersions":["2026-07-28"],"capabilities":{"tools":{}},"tools":[]}'
  case $line in
  *'"name":"fail"'*) answer='"error":{"code":-32603,"message":"broke"}' ;;
  *'"name":"task"'*) answer='"result":{"resultType":"task","taskId":"t1","createdAt":"noon","status":"working"}' ;;
  *tasks/get*) [ -e "$0/done" ] && answer='"result":{"taskId":"t1","createdAt":"noon","status":"completed","result":{}}'
  esac
  echo '{"jsonrpc":"2.0","id":'${BASH_REMATCH[1]}','$answer'}'
done`
	dir, inDoubt, withTask, starting := t.TempDir(), r.root(t), r.root(t), r.root(t)
	flags := []string{"--lock-file", filepath.Join(dir, "lock"), "--", "bash", "-c", server, dir}
	g := r.runGateway(t, flags...)
	callUntilOpen(t, g, withTask, "task")
	callUntilOpen(t, g, inDoubt, "fail")
	must.Do(t, os.WriteFile(filepath.Join(dir, "slow"), nil, 0o600))
	go func() {
		for pause.For(t.Context(), 10*time.Millisecond) {
			if _, err := os.Stat(filepath.Join(dir, "starting")); err == nil {
				_ = g.Process.Kill()
				return
			}
		}
	}()
	callUntilOpen(t, g, starting, "do")
	_ = g.Wait()
	must.Do(t, os.Remove(filepath.Join(dir, "slow")))
	must.Do(t, os.WriteFile(filepath.Join(dir, "done"), nil, 0o600))
	r.runGateway(t, flags...)
	withTask.Revoke()
	withTask.CheckCertified(1)

	// Each call's own permit stays open. A spare is no effect, and only the dead gateway knew what a start had left.
	operator := localtest.Connect(t, r.File)
	for root, want := range map[*guardtest.Root][]string{inDoubt: nil, starting: {"helper processes: unknown"}} {
		localtest.Eventually(t, func() error {
			if root.RevokeAndBeHeldUp(); len(root.OpenPermits()) > 1 {
				return errors.New("the helpers' permit has not ended")
			}
			return nil
		})
		root.RevokeAndBeHeldUp()
		var rows []string
		request := &apiv1.ListAcceptancesRequest{Root: root.Name, Epoch: 1}
		for _, row := range must.Get(operator.ListAcceptances(t.Context(), request)).Acceptances {
			rows = append(rows, row.Operation+": "+row.Outcome)
		}
		if !slices.Equal(rows, want) {
			t.Errorf("the ledger has %q, want %q", rows, want)
		}
	}
}

func TestARestartAfterAnOverlappingDeployTakesTheDeadGatewaysLock(t *testing.T) {
	r := newRig(t)
	dir, root := t.TempDir(), r.root(t)
	must.Do(t, os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
	command := []string{"--", "bash", "-c", "sleep 600 >&- &" + oneAtATime, dir}
	earlier, g := r.runGateway(t, command...), r.runGateway(t, command...)
	must.Do(t, earlier.Process.Signal(os.Interrupt))
	must.Do(t, earlier.Wait())
	callUntilOpen(t, g, root, "do")
	_, _ = g.Process.Kill(), g.Wait()
	root.RevokeAndBeHeldUp()
	r.runGateway(t, command...)
	root.Revoke()
}

func TestARestartPassesOverALockThatOnlyLooksCrashed(t *testing.T) {
	r := newRig(t)
	dir, root := t.TempDir(), r.root(t)
	must.Do(t, os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
	command := []string{"--", "bash", "-c", "sleep 600 >&- &" + oneAtATime, dir}
	earlier, g := r.runGateway(t, command...), r.runGateway(t, command...)
	// Like a start that fails, this leaves no mark of a clean stop, and no permit.
	_, _ = earlier.Process.Kill(), earlier.Wait()
	callUntilOpen(t, g, root, "do")
	_, _ = g.Process.Kill(), g.Wait()
	root.RevokeAndBeHeldUp()
	r.runGateway(t, command...)
	root.Revoke()
}

func TestAChangedLockFileProvesNothingAndSaysSo(t *testing.T) {
	r := newRig(t)
	dir, root := t.TempDir(), r.root(t)
	must.Do(t, os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
	lock := filepath.Join(dir, "lock")
	flags := []string{"--lock-file", lock, "--", "bash", "-c", "sleep 600 >&- &" + oneAtATime, dir}
	g := r.runGateway(t, flags...)
	callUntilOpen(t, g, root, "do")
	_, _ = g.Process.Kill(), g.Wait()
	must.Do(t, os.WriteFile(lock+".copy", must.Get(os.ReadFile(lock)), 0o600))
	must.Do(t, os.Rename(lock+".copy", lock))
	root.RevokeAndBeHeldUp()
	r.log = must.Get(os.Create(filepath.Join(dir, "log")))
	defer r.log.Close()
	r.runGateway(t, flags...)
	localtest.Eventually(t, func() error {
		if log := string(must.Get(os.ReadFile(r.log.Name()))); !strings.Contains(log, "may be a copy") {
			return fmt.Errorf("the gateway has logged %q", log)
		}
		return nil
	})
	for range 5 {
		root.RevokeAndBeHeldUp()
	}
}

func TestTheDeclaredTimeWaitsForAStdioServersBacklog(t *testing.T) {
	r := newRig(t)
	must.Get(localtest.Connect(t, r.File).Cluster(client.Options{}).Declare(t.Context(), &apiv1.DeclareRequest{
		Service: service, Declarations: &apiv1.Declarations{FinishedWithinMs: 100},
	}))
	// check expects the revoke to wait until the server is let go, and then to need no person.
	check := func(t *testing.T, root *guardtest.Root, dir string) {
		// Each try waits three times as long as was declared.
		for range 5 {
			root.RevokeAndBeHeldUp()
		}
		must.Do(t, os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
		root.Revoke()
		must.Get(os.Stat(filepath.Join(dir, "landed")))
	}
	t.Run("the gateway is killed", func(t *testing.T) {
		dir, root := t.TempDir(), r.root(t)
		flags := []string{"--lock-file", filepath.Join(dir, "lock"), "--", "bash", "-c", oneAtATime, dir}
		g := r.runGateway(t, flags...)
		var calling sync.WaitGroup
		calling.Go(func() { callUntilOpen(t, g, root, "do") })
		localtest.Eventually(t, func() error {
			_, err := os.Stat(filepath.Join(dir, "reached"))
			return err
		})
		_, _ = g.Process.Kill(), g.Wait()
		calling.Wait()
		r.runGateway(t, flags...)
		check(t, root, dir)
	})
	t.Run("its supervisors are killed too", func(t *testing.T) {
		dir, root := t.TempDir(), r.root(t)
		lock := filepath.Join(dir, "lock")
		flags := []string{"--lock-file", lock, "--", "bash", "-c", `echo $PPID $$ >>"$0/ids";` + oneAtATime, dir}
		g := r.runGateway(t, flags...)
		var calling sync.WaitGroup
		calling.Go(func() { callUntilOpen(t, g, root, "do") })
		localtest.Eventually(t, func() error {
			_, err := os.Stat(filepath.Join(dir, "reached"))
			return err
		})
		// With the servers gone the lock is free, and nothing has made sure that they left no helper.
		must.Do(t, g.Process.Signal(syscall.SIGSTOP))
		for _, id := range strings.Fields(string(must.Get(os.ReadFile(filepath.Join(dir, "ids"))))) {
			_ = syscall.Kill(must.Get(strconv.Atoi(id)), syscall.SIGKILL)
		}
		_, _ = g.Process.Kill(), g.Wait()
		calling.Wait()
		killed := must.Get(filepath.Glob(lock + ".running/*"))
		r.runGateway(t, flags...)
		for range 5 {
			root.RevokeAndBeHeldUp()
		}
		for _, notes := range killed {
			must.Do(t, os.RemoveAll(notes))
		}
		root.Revoke()
	})
	t.Run("the call times out", func(t *testing.T) {
		dir, root := t.TempDir(), r.root(t)
		// The timeout runs from before the admission, and must not end a call that the server has yet to get.
		g := r.runGateway(t, "--timeout", "10s", "--", "bash", "-c", oneAtATime, dir)
		c := r.write(g, root, "k")
		r.expect(t, c, reason.OutcomeUnknown)
		check(t, root, dir)
		root.CheckCertified(1)
	})
}
