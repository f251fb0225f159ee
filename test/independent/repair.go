package main

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
)

// A node's replicas move after repairAfter of silence. A fault waits for that for at most repairWait.
const repairAfter, repairWait = 10 * time.Second, 30 * time.Second

var silence = faultKind{"silent until it is repaired around", 3, (*blow).silence}

// replicas gives groups five members for an odd seed, and three for an even one.
func (s *site) replicas() int { return 3 + 2*int(s.seed%2) }

func (s *site) hastenRepair(ctx context.Context) {
	s.persist(ctx, "turning repair on", func() (bool, error) {
		_, err := s.command(ctx, "node", "repair", "on", "--after", repairAfter.String())
		return err == nil, err
	})
}

// silence brings the victim back once a group has left it, and so while others are on their way.
func (b *blow) silence() error {
	// The spare node has nothing to move.
	if leader := b.findLeader(); leader != nil {
		b.aimAt(leader)
	}
	if b.random.oneIn(2) {
		b.kill(b.victim)
		b.awaitRepair()
		return b.run(b.victim)
	}
	b.signal(syscall.SIGSTOP, b.victim)
	b.awaitRepair()
	b.signal(syscall.SIGCONT, b.victim)
	return nil
}

// awaitRepair does not require one, since an earlier fault may have left the groups without a standby.
func (b *blow) awaitRepair() {
	waiting, stop := context.WithTimeout(b.ctx, repairWait)
	defer stop()
	for most := 0; sleep(waiting, 250*time.Millisecond); {
		asked := client.Options{Once: true, Timeout: time.Second, Node: pick(b.random, b.others).name}
		known, err := b.clients[0].Cluster(asked).GetMap(waiting, &apiv1.GetMapRequest{})
		if err != nil {
			continue
		}
		held := groupsOn(known.Map, b.victim.name)
		if held < most {
			b.count(repairsCount, 1)
			return
		}
		most = held
	}
}

func groupsOn(known *apiv1.ClusterMap, name string) (groups int) {
	for _, n := range known.Nodes {
		for _, group := range known.Groups {
			if n.Name == name && slices.Contains(group.Members, n.Id) {
				groups++
			}
		}
	}
	return groups
}
