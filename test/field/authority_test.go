package field

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

// Half of the roots reach a paused service, so the leader dies with exactly half acknowledged.
// Nobody asks for the revoke again.
//
// https://github.com/hashicorp/vault/issues/5968
func TestRevocationStorm(t *testing.T) {
	const roots, carriers = 5000, 300
	s := start(t, local.Spec{Services: fleet.StandIns("tickets", "mail", "payments")})
	leaked := map[string]string{"credential": "leaked"}
	var creating errgroup.Group
	creating.SetLimit(32)
	for i := range roots {
		creating.Go(func() error {
			services := []string{"tickets", "payments"}[:1+i%2]
			_, err := s.TryRoot(
				&apiv1.CreateRootRequest{Root: fmt.Sprint("leaked-", i), Services: services, Labels: leaked}, carriers)
			return err
		})
	}
	s.Must(creating.Wait())
	traffic := s.Traffic(2, rest)

	s.Each(s.Cluster.Pause, s.Nodes("payments")...)
	s.Pending(&apiv1.RevokeRequest{Labels: leaked, RequestId: "storm", Reason: "test"})
	acknowledged := func(i int) bool { return s.revocation(fmt.Sprint("leaked-", i)).Acknowledged }
	for i := 0; i < roots; i += 2 {
		s.Until("the first half is acknowledged", func() bool { return acknowledged(i) })
	}
	s.check(!acknowledged(1), "a root was acknowledged while its service was paused")
	traffic.Progress()
	s.Must(s.Cluster.Kill(s.leader("authority.0", s.Nodes("authority"))))
	killed := time.Now()
	s.Each(s.Cluster.Resume, s.Nodes("payments")...)

	for i := range roots {
		s.Until("the new leader has finished the storm", func() bool { return acknowledged(i) })
		c := s.Certificate(fmt.Sprint("leaked-", i))
		s.check(c.Verdict == certificate.VerdictQuiescent && c.Counts.Rejected == carriers, "%s is %s with %+v", c.Root,
			c.Verdict, c.Counts)
	}
	// From now on only a renewal with the new leader lets an effect through.
	time.Sleep(time.Until(killed.Add(s.Lease())))
	traffic.Finish()
}

// Nothing is left of the parent: its agent has gone, and every authority process has restarted.
//
// https://github.com/highflame-ai/zeroid/blob/main/migrations/031_cascade_walk_dead_intermediates.up.sql
func TestOrphanedDescendant(t *testing.T) {
	s := start(t, local.Spec{Colocate: true})
	parent := s.Root("r", 1, fleet.Services...)[0]
	orphan := s.child(parent, "orphan", fleet.Services...)
	s.Commit("tickets", fleet.Effect(parent, "its last"))
	s.Each(s.Cluster.Terminate, s.Nodes("authority")...)
	s.Each(s.Cluster.Restart, s.Nodes("authority")...)

	s.Acknowledge("r")
	for _, service := range fleet.Services {
		s.RefusedEverywhere(service, fleet.Effect(orphan, "k"))
	}
	c := s.Certified("r", orphan, certificate.Rejected, 0)
	s.check(c.Carriers[1].Parent == parent.Id, "the orphan's parent is %q", c.Carriers[1].Parent)
}

