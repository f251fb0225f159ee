package control

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// pollWait is how long the leader holds a poll that has no news.
	pollWait = 2 * time.Second
	// suspectWait is the pause between polls of a suspect group, which are not held, since its clearing is no news.
	suspectWait = 50 * time.Millisecond
	// pollSlack is how much longer a node waits for the answer.
	pollSlack = time.Second
	saveRetry = time.Second
)

// Follow keeps the cache current until ctx ends. It calls onMap with each newer map, one at a time.
func (c *Cache) Follow(ctx context.Context, caller replica.Caller, onMap func(*topology.Map)) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { c.keepSaved(ctx, caller.Map().Proto.Version, onMap) })

	for ctx.Err() == nil {
		old := c.lease.Load()
		if old.isSuspect() && !pause.For(ctx, suspectWait) {
			return
		}
		next := &lease{asked: time.Now(), replaced: make(chan struct{})}
		// A poll is held only on a fresh lease, so that a late one is renewed at once.
		var wait time.Duration
		if old.failures == 0 && !old.isSuspect() && old.holds(next.asked.Add(KeyLease-pollWait-pollSlack)) {
			wait = pollWait
		}
		suspect, err := c.poll(ctx, caller, wait)
		if err != nil {
			next.asked, next.suspectSince, next.failures = old.asked, old.suspectSince, old.failures+1
		} else if suspect {
			next.suspectSince = cmp.Or(old.suspectSince, time.Now())
		}
		logWait(old, next)
		c.lease.Store(next)
		close(old.replaced)
		if next.failures > 1 {
			slog.Debug("the control group did not answer", "error", err)
			backoff.Wait(ctx, next.failures)
		}
	}
}

// logWait says why the node refuses every key, once a wait has lasted longer than with a sound store, and when it ends.
func logWait(old, next *lease) {
	lasts := func(l *lease) bool { return l.isSuspect() && l.asked.Sub(l.suspectSince) >= clearingWait }
	switch {
	case lasts(next) && !lasts(old):
		slog.Warn("most members of the control group have restarted, and it waits for the archive to show that its " +
			"disks are current. Until then no root acts and no API key is accepted; " +
			"bring the archive's store back, or see `rootfence node vouch --help`")
	case lasts(old) && !lasts(next):
		slog.Info("the control group no longer waits for the archive")
	}
}

func (c *Cache) poll(ctx context.Context, caller replica.Caller, wait time.Duration) (suspect bool, err error) {
	watch := &pb.WatchControl{Version: c.State().Version, WaitMs: uint32(wait.Milliseconds())}
	options := replica.CallOptions{Timeout: wait + pollSlack, Urgent: true}
	state, err := Ask(ctx, caller, topology.Control, watch, options)
	if err != nil {
		return false, err
	}
	// The leader's answer is at least as new as any state that was ever committed before the poll.
	c.diverged.Store(state.Version < watch.Version)
	if state.Version < watch.Version {
		return false, fmt.Errorf("this node has version %d of the state, and the cluster %d",
			watch.Version, state.Version)
	}
	if state.Version == watch.Version {
		return state.Suspect, nil
	}
	if suspect = state.Suspect; suspect {
		state.Suspect = false // Only such an answer is this node's own copy.
	}
	return suspect, c.Adopt(state)
}

// keepSaved saves each new state. It announces a map only once it is saved, or a
// restart could start from an older map, and drop a replica that the node had taken on.
func (c *Cache) keepSaved(ctx context.Context, announced uint64, onMap func(*topology.Map)) {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.newer:
		case <-retry:
		}
		s := c.snapshot.Load()
		if err := Save(c.path, s.state); err != nil {
			slog.Error("cannot save the cluster map, so this node's replicas do not follow it yet", "error", err)
			retry = time.After(saveRetry)
		} else if s.state.Map.Version > announced {
			announced = s.state.Map.Version
			onMap(s.topology)
		}
	}
}

// Ask calls a group's leader, and waits for its reply. It sends nothing once ctx has ended: the checks before a
// change then got no answers, and took every node for silent.
func Ask[R proto.Message](
	ctx context.Context, caller replica.Caller, to topology.GroupID, request replica.Request[R],
	options replica.CallOptions,
) (reply R, err error) {
	type answer struct {
		reply R
		err   error
	}
	if err := ctx.Err(); err != nil {
		return reply, err
	}
	answered := make(chan answer, 1)
	replica.Call(caller, to, request, options, func(reply R, err error) { answered <- answer{reply, err} })
	select {
	case <-ctx.Done():
		return reply, ctx.Err()
	case a := <-answered:
		return a.reply, a.err
	}
}
