package cli_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func (s *lostSite) copyArchive(to string) {
	s.Each(s.Cluster.Pause, s.Nodes("authority")...)
	s.Must(os.CopyFS(filepath.Join(s.d.dir, to), os.DirFS(s.archive)))
	s.Each(s.Cluster.Resume, s.Nodes("authority")...)
}

func (s *lostSite) restart() {
	s.Must(s.Cluster.Stop())
	s.start()
}

// rotateSigning waits at retire, which is refused until neither a certificate nor a restore needs the old keys.
func (s *lostSite) rotateSigning(step string) {
	if step != "retire" {
		s.exits(0, "rotate signing "+step)
		return
	}
	s.Until("nothing needs the old keys", func() bool {
		return exec.Command(s.d.binary, "rotate", "signing", step, "--cluster", s.Cluster.Path).Run() == nil
	})
}

// without writes the cluster's trust file without some keys.
func (s *lostSite) without(ids ...string) (path string) {
	trust := must.Get(certificate.ReadTrust(s.Cluster.File.TrustFile))
	trust.Keys = slices.DeleteFunc(trust.Keys, func(k certificate.TrustedKey) bool {
		return slices.Contains(ids, k.ID)
	})
	path = filepath.Join(s.d.dir, "without-"+strings.Join(ids, "-")+".json")
	s.Must(config.WriteJSON(path, trust))
	return path
}

func TestAKeyThatIsRemovedFromTheTrustFileStaysOut(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	for _, step := range []string{"add", "use", "retire", "add"} {
		s.rotateSigning(step)
		s.restart()
	}
	s.pay("live", "payments", 1)
	s.awaitPoint()
	s.lose()

	s.exits(1, initStopped+"--restore-from archive --out next", "give --trust", "--without-trust")
	for _, inUse := range []string{"authority-2", "payments-2"} {
		s.exits(3, "archive check archive --trust "+s.without(inUse), inUse)
		s.exits(1, initStopped+"--restore-from archive --out next --trust "+s.without(inUse), inUse)
	}
	s.exits(0, initStopped+"--restore-from archive --out next --trust "+s.without("authority-3"))
	earlier := must.Get(certificate.ReadTrust(filepath.Join(s.d.dir, "next", "trust.json"))).Earlier
	if slices.ContainsFunc(earlier.Keys, func(k certificate.TrustedKey) bool { return k.ID == "authority-3" }) {
		t.Error("the new trust file has the key again")
	}
}

func TestARestoreNeedsNoKeyThatHasBeenRetired(t *testing.T) {
	s := startSite(t, payments())
	s.pay("early", "payments", 3)
	s.awaitPoint()
	for _, step := range []string{"add", "use"} {
		s.rotateSigning(step)
		s.restart()
	}
	s.rotateSigning("retire")
	s.pay("late", "payments", 2)
	s.awaitPoint()
	s.lose()

	s.restore(s.without("authority-1", "payments-1"))
	s.exports("early", 3, 3)
	s.exports("late", 3, 2)
}

func TestARestoreNeedsNoOldKeyAsSoonAsRetireHasPassed(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.pay("live", "payments", 1)
	s.awaitPoint()
	for _, step := range []string{"add", "use"} {
		s.rotateSigning(step)
		s.restart()
	}
	s.rotateSigning("retire")
	s.lose()
	s.exits(0, initStopped+"--restore-from archive --out next --trust "+s.without("authority-1", "payments-1"))
}