// https://github.com/highflame-ai/zeroid/blob/main/migrations/042_revoke_by_owner_reject_empty.up.sql
func TestOverBroadSelector(t *testing.T) {
	s := start(t, local.Spec{Colocate: true, Shards: 3})
	var roots []string
	for i := range 12 { // Enough to be in every shard. Half have no owner.
		request := &apiv1.CreateRootRequest{Root: fmt.Sprint("run-", i), Services: fleet.Services}
		if i%2 == 0 {
			request.Labels = map[string]string{"owner": "ana"}
		}
		_, err := s.TryRoot(request, 1)
		s.Must(err)
		roots = append(roots, request.Root)
	}
	misspelt := append(slices.Clone(roots), "rnu-3")

	for _, bad := range []struct {
		request *apiv1.RevokeRequest
		want    reason.Reason
		names   string
	}{
		{&apiv1.RevokeRequest{}, reason.Invalid, "roots"},
		{&apiv1.RevokeRequest{Labels: map[string]string{"owner": ""}}, reason.Invalid, "owner"},
		{&apiv1.RevokeRequest{Labels: map[string]string{"owner": ""}, Issuer: "operator"}, reason.Invalid, "owner"},
		{&apiv1.RevokeRequest{Labels: map[string]string{"owner": "anna"}}, reason.NotFound, "match"},
		{fleet.Revocation(misspelt...), reason.NotFound, "rnu-3"},
	} {
		bad.request.Reason = "test"
		_, err := s.Client.Revoke(s.Ctx, bad.request)
		s.check(errors.Is(err, bad.want) && strings.Contains(err.Error(), bad.names),
			"%v: got %v, want %s that names %q", bad.request, err, string(bad.want), bad.names)
	}

	list, out := filepath.Join(t.TempDir(), "list"), t.TempDir()
	s.Must(os.WriteFile(list, []byte(strings.Join(misspelt, "\n")), 0o600))
	for names, selection := range map[string][]string{
		"--issuer": {"--issuer", ""}, "--label": {"--label", "owner="}, "rnu-3": {"--from", list},
	} {
		status, output := s.rootfence(
			append([]string{"revoke", "--reason", "test", "--yes", "--out", out}, selection...)...)
		s.check(status == 1 && strings.Contains(output, names),
			"revoke %q exited with %d:\n%s", selection, status, output)
	}
	for _, root := range roots {
		s.check(s.revocation(root).State == "live", "%s was revoked", root)
	}
}

// The revoke starts from well before the spawns and the rebind to well after them.
//
// https://github.com/keycloak/keycloak/issues/51312
func TestExpansionRacesTheCut(t *testing.T) {
	const rounds = 60
	s := start(t, local.Spec{Colocate: true, Shards: 3, Partitions: 2})
	s.Root("q", 0, fleet.Services...)
	rebound := 0
	for round := range rounds {
		if s.raceTheCut(fmt.Sprint("r", round), time.Duration(round-rounds/4)*200*time.Microsecond) {
			rebound++
		}
	}
	t.Logf("%d of %d rebinds won", rebound, rounds)

	// Neither an agent's token, nor a key that may only revoke, nor a revoked root authorizes a rebind.
	carrier := s.Root("r", 1, fleet.Services...)[0]
	revoker, err := s.Client.Cluster(client.Options{}).CreateKey(s.Ctx, &apiv1.CreateKeyRequest{
		Name: "on-call", Roles: []string{"revoker"},
	})
	s.Must(err)
	for key, want := range map[string]reason.Reason{
		carrier.Token: reason.Unauthenticated, revoker.Secret: reason.Forbidden,
	} {
		file := *s.Cluster.File
		file.OperatorKey = key
		other, err := file.Connect(s.Ctx)
		s.Must(err)
		_, err = other.Rebind(s.Ctx, &apiv1.RebindRequest{Carriers: []string{carrier.Id}, ToRoot: "q", ToEpoch: 1})
		s.Must(other.Close())
		s.Want(err, want)
	}
	s.Acknowledge("q")
	s.Want(s.Rebind(carrier, "q"), reason.Revoked)
	s.Acknowledge("r")
	s.Certified("r", carrier, certificate.Rejected, 0)
}

