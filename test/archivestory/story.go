// Package archivestory tells one cluster's life with an archive, from its first root to its restore, so that
// every kind of store is held to the same story.
package archivestory

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

const (
	// Soon is the shortest time that a root can stay on the nodes.
	Soon = 100 * time.Millisecond
	// Secret is an upstream's answer, which the archive must never have.
	Secret = "the upstream's secret answer"
	// bigRows fill more than one pack.
	bigRows = 70_000
	// quietRoots make more than one block of audit events.
	quietRoots = 520
)

var services = []string{"payments", "billing"}

// ended has the roots that the story revokes before the cluster is lost.
var ended = []string{"small", "big", "first", "second"}

// Story is a cluster with an archive, and what its clients were told.
type Story struct {
	*fleet.Fleet
	Spec local.Spec
	// Small is a carrier of an ended root, and Live one of a root that is never revoked.
	Small, Live *apiv1.SpawnedCarrier
	rebound     *apiv1.SpawnedCarrier
	replays     []*apiv1.CommitRequest
}

// Deposit is a payment whose answer is the root's balance.
func Deposit(carrier *apiv1.SpawnedCarrier, key string) *apiv1.CommitRequest {
	return &apiv1.CommitRequest{Token: carrier.Token, Key: key, Payload: []byte(`{"to":"savings","cents":100}`)}
}

// Begin starts a cluster whose roots do not leave yet.
func Begin(t *testing.T, location string) *Story {
	s := &Story{Spec: local.Spec{
		Dir: t.TempDir(), Archive: location, Colocate: true, Shards: 1, Services: fleet.StandIns(services...),
	}}
	s.Fleet = fleet.Start(t, s.Spec)
	s.Small, s.Live = s.Root("small", 2, services...)[0], s.Root("live", 3, services...)[0]
	s.pay(s.Small, "one")
	s.pay(s.Live, "one")
	return s
}

func (s *Story) pay(carrier *apiv1.SpawnedCarrier, key string) {
	s.Commit("payments", Deposit(carrier, key))
	s.replays = append(s.replays, Deposit(carrier, key))
}

// Restart stops the cluster, and brings it back with roots that leave soon.
func (s *Story) Restart() {
	s.Must(errors.Join(s.Cluster.Crashes(), s.Cluster.Stop()))
	s.Spec.ArchiveAfter = Soon
	s.Fleet = fleet.Start(s.T, s.Spec)
}

// Vouch says that every node's disk is current.
func (s *Story) Vouch() {
	for _, node := range s.Cluster.File.Nodes {
		request := &apiv1.VouchRequest{Node: node.Name, Note: "the store is down"}
		_, err := s.Client.Cluster(client.Options{Node: node.Name}).Vouch(s.Ctx, request)
		s.Must(err)
	}
}

// Tell runs the whole story, and returns the restored cluster.
func Tell(t *testing.T, location string) *Story {
	s := Begin(t, location)
	s.work()
	before := s.answers()
	if got := s.bill("holder").Receipt.GetResult(); string(got) != Secret {
		t.Fatalf("before it is archived, the replay has the answer %q", got)
	}
	s.Restart()
	s.AwaitArchived(len(ended) + quietRoots)
	s.sameAnswers(before, s.answers())
	s.checkLateCalls()

	certified, lost := s.certified(), s.export("live")
	s.pay(s.Live, "two")
	// The big root's first row is among the replays, and the one at billing is not.
	s.Until("the archive has the last row", func() bool { return s.Check().Rows == bigRows+uint64(len(s.replays)) })
	old := s.Fleet
	old.KillAll()
	s.Spec = local.Spec{Dir: t.TempDir(), RestoreFrom: location, ArchiveAfter: Soon}
	s.Fleet = fleet.Start(t, s.Spec)
	s.Spec.Archive = location
	s.sameAnswers(certified, s.certified())
	s.checkRestored(old.Client.Map().ClusterId, lost)
	return s
}