func TestACheckWithoutTheRetiredKeysFindsDecayAndNothingElse(t *testing.T) {
	spec := payments()
	spec.ArchiveAfter = time.Second
	s := startSite(t, spec)
	s.pay("live", "payments", 2)
	s.pay("ended", "payments", 2)
	s.exits(0, "revoke ended --reason finished --yes")
	s.d.await("of which 1 with their whole ledger", "archive", "check", "archive", "--trust", "trust.json")
	for _, step := range []string{"add", "use"} {
		s.rotateSigning(step)
		s.restart()
	}
	s.rotateSigning("retire")
	s.lose()

	check := "archive check archive --trust " + s.without("authority-1", "payments-1")
	s.exits(0, check, "The archive is sound", "certificates:  0,", "1 of them certificates")
	s.exits(0, "archive check archive --trust "+s.Cluster.File.TrustFile, "certificates:  1, of which 1")
	for _, part := range []string{"_points", "payments.0/stream"} {
		oldest := s.objects(part)[0]
		sound := must.Get(os.ReadFile(oldest))
		decayed := bytes.Clone(sound)
		decayed[len(decayed)-1] ^= 1
		s.Must(os.WriteFile(oldest, decayed, 0o600))
		s.exits(3, check, "1 problems", strings.TrimPrefix(oldest, s.archive+"/"))
		s.Must(os.WriteFile(oldest, sound, 0o600))
	}
}

func TestAClaimThatIsLostOrDamagedIsJudgedByTheRestorePoints(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.pay("live", "payments", 2)
	s.awaitPoint()
	record, cluster := filepath.Join(s.archive, "generation-1", "generation.json"), s.Client.Map().ClusterId
	sound := must.Get(os.ReadFile(record))
	for name, spoil := range map[string]func() error{
		"lost": func() error { return os.Remove(record) },
		"damaged": func() error {
			return os.WriteFile(record, bytes.Replace(sound, []byte(cluster), []byte("0123456789abcdef"), 1), 0o600)
		},
	} {
		s.Must(spoil())
		node := s.Nodes("authority")[0]
		s.Each(s.Cluster.Terminate, node)
		s.Each(s.Cluster.Restart, node)
		s.Must(s.Cluster.WaitReady(s.Ctx))
		s.copyArchive(name)
		s.exits(3, "archive check "+name+" --trust trust.json", "generation.json", "archive set")
		s.Each(s.Cluster.Pause, s.Nodes("authority")...)
		s.exits(0, initStopped+"--trust trust.json --older-point --without-claim --restore-from "+name+
			" --out from-"+name)
		s.Each(s.Cluster.Resume, s.Nodes("authority")...)
		s.exits(1, "archive set "+name+" --dir "+s.spec.Dir, "has been restored as generation 2")
		s.exits(0, "archive set archive --dir "+s.spec.Dir)
		s.awaitPoint()
	}

	s.Must(s.Cluster.Stop())
	s.Must(os.RemoveAll(s.archive))
	s.exits(1, "archive set archive --dir "+s.spec.Dir, "--accept-loss")
	s.exits(0, "archive set archive --accept-loss --dir "+s.spec.Dir)
	s.start()
	s.awaitPoint()
	s.lose()
	s.restore(s.trust)
	s.exports("live", 3, 2)
}

func TestANodeStopsAtAnArchiveWhosePointsAreAnotherClusters(t *testing.T) {
	s := startSite(t, payments())
	s.Must(s.Cluster.Stop())
	spec := payments()
	spec.Archive = t.TempDir()
	stranger := &lostSite{d: s.d, spec: spec, trust: s.trust}
	stranger.start()
	stranger.awaitPoint()
	s.Must(stranger.Cluster.Stop())
	s.Must(os.RemoveAll(s.archive))
	s.Must(os.Rename(spec.Archive, s.archive))
	s.exits(1, "serve --config "+config.SettingsPath(s.spec.Dir, s.Nodes("authority")[0]), "belongs to the cluster")
	s.exits(1, "archive set archive --accept-loss --dir "+s.spec.Dir, "belongs to the cluster")
}

