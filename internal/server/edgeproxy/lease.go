package edgeproxy

import (
	"context"
	"fmt"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/hosting"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// patience is how long a request waits for a lease or an offer that is probably about to come.
	patience     = 2 * time.Second
	lookInterval = 20 * time.Millisecond
)

// lease is the outcome of the polls so far. It never changes, and is never saved.
type lease struct {
	state *pb.ControlState
	// covers has the services that the state is about.
	covers map[string]bool
	// asked is when the last answered poll was sent, and failures counts the polls since.
	asked    time.Time
	failures int
}

// State implements hosting.Cluster.
func (p *Proxies) State() *pb.ControlState { return p.lease.Load().state }

// AwaitLeased implements hosting.Cluster. One failed poll may be from before a pause.
func (p *Proxies) AwaitLeased() (holds bool) {
	p.await(func() bool {
		l := p.lease.Load()
		holds = control.LeaseHolds(l.asked, time.Now())
		return holds || l.failures >= 2
	})
	return holds
}

// implement keeps a proxy from taking a state that is not about its service for one in which nothing is set.
func (p *Proxies) implement(s hosting.Service) (hosting.Implementation, error) {
	s.Current = func() bool {
		isCovered := func() bool { return p.lease.Load().covers[s.Name] }
		return p.AwaitLeased() && (isCovered() || p.await(isCovered) && p.AwaitLeased())
	}
	return hosting.Proxy(s)
}

// await reports whether a condition has come true within a request's patience.
func (p *Proxies) await(isMet func() bool) bool {
	for waited := time.Duration(0); !isMet(); waited += lookInterval {
		if waited >= patience || !pause.For(p.life, lookInterval) {
			return false
		}
	}
	return true
}

// followSettings begins with the first proxy, so that no change waits for an edge that has none.
func (p *Proxies) followSettings() {
	for p.life.Err() == nil {
		old := p.lease.Load()
		next, err := p.renew(*old)
		if err != nil {
			next = *old
			next.failures++
			p.log.Debug("the control group did not answer", "error", err)
		}
		if p.lease.Store(&next); err != nil {
			backoff.Wait(p.life, next.failures)
		}
	}
}

// renew also tells the control group which version is in force here.
func (p *Proxies) renew(l lease) (lease, error) {
	poll, now := &pb.WatchControl{Edge: p.self, Version: l.state.GetVersion()}, time.Now()
	// A poll is held only on a fresh lease, so that a late one is renewed at once.
	if l.failures == 0 && control.LeaseHolds(l.asked, now.Add(control.KeyLease-hosting.PollTimeout)) {
		poll.WaitMs = uint32(hosting.PollWait.Milliseconds())
	}
	held := time.Duration(poll.WaitMs) * time.Millisecond
	ctx, cancel := context.WithTimeout(p.life, held+hosting.PollTimeout-hosting.PollWait)
	defer cancel()
	state, err := p.at(p.authorityNode(l.failures > 0)).Watch(ctx, poll)
	switch {
	case err != nil:
		return l, err
	case state.Version < poll.Version:
		return l, fmt.Errorf("this edge has version %d of the state, and the cluster %d", poll.Version, state.Version)
	case state.Version > poll.Version:
		l.state, l.covers = state, map[string]bool{}
		for _, s := range state.Map.GetServices() {
			l.covers[s.Name] = true
		}
	}
	l.asked, l.failures = now, 0
	return l, nil
}

// authorityNode stays with one member of the control group until a poll fails.
func (p *Proxies) authorityNode(hasFailed bool) string {
	if hasFailed {
		p.authorityTurn++
	}
	names := membersOf(p.client.Map(), func(g *apiv1.Group) bool { return g.Kind == topology.KindControl })
	return names[p.authorityTurn%len(names)]
}

func (p *Proxies) at(node string) pb.ProxiesClient {
	return pb.NewProxiesClient(p.client.Relay("", p.config.Keys.APIKey, node))
}
