package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
)

// There is one stall that a group must not end by itself. A damaged member had an entry that the others lack, or
// cannot tell how far its log reached, and another member has restarted too. The operator then follows docs/faults.md,
// and the judge still requires all that was confirmed. Any other stall is left to run into the check's deadline.

// operatorsPatience is how long the operator lets a tier try to recover by itself.
const operatorsPatience = 10 * time.Second

// awaitTiers returns when their nodes are ready. The tiers must have no fault under way.
func (s *site) awaitTiers(ctx context.Context, tiers []*tier) error {
	var nodes []*node
	for _, t := range tiers {
		nodes = append(nodes, t.members()...)
	}
	isDown := func(n *node) bool { return n.running() && s.ready(n) != nil }
	hasDamage := func(t *tier) bool { return slices.Contains(t.members(), t.spoiled) }
	due := time.Now().Add(operatorsPatience)
	for slices.ContainsFunc(tiers, hasDamage) && slices.ContainsFunc(nodes, isDown) && sleep(ctx, 50*time.Millisecond) {
		if time.Now().Before(due) {
			continue
		}
		for _, t := range tiers {
			if hasDamage(t) && s.statusAdvisesEmptying(ctx, t.spoiled) {
				if err := s.emptySpoiled(t); err != nil {
					return err
				}
			}
		}
		due = time.Now().Add(time.Second)
	}
	s.awaitReady(ctx, nodes)
	return nil
}

func (s *site) statusAdvisesEmptying(ctx context.Context, damaged *node) bool {
	report, _ := s.command(ctx, "status") // It fails, since the cluster is not healthy.
	health := &apiv1.Health{}
	return protojson.Unmarshal(report, health) == nil && waitsForEntriesThatNoneHas(health, damaged.name)
}

func (s *site) emptySpoiled(t *tier) error {
	damaged := t.spoiled
	s.count("damaged disks that were emptied on the advice of status", 1)
	s.kill(damaged)
	t.spoiled = nil
	t.damaged.Store(now())
	return errors.Join(os.RemoveAll(damaged.dataDir), s.run(damaged))
}

// waitsForEntriesThatNoneHas reports that one of the node's groups is in that stall, and that status names the node.
func waitsForEntriesThatNoneHas(health *apiv1.Health, damaged string) bool {
	return slices.ContainsFunc(health.Groups, func(g *apiv1.GroupHealth) bool {
		advised := func(line string) bool { return strings.HasPrefix(line, g.Name+" on "+damaged+" has lost entries") }
		at := slices.IndexFunc(g.Replicas, func(r *apiv1.ReplicaStatus) bool { return r.Node == damaged })
		if at < 0 || g.Replicas[at].Lost == nil || len(g.Replicas) < len(g.Members) ||
			!slices.ContainsFunc(health.Problems, advised) {
			return false
		}
		own, isAwaited := g.Replicas[at], false
		for _, other := range g.Replicas {
			if other == own {
				continue
			}
			if other.Role == "opening" || !own.LostUnknown && reaches(other.Last, own.Lost) {
				return false
			}
			isAwaited = isAwaited || other.Role == "waiting" && slices.Equal(other.WaitingFor, []string{damaged})
		}
		return isAwaited
	})
}

// reaches reports that a log which ends at last is not empty, and is as advanced as one that ends at other.
func reaches(last, other *apiv1.LogPosition) bool {
	return last.GetIndex() > 0 && cmp.Or(cmp.Compare(last.Term, other.Term), cmp.Compare(last.Index, other.Index)) >= 0
}