func TestAMoveThatIsCorrectedStillFetchesFromWhereTheNodesWrote(t *testing.T) {
	spec := payments()
	spec.ArchiveAfter = 100 * time.Millisecond
	s := startSite(t, spec)
	s.awaitPoint()
	for _, place := range []string{"wrong", "right", "fresh"} {
		s.copyArchive(place)
	}
	s.pay("gone", "payments", 2)
	s.Acknowledge("gone")
	s.d.await("1 with their whole ledger", "archive", "check", "archive", "--trust", "trust.json")
	set := func(status int, place string, texts ...string) {
		s.exits(status, "archive set "+place+" --after 100ms --dir "+s.spec.Dir, texts...)
	}
	set(0, "wrong", "Keep "+s.archive)
	set(0, "right", "Keep "+s.archive)
	in := func(name string) string { return filepath.Join(s.d.dir, name) }
	s.Must(os.Rename(in("right"), in("renamed")))
	set(0, "renamed", "Keep "+s.archive)
	s.Must(os.RemoveAll(in("renamed")))
	set(1, "fresh", "cannot tell", "--accept-loss")
	set(0, "fresh --accept-loss", "Keep "+s.archive)
	s.Must(os.Rename(in("fresh"), in("right")))
	set(0, "right", "Keep "+s.archive)
	for i, node := range s.Nodes("authority") {
		s.Each(s.Cluster.Terminate, node)
		s.Each(s.Cluster.Restart, node)
		s.Must(s.Cluster.WaitReady(s.Ctx))
		if i == 0 {
			s.Until("the node has arrived", func() bool {
				return len(must.Get(filepath.Glob(filepath.Join(s.d.dir, "right/*/_moves/0*-*.json")))) > 0
			})
			set(1, "wrong", "finish the move")
		}
	}
	s.d.await("is sound", "archive", "check", "right", "--trust", "trust.json")
	s.Must(os.Rename(s.archive, in("away")))
	s.exports("gone", 0, 2)
}

func TestARestoreKeepsWhatRestrictsAndNothingThatEndsAPermit(t *testing.T) {
	var mu sync.Mutex
	var accepted []string
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var event struct{ Data struct{ Root string } }
		if body, _ := io.ReadAll(r.Body); r.URL.Path != "/next" || json.Unmarshal(body, &event) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			accepted = append(accepted, event.Data.Root)
		}
	}))
	t.Cleanup(receiver.Close)
	s := startSite(t, local.Spec{
		Colocate: true, Services: []local.Service{local.Protected("crm", receiver.URL)},
		Webhook: receiver.URL + "/down",
	})
	s.exits(0, "service set crm --allow tool:read --resolver "+receiver.URL+"/true")
	for name, more := range map[string]string{"pushes": "", "polled": " --poll-url " + receiver.URL + "/poll"} {
		s.exits(0, "provider set "+name+" --issuer https://idp.test --audience fence --email-label owner "+
			"--keys-url "+receiver.URL+"/keys"+more)
	}
	s.Root("ended", 1, "crm")
	s.Acknowledge("ended")
	s.d.await("certificates:  1", "archive", "check", "archive", "--trust", "trust.json")
	s.awaitPoint()
	s.lose()

	s.describeNext(`{"name": "crm", "handler": "http", "upstream": "` + receiver.URL + `", "resolver": "` +
		receiver.URL + `/untrue", "declarations": {"finalStatuses": [504]}}`)
	s.Must(os.CopyFS(filepath.Join(s.d.dir, "copy"), os.DirFS(s.archive)))
	printed := s.exits(0, initFromCopy, "No declaration")
	plan := must.Get(config.ReadPlan(filepath.Join(s.d.dir, "next")))
	if plan.Map.Services[0].Declarations != nil || plan.Description.Services[0].Resolver != "" ||
		strings.Contains(printed, `\u000a`) {
		t.Errorf("the plan has %v and %+v:\n%s", plan.Map.Services, plan.Description.Services, printed)
	}

	old := s.spec.Dir
	s.restore(s.trust)
	if allow := s.Client.Map().Services[0].Allow; !slices.Equal(allow, []string{"tool:read"}) {
		t.Errorf("the service allows %v", allow)
	}
	if listed := s.exits(0, "provider list", "pushes"); strings.Contains(listed, "polled") {
		t.Errorf("the providers are %s", listed)
	}
	s.d.await("has had no URL since the restore", "status", "--cluster", s.Cluster.Path)
	for _, node := range s.Nodes("authority") {
		secrets := filepath.Join("nodes", node, "webhooks")
		s.Must(os.Rename(filepath.Join(old, secrets), filepath.Join(s.spec.Dir, secrets)))
	}
	s.exits(0, "webhook set dev "+receiver.URL+"/next")
	s.Until("the event has come", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return slices.Contains(accepted, "ended")
	})
}

