package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// tick is how soon a retry, a timeout or an ended context is noticed. While every call
	// is answered within one, the watcher looks only every calmTick, since a fleet has thousands of clients.
	tick, calmTick = 10 * time.Millisecond, 30 * time.Millisecond
	// A group rests for sweepRest times as long as its last sweep held its lock,
	// so that a long queue cannot starve the callers and answers that would shorten it.
	sweepRest = 5
	maxRest   = 250 * time.Millisecond
	// probeInterval spaces the questions to one node while one of its groups is stalled.
	probeInterval = 50 * time.Millisecond
	// silenceLimit, plus two round trips, is how long a probed node may say nothing before it is suspect.
	silenceLimit = 200 * time.Millisecond
	// A node whose answers have been late may be silent for silentDelays of their delay as well. Otherwise
	// a crowded fleet sends every call again through a follower, and stays crowded.
	silentDelays = 4
	// refreshInterval is how often a busy client asks some node for a newer map.
	refreshInterval = 2 * time.Second
)

// watch is the one timer behind all calls. It sleeps while there are none.
func (c *Client) watch() {
	timer := time.NewTimer(tick)
	defer timer.Stop()
	for refreshedAt := c.now(); ; {
		select {
		case <-c.life.Done():
			return
		case <-timer.C:
		}
		if now := c.now(); now-refreshedAt > refreshInterval {
			known := slices.Concat(c.routes.Load().all, c.seeds)
			c.probe(known[rand.N(len(known))], now, true)
			refreshedAt = now
		}
		// Clear the flag before the sweep. A call that arrives too late for the sweep then wakes the watcher again.
		c.watching.Store(false)
		if next := c.sweep(); next > 0 {
			c.watching.Store(true)
			timer.Reset(next)
			continue
		}
		select {
		case <-c.life.Done():
		case <-c.wake:
		}
		timer.Reset(calmTick)
	}
}

func (c *Client) wakeWatcher() {
	if !c.watching.Load() && !c.watching.Swap(true) {
		signal(c.wake)
	}
}

// sweep returns how soon the next is due, or 0 if no group is in use.
func (c *Client) sweep() (next time.Duration) {
	for _, g := range c.routes.Load().watched {
		if g.heldCalls.Load() == 0 && !g.used.Load() {
			continue
		}
		now := c.now()
		if now < g.restUntil {
			next = tick
			continue
		}
		found := g.sweep()
		g.restUntil = now + found.held + min(sweepRest*found.held, maxRest)
		if next = cmp.Or(next, calmTick); found.late {
			next = tick
		}
		for _, n := range found.doubted {
			c.probe(n, now, found.troubled)
		}
		for _, n := range c.routes.Load().unlisted {
			// It may be the only way in, and no group has it as a member.
			if len(found.doubted) > 0 && n.suspect.Load() {
				c.probe(n, now, true)
			}
		}
	}
	return next
}

// probe asks a node who leads, which also shows that it is awake. Unless it is needed, it is paced.
func (c *Client) probe(n *node, now instant, needed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	rest := restDelays * n.crowding(now)
	if n.probing {
		if now-max(n.probedAt, instant(n.heard.Load())) > silenceLimit+2*n.roundTrip+silentDelays*n.delay()+rest {
			n.suspect.Store(true)
		}
		return
	}
	if n.probedAt != 0 && now-n.probedAt < probeInterval+rest {
		return
	}
	n.probes.earn(probePace, int(n.answers.Swap(0)))
	if !needed && !n.suspect.Load() && !n.probes.take(probePace, now) {
		return
	}
	n.probedAt = now
	n.probing = c.start(func() {
		if c.askMap(c.life, n) != nil {
			n.suspect.Store(true)
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		n.probing = false
	})
}
