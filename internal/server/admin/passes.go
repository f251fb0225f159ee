package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// reportAgainWait is the time that a sender has to report again when the nodes that knew of it have restarted.
const reportAgainWait = 5 * limits.UnfencedPass

// OutlastPasses waits until no request without a token can pass at the services, which the state suspends,
// and until those that did pass have ended. It returns the services at which that is not so when ctx ends.
func (s *Server) OutlastPasses(ctx context.Context, state *pb.ControlState, of topology.Scope) []string {
	heard := newPasses(state, of)
	if len(heard.services) == 0 || s.config.Cache.Adopt(state) != nil {
		return heard.services
	}
	answers := s.survey(ctx, state)
	heard.add(answers, time.Now())
	// The end of observe mode has outlasted the last pass, but not the request that it let through.
	if len(observedAmong(state, of)) > 0 {
		left := time.Until(s.config.Cache.UnsuspendedLeasesEnd())
		if len(s.withJustRemoved(behind(state, answers))) > 0 && left > 0 && !pause.For(ctx, left) {
			return heard.services
		}
		// A node that is still silent is found out during the wait, or a short call could never succeed.
		expiry := time.Now().Add(passWait)
		answers = s.survey(ctx, nil)
		heard.add(answers, time.Now())
		pause.For(ctx, time.Until(expiry))
		answering := slices.DeleteFunc(s.others(), func(id topology.NodeID) bool { return answers[id] == nil })
		heard.add(s.ask(ctx, answering, &pb.Probe{}), time.Now())
	}
	if ctx.Err() != nil {
		return heard.services
	}
	for {
		busy := heard.underWay()
		if len(busy) == 0 || !pause.For(ctx, limits.UnfencedPass/4) {
			return busy
		}
		heard.add(s.survey(ctx, nil), time.Now())
	}
}

// FindPasses is OutlastPasses for a caller that only looks: it asks the nodes once.
func (s *Server) FindPasses(ctx context.Context, state *pb.ControlState, of topology.Scope) []string {
	heard := newPasses(state, of)
	if len(heard.services) == 0 || s.config.Cache.Adopt(state) != nil {
		return heard.services
	}
	mayHaveLeases := time.Now().Before(s.config.Cache.UnsuspendedLeasesEnd().Add(passWait))
	answers := s.survey(ctx, state)
	if ctx.Err() != nil {
		return heard.services
	}
	heard.add(answers, time.Now())
	busy := heard.underWay()
	if mayHaveLeases && len(s.withJustRemoved(behind(state, answers))) > 0 {
		busy = append(busy, observedAmong(state, of)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(busy)))
}

func observedAmong(state *pb.ControlState, of topology.Scope) []string {
	isOther := func(service string) bool { return !topology.Covers(of, service) }
	return slices.DeleteFunc(observedServices(state), isOther)
}

// passes is what the nodes have said about the requests without a token at some services.
type passes struct {
	// services are those that have ever been observed. No other can have such requests.
	services []string
	// latest has each node's last answer, which stands for a minute if the node falls silent.
	latest  map[topology.NodeID]nodeProgress
	senders map[string]senderProgress
}

type nodeProgress struct {
	senders    []*apiv1.UnfencedProgress
	answeredAt time.Time
}

// senderProgress has the highest numbers that any node has heard from a sender.
type senderProgress struct {
	service       string
	passed, ended uint64
	knownAt       time.Time
}

func newPasses(state *pb.ControlState, of topology.Scope) passes {
	p := passes{latest: map[topology.NodeID]nodeProgress{}, senders: map[string]senderProgress{}}
	for _, o := range state.Observations {
		if topology.Covers(of, o.Service) {
			p.services = append(p.services, o.Service)
		}
	}
	return p
}

func (p passes) add(answers map[topology.NodeID]*pb.Probe, now time.Time) {
	for id, answer := range answers {
		p.latest[id] = nodeProgress{answer.GetStatus().GetUnfencedProgress(), now}
	}
	maps.DeleteFunc(p.latest, func(_ topology.NodeID, n nodeProgress) bool {
		return now.Sub(n.answeredAt) > limits.UnfencedSilence
	})
	for _, node := range p.latest {
		for _, at := range node.senders {
			if slices.Contains(p.services, at.Service) {
				old := p.senders[at.Sender]
				passed, ended := max(old.passed, at.Passed), max(old.ended, at.Ended)
				p.senders[at.Sender] = senderProgress{at.Service, passed, ended, now}
			}
		}
	}
	// A sender that every node has forgotten counts as dead.
	maps.DeleteFunc(p.senders, func(_ string, at senderProgress) bool { return now.Sub(at.knownAt) > reportAgainWait })
}

// underWay returns the services that have requests under way.
func (p passes) underWay() (services []string) {
	for _, at := range p.senders {
		if at.ended < at.passed {
			services = append(services, at.service)
		}
	}
	slices.Sort(services)
	return slices.Compact(services)
}