// raceTheCut gives the spawns and the rebind a head start on the revoke, and reports whether the rebind won.
func (s *site) raceTheCut(root string, headStart time.Duration) (rebound bool) {
	parent := s.Root(root, 1, fleet.Services...)[0]
	mover := s.child(parent, "mover", fleet.Services...)
	var children []*apiv1.SpawnedCarrier
	var spawnErr, rebindErr error
	var racing sync.WaitGroup
	racing.Go(func() {
		time.Sleep(-headStart)
		for spawnErr == nil {
			var child *apiv1.SpawnedCarrier
			child, spawnErr = s.spawn(parent, fmt.Sprint("child-", len(children)), fleet.Services...)
			if spawnErr == nil {
				children = append(children, child)
			}
		}
	})
	racing.Go(func() {
		time.Sleep(-headStart)
		rebindErr = s.Rebind(mover, "q")
	})
	time.Sleep(headStart)
	s.Acknowledge(root)
	racing.Wait()

	s.Want(spawnErr, reason.Revoked)
	for _, child := range children {
		s.Certified(root, child, certificate.Rejected, 0)
		_, err := s.Client.Commit(s.Ctx, "tickets", fleet.Effect(child, "k"))
		s.Want(err, reason.Revoked)
	}
	if rebindErr != nil {
		s.Want(rebindErr, reason.Revoked)
		s.Certified(root, mover, certificate.Rejected, 0)
		for _, service := range fleet.Services {
			s.RefusedEverywhere(service, fleet.Effect(mover, "k"))
		}
		return false
	}
	s.Certified(root, mover, certificate.Rebound, 0)
	for _, service := range fleet.Services {
		receipt := s.Commit(service, fleet.Effect(mover, "k")).Receipt
		s.check(receipt.Root == "q", "the rebound carrier acted under %s", receipt.Root)
	}
	return true
}

// https://github.com/microsoft/agent-governance-toolkit/issues/3739
func TestFalseAcknowledgement(t *testing.T) {
	s := start(t, local.Spec{})
	create := func(root string) *apiv1.SpawnedCarrier {
		carriers, err := s.TryRoot(
			&apiv1.CreateRootRequest{Root: root, Services: fleet.Services, Labels: map[string]string{"team": "red"}}, 1)
		s.Must(err)
		return carriers[0]
	}
	carrier, out := create("r"), t.TempDir()
	revoke := func(wait string) (int, string) {
		return s.rootfence("revoke", "--label", "team=red", "--reason", "leak", "--yes", "--out", out, "--wait", wait)
	}
	finals := func() []string {
		files, err := filepath.Glob(filepath.Join(out, "*.dsse.json"))
		s.Must(err)
		return files
	}
	s.cutOff(s.Nodes("mail")...)
	status, output := revoke("2s")
	s.check(status == 3 && strings.Contains(output, "mail") && len(finals()) == 0,
		"revoke exited with %d and wrote %q:\n%s", status, finals(), output)

	request := &apiv1.RevokeRequest{Labels: map[string]string{"team": "red"}, RequestId: "again", Reason: "another"}
	s.Pending(request)
	s.Until("only mail is waited for", func() bool {
		waits := s.revocation("r").WaitingOn
		return len(waits) == 1 && waits[0].Service == "mail" && waits[0].Step == "fence"
	})
	cut := s.Certified("r", carrier, certificate.Indeterminate, 0)
	s.check(!cut.Final && !s.revocation("r").Acknowledged, "acknowledged while mail is cut off")

	create("later")
	s.heal()
	_, err := s.Client.RevokeAndWait(s.Ctx, request)
	s.Must(err)
	_, output = revoke("2m")
	s.check(len(finals()) == 1, "the retry wrote %q:\n%s", finals(), output)
	final := s.Certified("r", carrier, certificate.Rejected, 0)
	s.check(final.Cut.Authority == cut.Cut.Authority && final.Reason == "leak",
		"the retry began another revoke: %+v, then %+v", cut.Cut, final.Cut)
	s.check(s.revocation("later").State == "live", "the retry revoked a root that began after the first call")
	status, output = s.rootfence("revoke", "r", "--reason", "leak", "--yes", "--out", t.TempDir())
	s.check(status == 0, "revoke exited with %d:\n%s", status, output)
}
