package field

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

// The sinks reach only an authority replica that has missed the revoke. The reply that
// is held for 20 s is the test of the same name in internal/core/sink.
//
// https://github.com/openfga/openfga/pull/2843
func TestFreshnessJudgedByArrivalTime(t *testing.T) {
	s := start(t, local.Spec{Services: fleet.StandIns("tickets")})
	carrier := s.Root("r", 1, "tickets")[0]
	lagging := without(s.Nodes("authority"), s.leader("authority.0", s.Nodes("authority")))[0]
	s.cutOff(append(s.Nodes("tickets"), lagging)...)
	s.revokeUnheard("r", carrier, lagging)
}

// The old leader's disk stalls, and the sinks reach no other authority node. In the
// second case it does not hear that it has been replaced, either.
//
// https://github.com/etcd-io/etcd/issues/15247
func TestDeposedLeader(t *testing.T) {
	for name, told := range map[string]bool{"told": true, "never told": false} {
		t.Run(name, func(t *testing.T) {
			s := startWithHooks(t, local.Spec{Services: fleet.StandIns("tickets")})
			carrier := s.Root("r", 1, "tickets")[0]
			old, sinks := s.leader("authority.0", s.Nodes("authority")), s.Nodes("tickets")
			others := without(s.Nodes("authority"), old)
			s.setDisk(stalledDisk, old)
			s.cutOff(others...)
			if told {
				s.proxy.Route(func(a, b string) bool {
					return a == old || b == old || slices.Contains(sinks, a) == slices.Contains(sinks, b)
				})
			}
			// Only a write shows that a disk has stalled.
			writes := 0
			s.Until("another node leads", func() bool {
				writes++
				s.Root(fmt.Sprint("write-", writes), 0, "tickets")
				return slices.ContainsFunc(s.health(others[0]).GetGroups(), func(g *apiv1.GroupHealth) bool {
					return g.Name == "authority.0" && slices.Contains(others, g.Leader)
				})
			})
			if told { // It goes on hearing of its successor, but cannot pass the sinks' calls on to it.
				s.proxy.Route(func(from, to string) bool {
					return to == old || slices.Contains(others, from) == slices.Contains(others, to)
				})
			}
			s.revokeUnheard("r", carrier, old)
		})
	}
}

// revokeUnheard revokes a root whose sinks reach only an authority node that is out of date. They may use up
// their lease and no more. Once all is healed, the certificate must count what they accepted meanwhile.
func (s *site) revokeUnheard(root string, carrier *apiv1.SpawnedCarrier, outOfDate string) {
	s.Pending(fleet.Revocation(root))
	expiry, sink := time.Now().Add(s.Lease()), s.Nodes("tickets")[0]
	var tried []*apiv1.CommitRequest
	s.Until("the lease is over", func() bool {
		tried = append(tried, fleet.Effect(carrier, fmt.Sprint("k", len(tried))))
		_, err := s.CommitAt(sink, "tickets", tried[len(tried)-1])
		s.check(err == nil || fleet.Passing(err), "a sink that cannot know of the revoke answered %v", err)
		return time.Now().After(expiry)
	})
	s.StaleEverywhere("tickets", fleet.Effect(carrier, "late"))
	s.check(!s.Certified(root, carrier, certificate.Indeterminate, 0).Final, "final with no fence")

	s.setDisk(soundDisk, outOfDate)
	s.heal()
	s.Acknowledge(root)
	s.RefusedEverywhere("tickets", fleet.Effect(carrier, "late"))
	accepted, bucket := uint64(0), certificate.Rejected
	for _, request := range tried {
		if reply, err := s.Client.Commit(s.Ctx, "tickets", request); err != nil {
			s.Want(err, reason.Revoked)
		} else {
			s.check(reply.Replayed, "%s was accepted after the acknowledgement", request.Key)
			accepted, bucket = accepted+1, certificate.AcceptedBeforeCut
		}
	}
	s.Logf("%d of %d effects were accepted between the cut and the fence", accepted, len(tried))
	s.Certified(root, carrier, bucket, accepted)
}

