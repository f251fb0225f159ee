package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
)

var reboot = faultKind{"a clean reboot with a member down", 2, (*blow).reboot}

// rebootTime is how long a node may take to serve again. It needs the other tiers, which have faults of their own.
const rebootTime = time.Minute

// withMemberDown does something to the victim while another member is dead.
func (b *blow) withMemberDown(do func() error) error {
	// The two that stay must not be the ones to find damage.
	all := append([]*node{b.victim}, b.others...)
	if at := slices.Index(all, b.tier.spoiled); at >= 0 {
		all[1], all[at] = all[at], all[1]
	}
	b.victim, b.others = all[0], all[1:]
	b.kill(b.others[0])
	sleep(b.ctx, b.moment())
	return errors.Join(do(), b.run(b.others[0]))
}

func (b *blow) reboot() error {
	return b.withMemberDown(func() error {
		if err := b.restart(); err != nil {
			return err
		}
		waiting, stop := context.WithTimeout(b.ctx, rebootTime)
		defer stop()
		err := b.ready(b.victim)
		for err != nil && sleep(waiting, 50*time.Millisecond) {
			err = b.ready(b.victim)
		}
		b.judgeReboot(b.victim.name, err)
		return nil
	})
}

// judgeReboot takes the node's last word on whether it is ready, while the other member was still down.
func (f *findings) judgeReboot(name string, notReady error) {
	if notReady != nil {
		f.flag(rebootsNeedNobody, "%s was not ready %v after a clean stop: %v", name, rebootTime, notReady)
	}
}

// rebootOnOldDisk brings the victim back without what it and one other member alone have committed. If its clean stop
// were believed, the ledger would show it.
func (b *blow) rebootOnOldDisk() error {
	return b.withMemberDown(func() error {
		if err := b.backUp(); err != nil {
			return err
		}
		sleep(b.ctx, b.moment())
		b.signal(syscall.SIGTERM, b.victim)
		b.awaitExit()
		b.tier.damaged.Store(now())
		if err := errors.Join(putBack(b.victim.dataDir), b.run(b.victim)); err != nil {
			return err
		}
		sleep(b.ctx, b.moment())
		return nil
	})
}

// rollback is what a cluster did on disks that had all been put back from a backup.
type rollback struct {
	// succeeded names the calls that did.
	succeeded []string
	// logs has the end of the log of each node that exited by itself, once the store was back.
	logs []string
}

func (f *findings) judgeWait(r rollback) {
	if len(r.succeeded) > 0 {
		f.flag(rollbacksAreRefused, "with no rollback ruled out, these succeeded: %q", r.succeeded)
	}
}

func (f *findings) judgeRollback(r rollback) {
	f.judgeWait(r)
	if !slices.ContainsFunc(r.logs, func(log string) bool { return strings.Contains(log, "rolled back") }) {
		f.flag(rollbacksAreRefused, "no node has exited and said that the disks were rolled back: %q", r.logs)
	}
}

// checkRollback puts every disk back to before a revoke and an effect, and later puts the newest back.
// Payments stays idle. It loses nothing and runs on, and must still accept its newest disks.
func (s *site) checkRollback(ctx context.Context) error {
	if err := s.start(ctx, s.spec(firstPartitions, tickets, payments)); err != nil {
		return err
	}
	st := s.newStory(0)
	ended, live := st.create(ctx, "a", "first"), st.create(ctx, "b", "second")
	carriers := []*carrier{st.spawn(ctx, st.plan(ended, nil)), st.spawn(ctx, st.plan(live, nil))}
	if slices.Contains(carriers, nil) {
		return ctx.Err()
	}
	act := func() {
		for _, c := range carriers {
			st.commit(ctx, c.route(tickets), st.newKey(c.route(tickets)), 0)
		}
	}
	act()
	err := s.changeDisks(func(dir string) error { return os.CopyFS(dir+backupSuffix, os.DirFS(dir)) })
	if err != nil {
		return err
	}
	s.awaitReady(ctx, s.allNodes())
	act()
	st.revoke(ctx, st.orderExactly(ended))
	s.awaitArchive(ctx, 0)

	var seen rollback
	const newest = ".newest"
	err = s.withoutStore(func() error {
		err := s.changeDisks(func(dir string) error { return errors.Join(os.Rename(dir, dir+newest), putBack(dir)) })
		for until := time.Now().Add(2 * overLease); err == nil && time.Now().Before(until); {
			st.tryForgotten(ctx, carriers, &seen)
		}
		return err
	})
	if err != nil {
		return err
	}
	s.persist(ctx, "noticing the rollback", func() (bool, error) {
		st.tryForgotten(ctx, carriers, &seen)
		for _, n := range s.allNodes() {
			if !n.running() {
				seen.logs = append(seen.logs, local.Tail(s.cluster.LogPath(n.name)))
			}
		}
		return len(seen.logs) > 0, nil
	})
	// The groups that have forgotten nothing run on for a while, as they would until an operator came.
	for until := time.Now().Add(2 * overLease); time.Now().Before(until); {
		st.tryForgotten(ctx, carriers, &seen)
	}
	s.judgeRollback(seen)
	err = s.changeDisks(func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+newest, dir)) })
	if err != nil {
		return err
	}
	s.awaitReady(ctx, s.allNodes())
	act()
	st.revoke(ctx, st.orderExactly(live))
	s.awaitArchive(ctx, 0)
	if err := st.readEvidence(ctx, 1); err != nil {
		return err
	}
	judge(&st.history, nil, s.findings)
	return nil
}

// changeDisks restarts every node, whether or not it still runs.
func (s *site) changeDisks(change func(dir string) error) (err error) {
	for _, n := range s.allNodes() {
		n.end(syscall.SIGKILL)
	}
	for _, n := range s.allNodes() {
		err = errors.Join(err, change(n.dataDir))
	}
	return errors.Join(err, s.run(s.allNodes()...))
}

// tryForgotten has each carrier act, and the first spawn. It keeps out of the story's history.
func (s *story) tryForgotten(ctx context.Context, carriers []*carrier, seen *rollback) {
	trying, stop := context.WithTimeout(ctx, time.Second)
	defer stop()
	note := func(what string, c *carrier, err error) {
		if s.count("calls with no rollback ruled out", 1); err == nil {
			s.locked(func() { addOnce(&seen.succeeded, fmt.Sprint(what, " by ", c.id)) })
		}
	}
	s.open.Go(func() {
		child := &apiv1.SpawnRequest{Token: carriers[0].token,
			Carriers: []*apiv1.CarrierSpec{{Name: "forgotten", Kind: "task", Services: s.services}}}
		note("a spawn", carriers[0], s.askAuthority(trying, "Spawn", child, &apiv1.SpawnResponse{}))
	})
	for _, c := range carriers {
		s.open.Go(func() {
			effect := &apiv1.CommitRequest{Token: c.token, Key: "forgotten"}
			_, err := s.commitJSON(trying, pick(s.random, s.nodesOf(tickets)), tickets, effect)
			note("an effect", c, err)
		})
	}
	s.open.Wait()
	sleep(ctx, 50*time.Millisecond)
}
