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
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A node that answers may still be of no use to its groups. An idle follower writes nothing, and sends nothing to the
// other followers, so a stalled disk or a broken link shows only when it is tried.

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
	return s.inspectFor(ctx, m, &pb.Examination{})
}

func (s *Server) inspectFor(ctx context.Context, m *topology.Map, wanted *pb.Examination) *cluster {
	probe := &pb.Probe{Nonce: rand.Uint64(), Examination: wanted}
	others, hidden := s.findNodes(ctx)
	for _, id := range append(slices.Clip(others), s.config.Self) {
		probe.Examination.Peers = append(probe.Examination.Peers, uint64(id))
	}
	probe.Version = s.config.Cache.State().Version
	own := make(chan *pb.Probe, 1)
	go func() { own <- s.examine(ctx, probe) }()
	var statuses []*apiv1.NodeStatus
	for _, answer := range s.collect(ctx, others, probe, examinationTime+statusTimeout) {
		statuses = append(statuses, answer.Status)
	}
	c := assemble(m, append(statuses, (<-own).Status))
	c.hidden = map[string]string{}
	for _, id := range hidden {
		c.hidden[m.NodeName(id)] = m.NodeName(s.config.Self)
	}
	return c
}

// findNodes returns the other nodes that answer within statusTimeout, and those that answer only them.
// They try the silent ones during its second half, so a node that is down costs no more time.
func (s *Server) findNodes(ctx context.Context) (up, hidden []topology.NodeID) {
	all, probe := s.others(), &pb.Probe{Nonce: rand.Uint64(), Version: s.config.Cache.State().Version}
	up = slices.Collect(maps.Keys(s.collect(ctx, all, probe, statusTimeout/2)))
	silent := slices.DeleteFunc(all, func(id topology.NodeID) bool { return slices.Contains(up, id) })
	if len(silent) == 0 {
		return up, nil
	}
	late := make(chan map[topology.NodeID]*pb.Probe, 1)
	go func() { late <- s.collect(ctx, silent, probe, statusTimeout/2) }()
	try := &pb.Probe{Nonce: rand.Uint64(), Version: probe.Version, Examination: &pb.Examination{}}
	for _, id := range silent {
		try.Examination.Unheard = append(try.Examination.Unheard, uint64(id))
	}
	var heard []uint64
	for _, answer := range s.collect(ctx, up, try, statusTimeout/2) {
		heard = append(heard, answer.Examination.GetUnheard()...)
	}
	answeredLate := <-late
	for _, id := range silent {
		if answeredLate[id] != nil {
			up = append(up, id)
		} else if slices.Contains(heard, uint64(id)) {
			hidden = append(hidden, id)
		}
	}
	return up, hidden
}

// tryUnheard returns those of the nodes that answer this one. Most are down, so it waits for long only in an
// examination that waits for peers anyway.
func (s *Server) tryUnheard(ctx context.Context, asked *pb.Examination) *pb.Examination {
	patience := statusTimeout / 3
	if len(asked.Peers) > 0 {
		patience = examinationTime
	}
	nodes := slices.DeleteFunc(s.others(), func(id topology.NodeID) bool {
		return !slices.Contains(asked.Unheard, uint64(id))
	})
	found, probe := &pb.Examination{}, &pb.Probe{Nonce: rand.Uint64(), Version: s.config.Cache.State().Version}
	for id := range s.collect(ctx, nodes, probe, patience) {
		found.Unheard = append(found.Unheard, uint64(id))
	}
	return found
}

// onceSureOfSilence is for a check that takes a silent node for stopped. A busy one can miss an inspection, so it is
// asked once more, for longer, by this node and by the others.
func (s *Server) onceSureOfSilence(ctx context.Context, name string, check func(*cluster) error) func(*cluster) error {
	return func(c *cluster) error {
		if err := check(c); err != nil || c.nodes[name] != nil {
			return err
		}
		node, err := control.FindNode(s.config.Cache.Map().Proto, name)
		if err != nil {
			return err
		}
		probe := &pb.Probe{Nonce: rand.Uint64(), Version: s.config.Cache.State().Version}
		heard := make(chan bool, 1)
		go func() { heard <- s.othersHear(ctx, c, node.Id) }()
		answers := s.collect(ctx, []topology.NodeID{topology.NodeID(node.Id)}, probe, examinationTime)
		switch hidden := <-heard; {
		case len(answers) > 0:
			return errFitful(name)
		case hidden:
			c.hidden[name] = s.config.Cache.Map().NodeName(s.config.Self)
			return check(c)
		}
		return nil
	}
}

// othersHear reports that a silent node answers one of those that were inspected, within examinationTime.
func (s *Server) othersHear(ctx context.Context, c *cluster, silent uint64) bool {
	m := s.config.Cache.Map()
	up := slices.DeleteFunc(s.others(), func(id topology.NodeID) bool { return c.nodes[m.NodeName(id)] == nil })
	try := &pb.Probe{
		Nonce: rand.Uint64(), Version: s.config.Cache.State().Version,
		Examination: &pb.Examination{Peers: []uint64{silent}, Unheard: []uint64{silent}},
	}
	for _, answer := range s.collect(ctx, up, try, examinationTime+statusTimeout) {
		if slices.Contains(answer.Examination.GetUnheard(), silent) {
			return true
		}
	}
	return false
}

// examine answers a probe once the disk has synced, and those of its peers that share a group with this node have
// answered, or the time is up.
func (s *Server) examine(ctx context.Context, asked *pb.Probe) *pb.Probe {
	checked := s.checkStore(ctx, topology.GroupID(asked.Examination.CheckStore))
	ctx, cancel := context.WithTimeout(ctx, examinationTime)
	defer cancel()
	written, synced := context.WithCancel(context.Background())
	defer synced()
	s.config.Host.TryDisk(synced)

	found := make(chan *pb.Examination, 1)
	go func() { found <- s.tryUnheard(ctx, asked.Examination) }()

	m := s.config.Cache.Map()
	peers := slices.DeleteFunc(s.others(), func(id topology.NodeID) bool {
		shares := func(g *topology.Group) bool {
			return slices.Contains(g.Members, id) && slices.Contains(g.Members, s.config.Self)
		}
		return !slices.Contains(asked.Examination.Peers, uint64(id)) || !slices.ContainsFunc(m.Groups, shares)
	})
	heard := s.collect(ctx, peers, &pb.Probe{Nonce: rand.Uint64(), Version: s.config.Cache.State().Version},
		examinationTime)
	for _, done := range []<-chan struct{}{written.Done(), checked} {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
	answer := s.answer(asked)
	answer.Examination = <-found
	answer.Status.DiskStalled = written.Err() == nil
	answer.Status.Unreachable = names(m, slices.DeleteFunc(peers, func(id topology.NodeID) bool {
		return heard[id] != nil
	}))
	return answer
}

// unfit says why no group can count on a node, or is empty.
func (c *cluster) unfit(node string) string {
	switch status := c.nodes[node]; {
	case c.hidden[node] != "":
		return "runs, but does not answer " + c.hidden[node] + "; check the link between them"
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
