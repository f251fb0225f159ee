package cli_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

// lostSite is a local cluster with an archive, which an operator works on until it is lost and restored.
type lostSite struct {
	*fleet.Fleet
	d    deployment
	spec local.Spec
	// archive is the directory, and trust a copy of the first trust.json.
	archive, trust string
}

func newSite(t *testing.T, spec local.Spec) *lostSite {
	t.Parallel()
	s := &lostSite{d: deployment{t, localtest.Binary(t), t.TempDir()}, spec: spec}
	s.archive, s.trust = filepath.Join(s.d.dir, "archive"), filepath.Join(s.d.dir, "trust.json")
	s.spec.Dir, s.spec.Shards = t.TempDir(), 1
	return s
}

func startSite(t *testing.T, spec local.Spec) *lostSite {
	s := newSite(t, spec)
	s.spec.Archive = s.archive
	s.start()
	return s
}

func (s *lostSite) start() {
	s.Fleet = fleet.Start(s.d.T, s.spec)
	if _, err := os.Stat(s.trust); err != nil {
		s.Must(os.WriteFile(s.trust, must.Get(os.ReadFile(s.Cluster.File.TrustFile)), 0o600))
	}
}

// exits runs the program against the cluster, and requires its exit status and each of the texts.
func (s *lostSite) exits(status int, line string, texts ...string) string {
	s.d.Helper()
	command := exec.Command(s.d.binary, strings.Fields(line)...)
	if command.Dir = s.d.dir; s.Fleet != nil {
		command.Env = append(os.Environ(), "ROOTFENCE_CLUSTER="+s.Cluster.Path)
	}
	output, _ := command.CombinedOutput()
	lacks := func(text string) bool { return !bytes.Contains(output, []byte(text)) }
	if command.ProcessState.ExitCode() != status || slices.ContainsFunc(texts, lacks) {
		s.d.Fatalf("`%s` should exit %d and say %q, and ended as %v: %s",
			line, status, texts, command.ProcessState, output)
	}
	return string(output)
}

func (s *lostSite) point() *apiv1.RestorePointHealth {
	health, _ := s.Client.Cluster(client.Options{}).GetHealth(s.Ctx, &apiv1.GetHealthRequest{})
	return health.GetRestorePoint()
}

// awaitPoint waits for one that was begun after the call.
func (s *lostSite) awaitPoint() {
	s.Until("there is a restore point", func() bool { return s.point().GetNumber() > 0 })
	first := s.point().GetNumber()
	s.Until("there is a later restore point", func() bool { return s.point().GetNumber() >= first+2 })
}

func (s *lostSite) lose() {
	for _, node := range s.Cluster.File.Nodes {
		_ = s.Cluster.Kill(node.Name) // A test may have killed it already.
	}
}

func (s *lostSite) restore(trust string) {
	s.spec = local.Spec{Dir: s.d.TempDir(), RestoreFrom: s.archive, RestoreTrust: trust, RestoreStopped: true}
	s.spec.RestoreWithoutClaim = filepath.Base(s.archive) == "backup" || filepath.Ext(s.archive) == ".away"
	s.Fleet = fleet.Start(s.d.T, s.spec)
}

func (s *lostSite) pay(root, service string, effects int) {
	carrier := s.Root(root, 1, service)[0]
	var paying sync.WaitGroup
	for first := range min(effects, 64) {
		paying.Go(func() {
			for i := first; i < effects; i += 64 {
				request := &apiv1.CommitRequest{
					Token: carrier.Token, Key: fmt.Sprint(i), Payload: []byte(`{"to":"alice","cents":1}`),
				}
				if _, err := s.Client.Commit(s.Ctx, service, request); err != nil {
					s.d.Error(err)
				}
			}
		})
	}
	paying.Wait()
}

func (s *lostSite) exports(root string, status, rows int, texts ...string) {
	s.d.Helper()
	if got := strings.Count(s.exits(status, "ledger export "+root, texts...), `"outcome":"committed"`); got != rows {
		s.d.Fatalf("the export of %s has %d rows, and should have %d", root, got, rows)
	}
}

