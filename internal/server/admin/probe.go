package admin

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// A frame is frameTag, frameVersion and a pb.Probe. No frame of package replica starts with the tag.
	frameTag     = 0xAD
	frameVersion = 1

	maxQuestions = 256
	// resendInterval covers a frame that was dropped while a connection was being made.
	resendInterval = statusTimeout / 4
	mapInterval    = 2 * time.Millisecond
	gossipFanout   = 3
)

type question struct {
	from  topology.NodeID
	probe *pb.Probe
}

// Receive takes a frame from another node, and reports whether it was meant for this package. It never blocks.
func (s *Server) Receive(from topology.NodeID, frame []byte) bool {
	if len(frame) < 2 || frame[0] != frameTag {
		return false
	}
	probe := &pb.Probe{}
	if frame[1] != frameVersion || proto.Unmarshal(frame[2:], probe) != nil {
		return true
	}
	if probe.State != nil && s.config.Peers.IsAuthority(from) {
		if err := s.config.Cache.Adopt(probe.State); err != nil {
			s.config.Log.Warn("ignoring another node's cluster map", "node", from, "error", err)
		}
	}
	queue := s.questions
	if probe.Status != nil {
		answers, running := s.surveys.Load(probe.Nonce)
		if !running {
			return true
		}
		queue = answers.(chan question)
		s.limitToSender(from, probe.Status)
	}
	select {
	case queue <- question{from, probe}:
	default:
	}
	return true
}

// limitToSender keeps a node from answering as another, or for a group that it is not in.
func (s *Server) limitToSender(from topology.NodeID, status *apiv1.NodeStatus) {
	status.Id, status.Name = uint64(from), s.config.Cache.Map().NodeName(from)
	status.Replicas = slices.DeleteFunc(status.Replicas, func(r *apiv1.ReplicaStatus) bool {
		return !s.config.Peers.IsReplica(from, topology.GroupID(r.Group))
	})
	for _, r := range status.Replicas {
		r.Node = status.Name
	}
}

func (s *Server) send(to topology.NodeID, probe *pb.Probe) {
	frame, err := proto.MarshalOptions{}.MarshalAppend([]byte{frameTag, frameVersion}, probe)
	if err != nil {
		s.config.Log.Error("cannot encode a probe", "error", err)
		return
	}
	s.config.Network.Send(to, replica.LaneUrgent, frame)
}

func (s *Server) answerQuestions(ctx context.Context) {
	var examining sync.WaitGroup
	defer examining.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case q := <-s.questions:
			if q.probe.Trial != nil {
				examining.Go(func() { s.send(q.from, s.answer(q.probe)) }) // It may wait for an edge.
			} else if q.probe.TopRequest != nil {
				examining.Go(func() { s.tellTraffic(q.from, q.probe) })
			} else if q.probe.Note.GetForWitnesses() {
				s.testify(q)
			} else if q.probe.Examination == nil {
				s.takeDebt(q.from, q.probe.Owed)
				if q.probe.Drain != nil && s.config.Peers.IsAuthority(q.from) {
					s.drains.take(q.probe.Drain)
				}
				answer := s.answer(q.probe)
				answer.Note = s.hear(q.from, q.probe.Note)
				s.send(q.from, answer)
			} else if s.examiner.begin(q.probe.Nonce) {
				examining.Go(func() {
					defer s.examiner.end(q.probe.Nonce)
					s.send(q.from, s.examine(ctx, q.probe))
				})
			}
		}
	}
}

func (s *Server) answer(asked *pb.Probe) *pb.Probe {
	state := s.config.Cache.State()
	answer := &pb.Probe{Nonce: asked.Nonce, Version: state.Version, Status: s.status()}
	if !s.hasMap(state, asked.State != nil) {
		answer.Version--
	}
	if trial := asked.Trial; trial != nil {
		answer.Refusal, answer.Proxy = s.try(trial), s.proxyOf(trial.Service)
	}
	if asked.Version < state.Version && s.config.Authority {
		answer.State = state
	}
	return answer
}

// hasMap reports whether the node's replicas have the state's map. They get it a moment after the cache, and until
// then a sink still admits what an operator, who takes this node's answer for its word, has just forbidden.
func (s *Server) hasMap(state *pb.ControlState, worthWaiting bool) bool {
	for waited := time.Duration(0); s.config.Host.Map().Proto.Version < state.Map.Version; waited += mapInterval {
		if !worthWaiting || waited >= statusTimeout/2 {
			return false
		}
		time.Sleep(mapInterval)
	}
	return true
}

// survey asks every node about itself, and offers it news, which may be nil. It
// returns the answers that came in time, this node's among them.
func (s *Server) survey(ctx context.Context, news *pb.ControlState) map[topology.NodeID]*pb.Probe {
	return s.askAll(ctx, &pb.Probe{State: news})
}

func (s *Server) askAll(ctx context.Context, probe *pb.Probe) map[topology.NodeID]*pb.Probe {
	return s.ask(ctx, s.others(), probe)
}

// ask is askAll for this node and some others.
func (s *Server) ask(ctx context.Context, others []topology.NodeID, probe *pb.Probe) map[topology.NodeID]*pb.Probe {
	probe.Nonce, probe.Version = rand.Uint64(), s.config.Cache.State().Version
	own := s.answer(probe)
	answers := s.collect(ctx, others, probe, statusTimeout)
	answers[s.config.Self] = own
	return answers
}

// collect sends a probe with a fresh nonce to other nodes, and returns the answers that came in time.
func (s *Server) collect(
	ctx context.Context, others []topology.NodeID, probe *pb.Probe, patience time.Duration,
) map[topology.NodeID]*pb.Probe {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.collectSome(ctx, others, len(others), probe)
}

// collectSome returns once it has enough answers, or ctx ends.
func (s *Server) collectSome(
	ctx context.Context, others []topology.NodeID, enough int, probe *pb.Probe,
) map[topology.NodeID]*pb.Probe {
	arrivals := make(chan question, 2*len(others))
	s.surveys.Store(probe.Nonce, arrivals)
	defer s.surveys.Delete(probe.Nonce)

	answers := map[topology.NodeID]*pb.Probe{}
	resend := time.NewTimer(0)
	defer resend.Stop()
	for len(answers) < enough {
		select {
		case <-ctx.Done():
			return answers
		case a := <-arrivals:
			if slices.Contains(others, a.from) {
				answers[a.from] = a.probe
			}
		case <-resend.C:
			resend.Reset(resendInterval)
			for _, id := range others {
				if answers[id] == nil {
					s.send(id, probe)
				}
			}
		}
	}
	return answers
}

// gossip asks a few authority nodes for a newer state. A node whose map is old may not
// know where the control group is now, or that a member it waits for was removed.
// An authority node also offers its own: one whose disk was wiped may have no address to ask at, and until that one
// has answered the others' polls, the control group has no leader to inform it.
func (s *Server) gossip() {
	others := slices.DeleteFunc(s.others(), func(id topology.NodeID) bool { return !s.config.Peers.IsAuthority(id) })
	state := s.config.Cache.State()
	probe := &pb.Probe{Version: state.Version}
	if s.config.Authority {
		probe.State = state
	}
	for _, i := range rand.Perm(len(others))[:min(gossipFanout, len(others))] {
		s.send(others[i], probe)
	}
}

func (s *Server) others() []topology.NodeID {
	var ids []topology.NodeID
	for _, n := range s.config.Cache.Map().Proto.Nodes {
		if id := topology.NodeID(n.Id); !n.Removed && id != s.config.Self {
			ids = append(ids, id)
		}
	}
	return ids
}