// work makes a root with few rows, one with many, a carrier with rows under two roots, and a long audit log.
func (s *Story) work() {
	permit := s.bill("holder").Permit
	_, err := s.Client.Sink("billing", client.Options{}).Settle(s.Ctx,
		&apiv1.SettleRequest{Permit: permit, Outcome: "committed", Result: []byte(Secret)})
	s.Must(err)

	s.rebound = s.Root("first", 1, services...)[0]
	s.Root("second", 1, services...)
	s.pay(s.rebound, "under the first")
	s.Must(s.Rebind(s.rebound, "second"))
	s.pay(s.rebound, "under the second")

	big := s.Root("big", 1, "payments")[0]
	bigKey := func(i int) string { return fmt.Sprint(strings.Repeat("k", 220), i) }
	s.Concurrently(bigRows, func(i int) error {
		_, err := s.Client.Commit(s.Ctx, "payments", Deposit(big, bigKey(i)))
		return err
	})
	s.replays = append(s.replays, Deposit(big, bigKey(0)))
	s.Concurrently(quietRoots, func(i int) error {
		name := fmt.Sprint("quiet-", i)
		request := &apiv1.CreateRootRequest{Root: name, Services: services, Labels: map[string]string{"kind": "quiet"}}
		if _, err := s.TryRoot(request, 1); err != nil {
			return err
		}
		_, err := s.Client.RevokeAndWait(s.Ctx, fleet.Revocation(name))
		if err == nil {
			_, err = s.Client.GetCertificate(s.Ctx, fleet.First(name))
		}
		return err
	})
	for _, root := range ended {
		s.Acknowledge(root)
	}
}

// Concurrently does n things, many at a time.
func (s *Story) Concurrently(n int, do func(i int) error) {
	const workers = 256
	failures := make([]error, workers)
	var working sync.WaitGroup
	for first := range workers {
		working.Go(func() {
			for i := first; i < n && failures[first] == nil; i += workers {
				failures[first] = do(i)
			}
		})
	}
	working.Wait()
	s.Must(errors.Join(failures...))
}

// bill asks for a permit, always with the same key.
func (s *Story) bill(holder string) *apiv1.AdmitResponse {
	digest := sha256.Sum256(nil)
	reply, err := s.Client.Sink("billing", client.Options{}).Admit(s.Ctx,
		&apiv1.AdmitRequest{Token: s.Small.Token, Key: "bill", PayloadDigest: digest[:], Holder: holder})
	s.Must(err)
	return reply
}

func (s *Story) export(root string) (rows []string) {
	for row, err := range s.Client.Acceptances(s.Ctx, fleet.First(root)) {
		s.Must(err)
		rows = append(rows, fmt.Sprint(row.Id, row.Key, row.Outcome, row.TimeMs, string(row.Result), row.AttemptId))
	}
	return rows
}

// certified returns the answers that outlive the cluster.
func (s *Story) certified() (answers []string) {
	add := func(answer any, err error) {
		s.Must(err)
		answers = append(answers, fmt.Sprint(answer))
	}
	for _, root := range ended {
		s.Certificate(root)
		add(s.Envelope(root), nil)
		add(s.Client.GetRoot(s.Ctx, &apiv1.RootEpoch{Root: root, Epoch: 1}))
		add(s.Client.GetRevocation(s.Ctx, fleet.First(root)))
		add(s.Client.ListCarriers(s.Ctx, fleet.First(root)))
		answers = append(answers, s.export(root)...)
	}
	for root, err := range s.Client.Roots(s.Ctx, &apiv1.ListRootsRequest{Labels: map[string]string{"kind": "quiet"}}) {
		add(root, err)
	}
	for request := (&apiv1.ListAuditEventsRequest{Action: "revoke"}); ; {
		page, err := s.Client.Cluster(client.Options{}).ListAuditEvents(s.Ctx, request)
		s.Must(err)
		for _, event := range page.Events {
			add(event, nil)
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return answers
		}
	}
}

func (s *Story) answers() []string {
	answers := s.certified()
	for _, request := range s.replays {
		answers = append(answers, s.Commit("payments", request).String())
	}
	return answers
}

func (s *Story) sameAnswers(want, got []string) {
	s.Helper()
	if len(got) != len(want) || len(want) < bigRows+2*quietRoots {
		s.Fatalf("there are %d answers, and there were %d", len(got), len(want))
	}
	for i := range want {
		if got[i] != want[i] {
			s.Fatalf("an answer was\n%.600s\nand is now\n%.600s", want[i], got[i])
		}
	}
}

// Check checks the archive offline.
func (s *Story) Check() *generations.Report {
	s.Helper()
	store := must.Get(objectstore.Open(s.Ctx, s.Spec.Archive))
	trust := must.Get(certificate.ReadTrust(s.Cluster.File.TrustFile))
	return must.Get(generations.Check(s.Ctx, store, trust, false))
}