// The fence misses each replica in turn, and then all three.
//
// https://github.com/apache/bookkeeper/issues/2614
func TestReadBeforeFence(t *testing.T) {
	s := start(t, local.Spec{Services: fleet.StandIns("tickets"), Lease: longLease})
	for _, unfenced := range s.Nodes("tickets") {
		carrier := s.Root(unfenced, 1, "tickets")[0]
		s.cutOff(unfenced)
		s.Acknowledge(unfenced)
		envelope := s.Envelope(unfenced)
		_, err := s.CommitAt(unfenced, "tickets", fleet.Effect(carrier, "k"))
		s.check(fleet.Passing(err), "%s has not seen the fence, and answered %v", unfenced, err)
		s.heal()
		s.RefusedEverywhere("tickets", fleet.Effect(carrier, "k"))
		s.Certified(unfenced, carrier, certificate.Rejected, 0)
		s.check(s.Envelope(unfenced) == envelope, "the certificate changed")
		s.awaitRecovery()
	}

	carrier := s.Root("r", 1, "tickets")[0]
	s.cutOff(s.Nodes("tickets")...)
	s.Pending(fleet.Revocation("r"))
	s.Certified("r", carrier, certificate.Indeterminate, 0)
	_, err := s.CommitAt(s.Nodes("tickets")[0], "tickets", fleet.Effect(carrier, "k"))
	s.check(err == nil || fleet.Passing(err), "an unfenced partition answered %v", err)
	s.heal()
	s.Acknowledge("r")
	// A new leader has no view, so after an election it refuses even within the lease.
	if _, again := s.Client.Commit(s.Ctx, "tickets", fleet.Effect(carrier, "k")); err != nil && again != nil {
		s.Certified("r", carrier, certificate.Rejected, 0)
	} else {
		s.Certified("r", carrier, certificate.AcceptedBeforeCut, 1)
	}
}

// https://github.com/etcd-io/etcd/issues/13509
// https://github.com/etcd-io/etcd/issues/10166
func TestLostDiskSameIdentity(t *testing.T) {
	spec := local.Spec{Services: fleet.StandIns("tickets")}
	for name, files := range map[string]string{"the disk": "*", "the log": "log/*.wal"} {
		loss := damage{files: []string{files}, do: os.RemoveAll}
		t.Run(name+" of the leaders", func(t *testing.T) { start(t, spec).loseOneCopy(loss) })
		t.Run(name+" of every sink", func(t *testing.T) { start(t, spec).loseEveryCopy(loss) })
	}
}

func (s *site) restartAfter(loss damage, nodes ...string) {
	for _, node := range nodes {
		s.harm(node, loss)
	}
	s.Each(s.Cluster.Restart, nodes...)
}

func (s *site) loseOneCopy(loss damage) {
	carrier := s.Root("r", 1, "tickets")[0]
	receipt := s.Commit("tickets", fleet.Effect(carrier, "k")).Receipt
	s.restartAfter(loss, s.leader("authority.0", s.Nodes("authority")), s.leader("tickets.0", s.Nodes("tickets")))
	s.Acknowledge("r")
	envelope := s.Envelope("r")
	s.awaitRecovery()
	s.Certified("r", carrier, certificate.AcceptedBeforeCut, 1)
	s.check(s.Envelope("r") == envelope, "the repaired leader serves another certificate")
	s.ReplayedEverywhere("tickets", fleet.Effect(carrier, "k"), receipt)
}

func (s *site) loseEveryCopy(loss damage) {
	carrier, sinks := s.Root("r", 1, "tickets")[0], s.Nodes("tickets")
	s.Commit("tickets", fleet.Effect(carrier, "k"))
	s.restartAfter(loss, sinks...)
	s.Pending(fleet.Revocation("r"))
	s.Until("the replicas have heard from each other", func() bool {
		s.Certified("r", carrier, certificate.Indeterminate, 0)
		return strings.Count(s.problems(sinks[0]), "has not caught up") == len(sinks)
	})
	noneAnswers := func() {
		for _, node := range sinks {
			_, err := s.CommitAt(node, "tickets", fleet.Effect(carrier, "k"))
			s.check(fleet.Passing(err), "%s has no ledger, and answered %v", node, err)
		}
	}
	noneAnswers()
	// Nor may another start make them forget what they have lost.
	s.Each(s.Cluster.Restart, sinks...)
	s.awaitProblem(sinks[0], "has not caught up")
	noneAnswers()
	s.check(!s.Certified("r", carrier, certificate.Indeterminate, 0).Final, "final with no copy of the ledger")
}
