package field

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/archivestory"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

// objectsIn returns the paths of an archive's objects that have the part in them.
func objectsIn(t *testing.T, dir, part string) (paths []string) {
	must.Do(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Type().IsRegular() && entry.Name()[0] != '.' && strings.Contains(path, part) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

func TestArchivedRootsKeepTheirAnswersAndOutliveTheCluster(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := archivestory.Tell(t, dir)
	for _, path := range objectsIn(t, dir, "") {
		content := must.Get(os.ReadFile(path))
		for _, secret := range []string{archivestory.Secret, s.Small.Token, s.Cluster.File.OperatorKey} {
			if bytes.Contains(content, []byte(secret)) {
				t.Errorf("%s has %q", path, secret)
			}
		}
	}
}

func TestADamagedArchiveIsNeverGuessedAtAndDelaysNoRevoke(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := archivestory.Begin(t, dir)
	s.Acknowledge("small")
	envelope, replay := s.Envelope("small"), archivestory.Deposit(s.Small, "one")
	first := s.Commit("payments", replay).Receipt
	s.Restart()
	s.AwaitArchived(1)

	sound := map[string][]byte{}
	for _, path := range objectsIn(t, dir, "/packs/") {
		sound[path] = must.Get(os.ReadFile(path))
		damaged := bytes.Clone(sound[path])
		damaged[len(damaged)/2] ^= 1
		s.Must(os.WriteFile(path, damaged, 0o600))
	}
	unavailable := func() {
		for _, request := range []*apiv1.CommitRequest{replay, archivestory.Deposit(s.Small, "never used")} {
			_, err := s.CommitAt(s.Nodes("payments")[0], "payments", request)
			s.Want(err, reason.Unavailable)
		}
	}
	unavailable()
	if report := s.Check(); report.ProblemCount == 0 || report.Certificates != 0 {
		t.Errorf("the check of a damaged archive: %+v", report)
	}

	// The directory is gone, as when it is not mounted. A revoke goes on, even one that names an archived root.
	s.Must(os.Rename(dir, dir+".away"))
	unavailable()
	s.Acknowledge("small", "live")
	s.RefusedEverywhere("payments", archivestory.Deposit(s.Live, "two"))
	(&site{Fleet: s.Fleet}).awaitProblem(s.Nodes("authority")[0], "cannot archive")

	s.Must(os.RemoveAll(dir)) // An upload that had begun may have made it again.
	s.Must(os.Rename(dir+".away", dir))
	for path, content := range sound {
		s.Must(os.WriteFile(path, content, 0o600))
	}
	s.AwaitArchived(2)
	s.ReplayedEverywhere("payments", replay, first)
	if s.Envelope("small") != envelope {
		t.Error("the certificate has changed its bytes")
	}
}

func TestNodesThatWereAllRolledBackRefuseToServe(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := archivestory.Begin(t, dir)
	data, backup := filepath.Join(s.Spec.Dir, "data"), filepath.Join(t.TempDir(), "data")
	s.Must(s.Cluster.Stop())
	s.Must(os.CopyFS(backup, os.DirFS(data)))
	s.Restart()
	s.Acknowledge("live")
	s.Certificate("live")
	s.AwaitArchived(1)
	s.Must(s.Cluster.Stop())

	s.Must(os.RemoveAll(data))
	s.Must(os.Rename(backup, data))
	s.Must(os.Rename(dir, dir+".away")) // As when it is not mounted.
	s.Fleet = fleet.Start(t, s.Spec)
	onlyWaits(s, "small")
	s.Must(s.Cluster.Stop())

	s.Must(os.Rename(dir+".away", dir))
	refusesToStart(t, s.Spec, "their disks were rolled back")
}

// onlyWaits requires that a cluster does nothing, and says why.
func onlyWaits(s *archivestory.Story, root string) {
	s.Helper()
	(&site{Fleet: s.Fleet}).awaitProblem(s.Nodes("authority")[0], "waits for the archive to show")
	for _, node := range s.Nodes("payments") {
		_, err := s.CommitAt(node, "payments", archivestory.Deposit(s.Live, "two"))
		s.Want(err, reason.Unavailable)
	}
	// Old disks may have brought the key back, so the revoke is only kept. They may also lack a root.
	s.Until("the revoke is kept", func() bool {
		err := revokeOnce(s, root)
		if !errors.Is(err, reason.OutcomeUnknown) {
			s.Want(err, reason.Unavailable)
		}
		return strings.Contains(err.Error(), "has kept this revoke")
	})
	s.Want(revokeOnce(s, "newer-than-the-disks"), reason.Unavailable)
}

// revokeOnce makes one attempt, since the client repeats each of those answers until its deadline.
func revokeOnce(s *archivestory.Story, root string) error {
	file := s.Cluster.File
	body := strings.NewReader(`{"reason": "test", "roots": [{"root": "` + root + `", "epoch": 1}]}`)
	url := file.Nodes[0].URL + "/rootfence.v1.Authority/Revoke"
	request := must.Get(http.NewRequestWithContext(s.Ctx, http.MethodPost, url, body))
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + file.OperatorKey}}
	answer, err := http.DefaultClient.Do(request)
	s.Must(err)
	defer answer.Body.Close()
	return reason.Reason(answer.Header.Get("Rootfence-Reason")).Errorf("%s", must.Get(io.ReadAll(answer.Body)))
}

func TestAfterAFullRestartTheStoreOrAVouchEndsTheWait(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := archivestory.Begin(t, dir)
	restartWithoutTheStore := func() {
		s.Must(errors.Join(s.Cluster.Stop(), os.Rename(dir, dir+".away")))
		s.Fleet = fleet.Start(t, s.Spec)
	}
	restartWithoutTheStore()
	onlyWaits(s, "small")
	s.Must(os.Rename(dir+".away", dir))
	s.Acknowledge("small")
	s.Commit("payments", archivestory.Deposit(s.Live, "two"))

	restartWithoutTheStore()
	onlyWaits(s, "live")
	s.Vouch()
	s.Acknowledge("live")
	s.RefusedEverywhere("payments", archivestory.Deposit(s.Live, "three"))
}

func TestARestoreStopsTheClusterBeforeItUnlessItIsFromACopy(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := archivestory.Begin(t, dir)
	s.Until("the archive has both rows", func() bool { return s.Check().Rows == 2 })
	s.Must(s.Cluster.Stop())

	rehearsal := fleet.Start(t, local.Spec{RestoreFrom: dir, Archive: t.TempDir()})
	if rehearsal.Certificate("live").Incomplete == nil {
		t.Error("a root that was live has a complete certificate")
	}
	s.Must(rehearsal.Cluster.Stop())
	s.Restart()
	s.Commit("payments", archivestory.Deposit(s.Live, "two"))
	s.Must(s.Cluster.Stop())

	fleet.Start(t, local.Spec{RestoreFrom: dir})
	refusesToStart(t, s.Spec, "has taken this one's place")
	refusesToStart(t, local.Spec{Dir: t.TempDir(), Archive: dir, Services: s.Spec.Services}, "belongs to the cluster")
}

func refusesToStart(t *testing.T, spec local.Spec, why string) {
	t.Helper()
	spec.Binary = localtest.Binary(t)
	cluster, err := local.Start(t.Context(), spec)
	if err == nil {
		must.Do(t, cluster.Stop())
	}
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Fatalf("got %v, want a refusal that says %q", err, why)
	}
}