// objects returns the paths of the archive's objects that have the part in them, in the order of their names.
func (s *lostSite) objects(part string) (paths []string) {
	must.Do(s.d.T, filepath.WalkDir(s.archive, func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Type().IsRegular() && entry.Name()[0] != '.' && strings.Contains(path, part) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// describeNext writes next.json, for an init whose cluster is never started.
func (s *lostSite) describeNext(services string) {
	must.Do(s.d.T, os.WriteFile(filepath.Join(s.d.dir, "next.json"), fmt.Appendf(nil,
		`{"version": 1, "dataDir": "data", "machines": [{"host": "127.0.0.1"}], "services": [%s]}`, services), 0o600))
}

// rehearse restores a place into a copy of it, which leaves the place and its cluster alone.
func (s *lostSite) rehearse(services, flags string, texts ...string) (said string) {
	s.d.Helper()
	dir := s.d.TempDir()
	must.Do(s.d.T, os.WriteFile(filepath.Join(dir, "next.json"), fmt.Appendf(nil,
		`{"version": 1, "dataDir": "data", "machines": [{"host": "127.0.0.1"}], "services": [%s],
		"archive": {"location": %q}}`, services, dir+"/archive"), 0o600))
	return s.exits(0, fmt.Sprintf("init %s/next.json --out %[1]s/next --rehearse %s", dir, flags), texts...)
}

const (
	paymentsOnly = `{"name": "payments", "handler": "payments"}`
	initStopped  = "init next.json --old-nodes-stopped "
	initNext     = initStopped + "--restore-from archive --trust trust.json --out "
	initFromCopy = initStopped + "--restore-from copy --without-claim --trust trust.json --out next"
)

func payments() local.Spec { return local.Spec{Colocate: true, Services: fleet.StandIns("payments")} }

func TestARestoreHasAnAddedServiceAndFollowsRotatedKeys(t *testing.T) {
	s := startSite(t, payments())
	for _, step := range []string{"add", "use", "retire"} {
		s.rotateSigning(step)
		s.Must(s.Cluster.Stop())
		s.start()
		s.awaitPoint()
	}
	ports, claim, err := local.ClaimPorts(12)
	s.Must(err)
	defer claim.Close()
	s.exits(0, fmt.Sprint("service add refunds --handler payments --port ", ports.First))
	var added []*exec.Cmd
	for i := range 3 {
		settings := filepath.Join(s.spec.Dir, "nodes", fmt.Sprint("refunds-", i), "node.json")
		s.exits(0, "bootstrap --config "+settings)
		added = append(added, startInBackground(t, s.d.binary, "serve", "--config", settings))
	}
	s.d.await("is healthy", "status", "--cluster", s.Cluster.Path)
	s.Client = localtest.Connect(t, must.Get(client.ReadClusterFile(s.Cluster.Path)))
	s.pay("refunded", "refunds", 3)
	s.awaitPoint()
	s.lose()
	for _, node := range added {
		s.Must(node.Process.Kill())
	}

	s.exits(3, "archive check archive --trust trust.json", "cannot be verified", "lacks the key", "--follow-keys")
	s.exits(0, "archive check archive --trust "+s.Cluster.File.TrustFile, "is sound", "with 3 rows")
	s.exits(0, "archive check archive --trust trust.json --follow-keys", "is sound", "with 3 rows")
	s.spec = local.Spec{Dir: s.d.TempDir(), RestoreFrom: s.archive, RestoreTrust: s.trust, RestoreFollowKeys: true}
	s.Fleet = fleet.Start(t, s.spec)
	s.exports("refunded", 3, 3, "was live when its cluster was lost")
	must.Get(s.Client.Reauthorize(s.Ctx, &apiv1.ReauthorizeRequest{Root: "refunded", AfterEpoch: 1}))
}

func TestTheFirstPointHasTheRowsThatALiveRootAlreadyHad(t *testing.T) {
	const rows = 20_000
	s := newSite(t, payments())
	s.start()
	s.pay("early", "payments", rows)
	s.Must(s.Cluster.Stop())
	s.spec.Archive = s.archive
	s.start()
	s.awaitPoint()
	s.awaitHealthyWithAPoint()
	s.lose()

	s.restore(s.trust)
	s.exports("early", 3, rows)
	if text := s.exits(3, "certificate early", "not counted"); strings.Contains(text, "0 effects") {
		t.Errorf("a lost root with %d rows is shown as:\n%s", rows, text)
	}
}

func TestAStoreThatLosesObjectsIsMendedAndNoRestoreGuesses(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.pay("live", "payments", 5)
	s.awaitPoint()
	before := s.objects("")
	s.pay("ended", "payments", 2)
	s.Acknowledge("ended")
	envelope := s.Envelope("ended")
	s.d.await("certificates:  1", "archive", "check", "archive", "--trust", "trust.json")

	// A restore that fails leaves the cluster that still runs alone.
	s.Each(s.Cluster.Pause, s.Nodes("authority")...)
	hole := s.objects("/payments.0/stream/")[1]
	s.Must(os.Remove(hole))
	s.exits(1, initNext+"refused", "nothing was restored or changed", "batch 2 of payments.0", "--older-point")
	s.exits(3, "archive check archive --trust trust.json", "is missing")
	for _, path := range s.objects("") {
		if !slices.Contains(before, path) {
			s.Must(os.Remove(path))
		}
	}
	s.Each(s.Cluster.Resume, s.Nodes("authority")...)
	s.d.await("certificates:  1", "archive", "check", "archive", "--trust", "trust.json")
	s.d.await("is sound", "archive", "check", "archive", "--trust", "trust.json")
	s.d.await("is healthy", "status", "--cluster", s.Cluster.Path)
	s.lose()

	s.restore(s.trust)
	s.exports("live", 3, 5)
	s.exports("ended", 0, 2)
	if s.Envelope("ended") != envelope {
		t.Error("the certificate has changed its bytes")
	}
}

func TestAnArchiveThatIsMovedKeepsWhatWasWrittenAfterTheCopy(t *testing.T) {
	spec := payments()
	spec.ArchiveAfter = 100 * time.Millisecond
	s := startSite(t, spec)
	s.pay("live", "payments", 5)
	s.Each(s.Cluster.Pause, s.Nodes("authority")...)
	s.Must(os.CopyFS(filepath.Join(s.d.dir, "moved"), os.DirFS(s.archive)))
	s.Each(s.Cluster.Resume, s.Nodes("authority")...)
	s.pay("later", "payments", 3)
	s.pay("gone", "payments", 2)
	s.Acknowledge("gone")
	envelope := s.Envelope("gone")
	s.d.await("1 with their whole ledger", "archive", "check", "archive", "--trust", "trust.json")

	s.exits(0, "archive set moved --after 100ms --dir "+s.spec.Dir, "Keep "+s.archive)
	for _, node := range s.Nodes("authority") {
		s.Must(errors.Join(s.Cluster.Terminate(node), s.Cluster.Restart(node), s.Cluster.WaitReady(s.Ctx)))
	}
	s.d.await("1 with their whole ledger", "archive", "check", "moved", "--trust", "trust.json")
	s.d.await("is sound", "archive", "check", "moved", "--trust", "trust.json")
	s.lose()
	s.Must(os.RemoveAll(s.archive))

	s.archive = filepath.Join(s.d.dir, "moved")
	s.restore(s.trust)
	s.exports("live", 3, 5)
	s.exports("later", 3, 3)
	s.exports("gone", 0, 2)
	if s.Envelope("gone") != envelope {
		t.Error("the certificate has changed its bytes")
	}
}

// awaitHealthyWithAPoint waits, since on a crowded machine a status may rightly find a node silent.
func (s *lostSite) awaitHealthyWithAPoint() {
	s.d.Helper()
	s.d.await("is healthy", "status", "--cluster", s.Cluster.Path)
	s.d.await("The newest restore point is", "status", "--cluster", s.Cluster.Path)
}

func TestAClusterWithoutARestorePointIsUnhealthy(t *testing.T) {
	s := startSite(t, payments())
	s.awaitHealthyWithAPoint()
	s.Must(os.Rename(s.archive, s.archive+".away"))
	s.d.await("has no restore point that is whole", "status", "--cluster", s.Cluster.Path)
	s.exits(3, "status")
	s.Until("a node's metrics have the time without a point", func() bool {
		return slices.ContainsFunc(s.Cluster.File.Nodes, func(n client.ClusterNode) bool {
			reply, err := http.Get(n.URL + "/metrics")
			s.Must(err)
			defer reply.Body.Close()
			return regexp.MustCompile(`archive_lag_seconds{group="control",service=""} [1-9]`).
				Match(must.Get(io.ReadAll(reply.Body)))
		})
	})
}

func TestARestoreSaysWhatItLacks(t *testing.T) {
	s := startSite(t, local.Spec{Services: fleet.StandIns("payments")})
	s.describeNext(paymentsOnly)
	for _, root := range []string{"unpacked", "whole"} {
		s.pay(root, "payments", 1)
		s.Acknowledge(root)
		s.Certificate(root)
		if root == "unpacked" {
			s.d.await("certificates:  1", "archive", "check", "archive", "--trust", "trust.json")
		}
	}
	pack := s.objects("/packs/")[0]
	s.awaitPoint()

	// A file in the place of its folder fails the partition's uploads, and then it goes down.
	stream := filepath.Dir(s.objects("/payments.0/stream/")[0])
	s.Each(s.Cluster.Pause, s.Nodes("authority")...)
	s.Each(s.Cluster.Pause, s.Nodes("payments")...)
	s.Must(os.Rename(stream, stream+".away"))
	s.Must(os.WriteFile(stream, nil, 0o600))
	s.Each(s.Cluster.Resume, s.Nodes("authority")...)
	s.Each(s.Cluster.Resume, s.Nodes("payments")...)
	s.pay("late", "payments", 21)
	s.Acknowledge("late")
	envelope := s.Envelope("late")
	s.Each(s.Cluster.Kill, s.Nodes("payments")...)
	s.Must(os.Remove(stream))
	s.Must(os.Rename(stream+".away", stream))
	s.d.await("certificates:  3", "archive", "check", "archive", "--trust", "trust.json")
	s.lose()
	s.Must(os.Remove(pack))

	s.Must(os.CopyFS(filepath.Join(s.d.dir, "copy"), os.DirFS(s.archive)))
	s.exits(0, initFromCopy, "payments.0 was behind", filepath.Base(pack))
	s.restore(s.trust)
	s.exports("whole", 0, 1)
	s.exports("late", 3, 0, "lacks the rows", "any at payments.0 after")
	s.exits(0, "certificate late", "lacks the rows")
	s.exits(1, "bundle late --out late.zip", "lacks the rows")
	if s.Envelope("late") != envelope {
		t.Error("the certificate has changed its bytes")
	}
	for _, err := range s.Client.Acceptances(s.Ctx, fleet.First("late")) {
		s.Want(err, reason.NotFound)
		return
	}
	t.Error("the client took an empty ledger for a whole one")
}

func TestARestoreNeedsAWholePointOfTheRightKeysAndOnlyOneWins(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.pay("live", "payments", 1)
	s.awaitPoint()
	s.lose()

	// Another cluster's point is well formed and signed, by keys that it brings along.
	other := t.TempDir()
	spec := payments()
	spec.Archive = other
	stranger := fleet.Start(t, spec)
	s.Must(stranger.Cluster.Stop())
	s.exits(1, initStopped+"--restore-from "+other+" --trust trust.json --out next", "the trust file has no keys")
	points := s.objects("/_points/")
	newest := points[len(points)-1]
	sound := must.Get(os.ReadFile(newest))
	s.Must(os.WriteFile(newest, bytes.Replace(sound, []byte("127.0.0.1"), []byte("127.0.0.2"), 1), 0o600))
	s.exits(3, "archive check archive --trust trust.json", "has signed it")
	s.exits(1, initNext+"next", "is not whole", "--older-point")
	s.exits(1, initStopped+"--out next --trust trust.json", "add --restore-from")
	s.Must(os.CopyFS(filepath.Join(s.d.dir, "copy"), os.DirFS(s.archive)))
	s.exits(0, initStopped+"--restore-from copy --without-claim --without-trust --older-point --out older",
		"was left out", base64.StdEncoding.EncodeToString(must.Get(certificate.ReadTrust(s.trust)).Keys[0].PublicKey))
	s.Must(os.WriteFile(newest, sound, 0o600))

	var winners atomic.Int32
	var restores sync.WaitGroup
	for i := range 6 {
		restores.Go(func() {
			command := exec.Command(s.d.binary, strings.Fields(fmt.Sprint(initNext, "next-", i))...)
			if command.Dir = s.d.dir; command.Run() == nil {
				winners.Add(1)
			}
		})
	}
	if restores.Wait(); winners.Load() != 1 {
		t.Errorf("%d restores at once have succeeded", winners.Load())
	}
	s.exits(1, initNext+"again", "took the archive over", "--older-point")
	s.exits(0, initNext+"again --older-point", "Restored from")
}

func TestARestorePrintsTheSettingsAndAppliesNone(t *testing.T) {
	var withdrawnCalls, currentCalls atomic.Int32
	upstream := func(calls *atomic.Int32) string {
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/orders" {
				calls.Add(1)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	withdrawn, current := upstream(&withdrawnCalls), upstream(&currentCalls)
	const secret = "T0KEN4567secret"
	crm := local.Protected("crm", withdrawn)
	crm.Resolver = withdrawn + "/resolve?code=" + secret
	s := startSite(t, local.Spec{
		Colocate: true, Services: []local.Service{crm}, Webhook: withdrawn + "/hook/" + secret,
	})
	s.exits(0, "service set crm --upstream "+current+" --resolver "+current+"/resolve --timeout 90s")
	s.exits(0, "service declare crm --final-status 500,502")
	s.exits(0, "provider set idp --issuer https://idp.test --audience fence --email-label owner "+
		"--keys-url "+current+"/keys")
	s.awaitPoint()
	s.lose()
	for _, path := range s.objects("") {
		if bytes.Contains(must.Get(os.ReadFile(path)), []byte(secret)) {
			t.Fatalf("%s has a URL's secret", path)
		}
	}

	s.describeNext(`{"name": "crm", "external": true}`)
	s.Must(os.CopyFS(filepath.Join(s.d.dir, "copy"), os.DirFS(s.archive)))
	printed := s.exits(0, initFromCopy, "# rootfence webhook set", "/hook/HIDDEN")
	s.restore(s.trust)
	if d := s.Client.Map().Services[0].Declarations; d != nil {
		t.Errorf("the restore has applied the declarations %v", d)
	}
	token := s.Root("next", 1, "crm")[0].Token
	order := func(key string) {
		url := s.Cluster.File.Nodes[0].ProxyURL + "/orders"
		request := must.Get(http.NewRequestWithContext(s.Ctx, http.MethodPost, url, nil))
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set("Idempotency-Key", key)
		reply, err := http.DefaultClient.Do(request)
		s.Must(err)
		s.Must(reply.Body.Close())
	}
	order("before")
	commands := 0
	for line := range strings.Lines(printed) {
		if words, ok := strings.CutPrefix(line, "  rootfence "); ok && !strings.Contains(words, "--config") {
			s.exits(0, strings.ReplaceAll(words, "'", ""))
			commands++
		}
	}
	order("after")
	if commands != 3 || withdrawnCalls.Load() != 0 || currentCalls.Load() != 1 {
		t.Errorf("after %d commands, the withdrawn upstream has had %d calls and the current one %d:\n%s",
			commands, withdrawnCalls.Load(), currentCalls.Load(), printed)
	}
	s.exits(0, "service set crm", "timeout=1m30s")
	s.exits(0, "service declare crm", "final-status=502")
	s.exits(0, "provider list", "https://idp.test")
}

// In that release's archive, "early" made 3 payments before there was an archive, "done" made 2 and has a certificate,
// "live" made 2, and "added" made 1 at the service that `service add` added last.
func oldArchive(t *testing.T) *lostSite {
	s := newSite(t, local.Spec{})
	must.Do(t, exec.Command("tar", "-xzf", "testdata/archive-0.3.0.tar.gz", "-C", s.d.dir).Run())
	return s
}

func TestAnArchiveWithoutRestorePointsStillRestores(t *testing.T) {
	s := oldArchive(t)
	_, err := generations.FindSource(context.Background(), generations.Restore{Location: s.archive})
	if err == nil || !strings.Contains(err.Error(), "give --trust") || strings.Contains(err.Error(), "damaged") {
		t.Fatalf("without the added service's key, a restore says %v", err)
	}
	s.exits(0, "archive check archive --trust trust.json", "is sound")
	s.restore(s.trust)
	if s.Envelope("done") != strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(s.d.dir, "done.json"))))) {
		t.Error("the certificate has changed its bytes")
	}
	s.exports("done", 0, 2)
	s.exports("live", 3, 2)
	s.exports("added", 3, 1)
	s.exports("early", 3, 0, "any at payments.0 before")

	// What is missing stays known after the next restore, which has a point.
	s.awaitPoint()
	s.lose()
	s.restore(s.Cluster.File.TrustFile)
	s.exports("live", 3, 2)
	s.exports("early", 3, 0, "any at payments.0 before")
	s.awaitPoint()
	s.exits(0, "archive check archive --trust "+s.Cluster.File.TrustFile, "is sound", "generations:   3")
}

func TestARootWhoseServiceAnOldArchiveLacksCannotBeReauthorized(t *testing.T) {
	s := oldArchive(t)
	for _, path := range s.objects("/maps/") {
		if bytes.Contains(must.Get(os.ReadFile(path)), []byte("refunds.0")) {
			must.Do(t, os.Remove(path))
		}
	}
	s.restore(s.trust)
	s.exports("added", 3, 0, "a partition that the archive does not have")
	s.exits(1, "root reauthorize added --after-epoch 1", "create a root with another id")
	s.exits(0, "root reauthorize live --after-epoch 1")
	s.Must(s.Cluster.Crashes())
}
