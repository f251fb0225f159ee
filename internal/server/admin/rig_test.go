package admin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
)

const timeLimit = time.Minute

var (
	tickets = local.Service{Name: "tickets", Handler: "tickets"}
	mail    = local.Service{Name: "mail", External: true, Handler: "upstream"}
)

// rig is a cluster of real processes, operated through the command line.
type rig struct {
	*local.Cluster
	t      *testing.T
	dir    string
	client *client.Client
}

func newRig(t *testing.T, spec local.Spec) *rig {
	t.Parallel()
	spec.Dir, spec.Shards = t.TempDir(), 2
	r := &rig{Cluster: localtest.Start(t, spec), t: t, dir: spec.Dir}
	r.client = r.connect(r.File.OperatorKey)
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// connect reads cluster.json and ca.pem afresh.
func (r *rig) connect(key string) *client.Client {
	r.t.Helper()
	file, err := client.ReadClusterFile(r.Path)
	r.must(err)
	file.OperatorKey = key
	c, err := file.Connect(r.ctx())
	r.must(err)
	r.t.Cleanup(func() { c.Close() })
	return c
}

func (r *rig) ctx() context.Context {
	ctx, cancel := context.WithTimeout(r.t.Context(), timeLimit)
	r.t.Cleanup(cancel)
	return ctx
}

func (r *rig) try(command string) (stdout, stderr string, code int) {
	var out, complaints bytes.Buffer
	if !strings.Contains(command, " --cluster ") && !strings.Contains(command, " --dir ") {
		command += " --cluster " + r.Path
	}
	code = cli.Main(strings.Fields(command), strings.NewReader(""), &out, &complaints)
	return out.String(), complaints.String(), code
}

func (r *rig) run(command string) string {
	r.t.Helper()
	stdout, stderr, code := r.try(command)
	if code != 0 {
		r.t.Fatalf("%s exited %d:\n%s%s", command, code, stdout, stderr)
	}
	return stdout
}

// runBetweenElections is run, but does as it is told if the command finds a group with no leader and changes nothing.
func (r *rig) runBetweenElections(command string) {
	r.t.Helper()
	localtest.Eventually(r.t, func() error {
		stdout, stderr, code := r.try(command)
		if code != 0 && strings.Contains(stderr, "has no leader") && strings.Contains(stderr, "try again when") {
			return errors.New(stderr)
		} else if code != 0 {
			r.t.Fatalf("%s exited %d:\n%s%s", command, code, stdout, stderr)
		}
		return nil
	})
}

// refused runs a command that must fail, and say why.
func (r *rig) refused(command, why string) {
	r.t.Helper()
	if stdout, stderr, code := r.try(command); code == 0 || !strings.Contains(stdout+stderr, why) {
		r.t.Fatalf("%s exited %d, and should have failed with %q:\n%s%s", command, code, why, stdout, stderr)
	}
}

// await repeats a command until its output has the text.
func (r *rig) await(command, text string) string {
	r.t.Helper()
	for deadline := time.Now().Add(timeLimit); ; time.Sleep(50 * time.Millisecond) {
		stdout, stderr, _ := r.try(command)
		if strings.Contains(stdout, text) {
			return stdout
		}
		if time.Now().After(deadline) {
			r.t.Fatalf("%s never said %q:\n%s%s", command, text, stdout, stderr)
		}
	}
}

func (r *rig) awaitHealthy() (status string) {
	r.t.Helper()
	return r.await("status", "is healthy")
}

// rollingRestart is the procedure of docs/operating.md.
func (r *rig) rollingRestart() {
	r.t.Helper()
	for _, n := range r.File.Processes() {
		r.await("node safe-to-restart "+n.Name, "It is safe")
		r.must(r.Terminate(n.Name))
		r.must(r.Restart(n.Name))
	}
	r.awaitHealthy()
}

func (r *rig) wipe(node string) {
	r.t.Helper()
	r.must(r.Kill(node))
	r.must(os.RemoveAll(filepath.Join(r.dir, "data", node)))
}

// program prepares the rootfence program for a node that a command added.
func (r *rig) program(command, node string) *exec.Cmd {
	return exec.Command(localtest.Binary(r.t), command, "--config", config.SettingsPath(r.dir, node))
}

func (r *rig) serve(node string) {
	r.t.Helper()
	log, err := os.Create(r.LogPath(node))
	r.must(err)
	defer log.Close()
	process := r.program("serve", node)
	process.Stdout, process.Stderr = log, log
	r.must(process.Start())
	r.t.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
		if r.t.Failed() {
			r.t.Logf("the log of %s ends with:\n%s", node, local.Tail(r.LogPath(node)))
		}
	})
}