// AwaitArchived waits until that many roots have left the nodes, and the archive is sound.
func (s *Story) AwaitArchived(roots int) {
	s.Helper()
	s.Until("the roots have left", func() bool {
		health, err := s.Client.Cluster(client.Options{}).GetHealth(s.Ctx, &apiv1.GetHealthRequest{})
		s.Must(err)
		busy := func(g *apiv1.GroupHealth) bool { return g.Archive.GetWaitingRoots() > 0 }
		return !slices.ContainsFunc(health.Groups, busy) && s.Check().Ledgers >= uint64(roots)
	})
	if report := s.Check(); report.ProblemCount > 0 {
		s.Fatalf("the archive has problems: %v", report.Problems)
	}
}

// checkLateCalls sends what comes for roots that have left.
func (s *Story) checkLateCalls() {
	replay := s.bill("another holder")
	if replay.Receipt.GetOutcome() != "committed" || len(replay.Receipt.Result) > 0 {
		s.Fatalf("the replay of an archived external effect got %v", replay)
	}
	s.RefusedEverywhere("payments", Deposit(s.Small, "never used"))
	s.RefusedEverywhere("payments", Deposit(s.rebound, "never used"))
	_, err := s.SettledAt(s.Nodes("payments")[0], "payments", fleet.Effect(s.Small, "one"))
	s.Want(err, reason.KeyReused)
	_, err = s.TryRoot(&apiv1.CreateRootRequest{Root: "small", Services: services}, 0)
	s.Want(err, reason.Revoked)
	s.Want(s.Rebind(s.Small, "live"), reason.Revoked)
	s.Must(s.Rebind(s.rebound, "second"))
	s.Acknowledge("big")
	grant, err := s.Client.Reauthorize(s.Ctx, &apiv1.ReauthorizeRequest{Root: "big", AfterEpoch: 1})
	if grant.GetEpoch() != 2 {
		s.Fatalf("reauthorizing an archived root got %v, %v", grant, err)
	}
}

// checkRestored looks at the root that was live when its cluster was lost.
func (s *Story) checkRestored(lostCluster string, rows []string) {
	_, err := s.SettledAt(s.Nodes("payments")[0], "payments", Deposit(s.Live, "three"))
	s.Want(err, reason.Unauthenticated)
	c := s.Certified("live", s.Live, certificate.Indeterminate, 0)
	if !c.Final || !c.Forced || c.Incomplete == nil || c.Incomplete.Cluster != lostCluster || len(c.Carriers) != 3 {
		s.Fatalf("the lost root has the certificate %+v", c)
	}
	if state := must.Get(s.Client.GetRevocation(s.Ctx, fleet.First("live"))); !state.Forced || !state.Incomplete {
		s.Fatalf("the lost root has the state %v", state)
	}
	if got := s.export("live"); len(got) != len(rows)+1 || got[0] != rows[0] {
		s.Fatalf("the lost root had the rows %v and one more, and has %v", rows, got)
	}
	_, err = s.TryRoot(&apiv1.CreateRootRequest{Root: "live", Services: services}, 0)
	s.Want(err, reason.Revoked)

	grant, err := s.Client.Reauthorize(s.Ctx, &apiv1.ReauthorizeRequest{Root: "live", AfterEpoch: 1})
	s.Must(err)
	spawned, err := s.Client.Spawn(s.Ctx, &apiv1.SpawnRequest{
		Token: grant.Token, Carriers: []*apiv1.CarrierSpec{{Name: "heir", Kind: "task", Services: services}},
	})
	s.Must(err)
	balance := s.Commit("payments", Deposit(spawned.Carriers[0], "one")).Receipt.Result
	if !strings.Contains(string(balance), "300") {
		s.Fatalf("after two deposits before the loss and one after it, the balance is %s", balance)
	}
	s.Until("the lost roots are archived too", func() bool {
		return s.Check().Certificates == uint64(len(ended)+quietRoots+2)
	})
	if report := s.Check(); report.ProblemCount > 0 || report.Generations != 2 || report.AuditBlocks == 0 {
		s.Fatalf("the restored archive: %+v", report)
	}
	s.Certified("live", s.Live, certificate.Indeterminate, 0)
}
