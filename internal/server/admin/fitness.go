package admin

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A node that answers may still be of no use to its groups. An idle follower writes nothing, and sends nothing to the
// other followers, so a stalled disk or a broken link shows only when it is tried. Release 0.4.0 does not try.

const (
	// examinationTime is how long a disk has to sync, and a peer to answer.
	examinationTime = 2 * time.Second
	maxExaminations = 64
)

// examiner has the nonces of the examinations under way. Their probes are sent again while they run.
type examiner struct {
	mu      sync.Mutex
	running []uint64
}

func (e *examiner) begin(nonce uint64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.running) >= maxExaminations || slices.Contains(e.running, nonce) {
		return false
	}
	e.running = append(e.running, nonce)
	return true
}

func (e *examiner) end(nonce uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.running = slices.DeleteFunc(e.running, func(running uint64) bool { return running == nonce })
}

// inspect finds the nodes that answer, and has them try their disks and their links to each other.
func (s *Server) inspect(ctx context.Context, m *topology.Map) *cluster {
	probe := &pb.Probe{Nonce: rand.Uint64(), Examination: &pb.Examination{}}
	up := slices.Sorted(maps.Keys(s.survey(ctx, nil)))
	for _, id := range up {
		probe.Examination.Peers = append(probe.Examination.Peers, uint64(id))
	}
	probe.Version = s.config.Cache.State().Version
	own := make(chan *pb.Probe, 1)
	go func() { own <- s.examine(ctx, probe) }()
	others := slices.DeleteFunc(up, func(id topology.NodeID) bool { return id == s.config.Self })
	var statuses []*apiv1.NodeStatus
	for _, answer := range s.collect(ctx, others, probe, examinationTime+statusTimeout) {
		statuses = append(statuses, answer.Status)
	}
	return assemble(m, append(statuses, (<-own).Status))
}

// examine answers a probe once the disk has synced, and those of its peers that share a group with this node have
// answered, or the time is up.
func (s *Server) examine(ctx context.Context, asked *pb.Probe) *pb.Probe {
	ctx, cancel := context.WithTimeout(ctx, examinationTime)
	defer cancel()
	written, synced := context.WithCancel(context.Background())
	defer synced()
	s.config.Host.TryDisk(synced)

	m := s.config.Cache.Map()
	peers := slices.DeleteFunc(s.others(), func(id topology.NodeID) bool {
		shares := func(g *topology.Group) bool {
			return slices.Contains(g.Members, id) && slices.Contains(g.Members, s.config.Self)
		}
		return !slices.Contains(asked.Examination.Peers, uint64(id)) || !slices.ContainsFunc(m.Groups, shares)
	})
	heard := s.collect(ctx, peers, &pb.Probe{Nonce: rand.Uint64(), Version: s.config.Cache.State().Version},
		examinationTime)
	select {
	case <-written.Done():
	case <-ctx.Done():
	}
	answer := s.answer(asked)
	answer.Status.DiskStalled = written.Err() == nil
	answer.Status.Unreachable = names(m, slices.DeleteFunc(peers, func(id topology.NodeID) bool {
		return heard[id] != nil
	}))
	return answer
}

// unfit says why no group can count on a node, or is empty.
func (c *cluster) unfit(node string) string {
	switch status := c.nodes[node]; {
	case status == nil:
		return "does not answer"
	case status.Stopping:
		return "is stopping"
	case status.DiskStalled:
		return "has a stalled disk"
	}
	return ""
}

// unfitForMore says why a node cannot take another replica, or is empty.
func (c *cluster) unfitForMore(node string) string {
	if problem := c.unfit(node); problem != "" || !c.nodes[node].LowOnDisk {
		return problem
	}
	return "is low on disk"
}

// brokenLinks says which of some nodes a node that answers cannot reach, or is empty. It leaves out those that
// have stopped answering everybody.
func (c *cluster) brokenLinks(node string, among []string) string {
	silent := slices.DeleteFunc(slices.Clone(c.nodes[node].Unreachable), func(peer string) bool {
		return c.nodes[peer] == nil || !slices.Contains(among, peer)
	})
	if len(silent) == 0 {
		return ""
	}
	return "cannot reach " + strings.Join(silent, ", ")
}