// actions returns the audit log as "ACTOR ACTION TARGET".
func (r *rig) actions(filter string) (actions []string) {
	r.t.Helper()
	for line := range strings.Lines(r.run("audit --json " + filter)) {
		var e apiv1.AuditEvent
		r.must(protojson.Unmarshal([]byte(line), &e))
		actions = append(actions, e.Actor+" "+e.Action+" "+e.Target)
	}
	return actions
}

// carrier creates a root with one carrier, and returns the carrier's token.
func (r *rig) carrier(root, service string) string {
	r.t.Helper()
	grant, err := r.client.CreateRoot(r.ctx(), &apiv1.CreateRootRequest{Root: root, Services: []string{service}})
	r.must(err)
	spawned, err := r.client.Spawn(r.ctx(), &apiv1.SpawnRequest{
		Token: grant.Token, Carriers: []*apiv1.CarrierSpec{{Name: "worker", Kind: "task", Services: []string{service}}},
	})
	r.must(err)
	return spawned.Carriers[0].Token
}

// certify revokes a root, and returns its certificate once that has verified against today's trust file.
func (r *rig) certify(root string) string {
	r.t.Helper()
	epoch := &apiv1.RootEpoch{Root: root, Epoch: 1}
	_, err := r.client.RevokeAndWait(r.ctx(), &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{epoch}, Reason: "test"})
	r.must(err)
	reply, err := r.client.GetCertificate(r.ctx(), epoch)
	r.must(err)
	trust, err := certificate.ReadTrust(r.File.TrustFile)
	r.must(err)
	_, err = certificate.Verify([]byte(reply.Envelope), trust)
	r.must(err)
	return reply.Envelope
}

// traffic commits effects under several roots until finish is called. Then no effect may have
// failed, and each root's ledger must hold exactly the receipts that were confirmed.
func (r *rig) traffic(services ...string) (finish func()) {
	r.t.Helper()
	var stop atomic.Bool
	var running sync.WaitGroup
	r.t.Cleanup(func() { stop.Store(true); running.Wait() })
	confirmed, c := map[string]map[string]string{}, r.client
	for _, service := range services {
		for i := range 4 {
			root := fmt.Sprintf("%s-traffic-%d", service, i)
			token, receipts := r.carrier(root, service), map[string]string{}
			confirmed[root] = receipts
			running.Go(func() {
				// The last effect starts after the stop, so that it meets the cluster as it ended up.
				for last := false; !last; time.Sleep(10 * time.Millisecond) {
					last = stop.Load()
					key := fmt.Sprint(len(receipts))
					ctx, cancel := context.WithTimeout(r.t.Context(), timeLimit)
					reply, err := c.Commit(
						ctx,
						service,
						&apiv1.CommitRequest{Token: token, Key: key, Payload: []byte("effect")},
					)
					cancel()
					if err != nil || reply.Receipt.Outcome != "committed" {
						if !errors.Is(r.t.Context().Err(), context.Canceled) {
							r.t.Errorf("effect %s of %s failed: %v %v", key, root, reply, err)
						}
						return
					}
					receipts[key] = reply.Receipt.Id
				}
			})
		}
	}
	return func() {
		r.t.Helper()
		stop.Store(true)
		running.Wait()
		for root, receipts := range confirmed {
			r.certify(root)
			r.checkLedger(root, receipts)
		}
	}
}

func (r *rig) checkLedger(root string, receipts map[string]string) {
	r.t.Helper()
	found := 0
	for row, err := range r.client.Acceptances(r.ctx(), &apiv1.RootEpoch{Root: root, Epoch: 1}) {
		r.must(err)
		if row.Outcome == "failed" {
			continue
		}
		found++
		if receipts[row.Key] != row.Id {
			r.t.Errorf("the ledger of %s has %v, and the client was told %q", root, row, receipts[row.Key])
		}
	}
	if found != len(receipts) || found == 0 {
		r.t.Errorf("the ledger of %s has %d effects, and %d were confirmed", root, found, len(receipts))
	}
}
