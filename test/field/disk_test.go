package field

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

// everywhere has three processes, each of which leads a shard and a partition of each service.
var everywhere = local.Spec{Colocate: true, Shards: 3, Partitions: 3}

func TestALeaderWhoseDiskStallsStepsDown(t *testing.T) {
	s := startWithHooks(t, local.Spec{Colocate: true})
	traffic, nodes := s.Traffic(4, rest), s.Nodes("tickets")
	for _, group := range []string{"tickets.0", "authority.0"} {
		stalled := s.leader(group, nodes)
		s.setDisk(stalledDisk, stalled)
		writes := 0
		s.Until(stalled+" has stepped down from "+group, func() bool {
			writes++
			s.Root(fmt.Sprint(group, "-", writes), 0, "tickets")
			return s.leader(group, nodes) != stalled
		})
		traffic.Revoke(1)
		traffic.Progress()
		s.setDisk(soundDisk, stalled)
		s.awaitRecovery()
	}
	traffic.Finish()
}

// One member's disk is enough, whether it leads the group or not.
func TestANearlyFullDiskKeepsRoomForRevokes(t *testing.T) {
	s := startWithHooks(t, everywhere)
	traffic, nodes := s.Traffic(6, rest), s.Nodes("tickets")
	revoked, spared := s.Root("revoked", 1, fleet.Services...)[0], s.Root("spared", 1, fleet.Services...)[0]
	receipt := s.Commit("tickets", fleet.Effect(revoked, "old")).Receipt
	s.setDisk(fullDisk, nodes[0])
	s.awaitProblem(nodes[1], "node "+nodes[0]+" is low on disk")

	refused, tries := map[string]*apiv1.CommitRequest{}, 0
	for _, service := range fleet.Services {
		s.Until(service+" refuses effects", func() bool {
			tries++
			refused[service] = fleet.Effect(spared, fmt.Sprint("k", tries))
			_, err := s.CommitAt(nodes[1], service, refused[service])
			return reason.Of(err) == reason.Overloaded && strings.Contains(err.Error(), "disk")
		})
	}
	s.Until("spawns are refused", func() bool {
		tries++
		answer := make(chan error, 1)
		s.Client.SpawnFunc(s.Ctx, spawnRequest(spared, fmt.Sprint("child-", tries), "mail"), client.Options{Once: true},
			func(_ *apiv1.SpawnResponse, err error) { answer <- err })
		return reason.Of(<-answer) == reason.Overloaded
	})
	s.ReplayedEverywhere("tickets", fleet.Effect(revoked, "old"), receipt)
	s.Acknowledge("revoked")
	s.Certified("revoked", revoked, certificate.AcceptedBeforeCut, 1)
	s.RefusedEverywhere("tickets", fleet.Effect(revoked, "new"))

	s.setDisk(soundDisk, nodes[0])
	for service, request := range refused {
		s.check(!s.Commit(service, request).Replayed, "an effect that %s refused had happened", service)
	}
	traffic.Finish()
	s.Acknowledge("spared")
	for _, carrier := range s.Certificate("spared").Carriers {
		s.check(carrier.Name != fmt.Sprint("child-", tries), "a spawn that was refused had happened")
	}
}

func TestAFailedSyncStopsTheNode(t *testing.T) {
	s := startWithHooks(t, everywhere)
	traffic, victim := s.Traffic(6, rest), s.Nodes("tickets")[1]
	s.setDisk(failingDisk, victim)
	s.Until(victim+" has stopped", func() bool { return s.Cluster.PID(victim) == 0 })
	crash := fmt.Sprint(s.Cluster.Crashes())
	s.check(strings.Contains(crash, "exit status 1") && strings.Contains(crash, "the sync failed"),
		"the crashes are: %s", crash)
	traffic.Revoke(3)
	traffic.Progress()

	s.setDisk(soundDisk, victim)
	s.Must(s.Cluster.Restart(victim))
	s.awaitRecovery()
	traffic.Finish()
}