// In that release's archive, "done" made 2 payments and has left, and "live" made 2 and has the label user=Ada@x.test.
func TestAnArchiveOfTheLastReleaseRestores(t *testing.T) {
	s := newSite(t, local.Spec{})
	must.Do(t, exec.Command("tar", "-xzf", "testdata/archive-0.4.0.tar.gz", "-C", s.d.dir).Run())
	s.exits(0, "archive check archive --trust trust.json", "is sound", "1 with their whole ledger")
	s.rehearse(paymentsOnly, "--restore-from archive --trust trust.json", "calls that were open", "undelivered events")
	// The first restore is into a copy, so nothing is asked at the old nodes' addresses, which are not this test's.
	spec := local.Spec{RestoreFrom: s.archive, Archive: s.d.dir + "/copy"}
	for range 2 {
		spec.RestoreTrust = s.trust
		s.Fleet = fleet.Start(t, spec)
		spec.RestoreFrom = spec.Archive
		if s.Envelope("done") != strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(s.d.dir, "done.json"))))) {
			t.Error("the certificate has changed its bytes")
		}
		s.exports("done", 0, 2)
		s.exports("live", 3, 2)
		s.exits(0, "root list --label user=ada@x.test", "live")
		s.awaitPoint()
		s.lose()
		s.trust = s.Cluster.File.TrustFile
	}
	s.exits(0, "archive check copy --trust "+s.trust, "is sound", "generations:   3")
}

func TestARestoreInTheMiddleOfAMoveNamesTheOldPlace(t *testing.T) {
	s := startSite(t, payments())
	s.describeNext(paymentsOnly)
	s.awaitPoint()
	s.copyArchive("copy")
	s.exits(0, "archive set copy --dir "+s.spec.Dir)
	s.lose()
	s.exits(1, initFromCopy, "nothing was restored", s.archive, "--older-point")
	s.exits(0, initFromCopy+" --older-point", "Keep "+s.archive)
}

func TestListsGoOnAfterALossThatWasAccepted(t *testing.T) {
	spec := payments()
	spec.ArchiveAfter = 100 * time.Millisecond
	s := startSite(t, spec)
	for root, team := range map[string]string{"gone": "billing", "other": "sales", "running": "billing"} {
		s.exits(0, "root create "+root+" --service payments --label app=pay --label team="+team)
	}
	s.Acknowledge("gone", "other")
	s.Until("both have left", func() bool {
		request := fleet.Revocation("gone", "other", "running")
		request.DryRun = true
		states := must.Get(s.Client.Revoke(s.Ctx, request)).Revocations
		return len(slices.DeleteFunc(states, (*apiv1.Revocation).GetBrief)) == 1
	})
	s.Must(s.Cluster.Stop())
	s.Must(os.RemoveAll(s.archive))
	s.exits(0, "archive set archive --after 100ms --accept-loss --dir "+s.spec.Dir)
	s.start()
	s.exits(0, "root list", "gone", "other", "running")
	listed := s.exits(0, "root list --label app=pay --label team=billing", "gone", "running")
	if strings.Contains(listed, "other") || strings.Contains(listed, "1970") {
		t.Errorf("the list is:\n%s", listed)
	}
}
