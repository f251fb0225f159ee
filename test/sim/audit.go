package sim

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

// replays bounds the keys that the audit sends again.
const replays = 24

const pageRows = 1000

// audit demands progress from a healed cluster, then revokes every root and has the whole history judged.
func (w *world) audit() {
	w.startResolvers()
	w.awaitClients()
	w.awaitReplicas()
	h := w.history
	// A revoke that was cut must end with no second request.
	each(w, h.Cuts(), func(root *history.Root) {
		w.persist(root, func() bool { return !root.Cut() || root.Ended() || w.watch(root) })
	})
	each(w, h.Carriers, func(carrier *history.Carrier) {
		if carrier.Live() {
			w.useEveryServiceWhile(carrier, carrier.Live) // One that has finished may be sealed at any time.
		}
	})
	each(w, h.Roots, func(root *history.Root) {
		w.persist(root, func() bool { return root.Ended() || w.cut(root, 500) && root.Ended() })
	})
	w.findStops()
	if w.plan.revokesInBulk() {
		w.awaitFinals()
	}
	if w.chance(0.25) {
		w.note("last blackout")
		w.blackout()
		w.awaitReplicas()
	}
	each(w, h.Cuts(), func(root *history.Root) { w.persist(root, func() bool { return w.certify(root) }) })
	each(w, h.Cuts(), func(root *history.Root) { w.persist(root, func() bool { return w.certifyOnceFinal(root) }) })
	w.replayAfterRevoke()
	w.awaitClients()
	ledger := w.exportLedger()
	h.Judge(ledger)
	w.amendSome(ledger)
	w.auditArchive(ledger)
	w.compareReplicas()
}

// each runs a task for every item, and waits for them.
func each[T any](w *world, items []T, body func(T)) {
	left := len(items)
	for _, item := range items {
		w.spawn(func() {
			body(item)
			left--
		})
	}
	for left > 0 {
		w.sleep(10 * time.Millisecond)
	}
}

func (w *world) awaitClients() {
	for w.busy > 0 { // Each gives up by itself, or stops the run.
		w.sleep(20 * time.Millisecond)
	}
}

// awaitReplicas waits until each group is on the map's nodes and no others, and all have applied what is committed.
func (w *world) awaitReplicas() {
	// A leader with an archive never stops making entries. Its replicas must reach one that came after this began.
	targets := map[topology.GroupID]uint64{}
	behind := func(g *topology.Group) bool {
		applied, commit, whole := w.standing(g)
		if w.archives() && whole {
			targets[g.ID] = cmp.Or(targets[g.ID], commit)
			commit = targets[g.ID]
		}
		stray := func(n *node) bool { return n.holds(g) != slices.Contains(g.Members, n.id) }
		return !whole || applied < commit || isBeingLeft(g) || slices.ContainsFunc(w.nodes, stray)
	}
	if !w.await(20*time.Millisecond, timeout, func() bool { return !slices.ContainsFunc(w.layout.Groups, behind) }) {
		history.Violate(history.Progress,
			"the replicas have not caught up %v after the last fault\n%s", timeout, w.describeReplicas())
	}
}

// replayAfterRevoke sends old keys again. Each gets its first answer or, if it had none, is refused.
func (w *world) replayAfterRevoke() {
	effects := slices.DeleteFunc(slices.Clone(w.history.Effects), (*history.Effect).IsRead)
	w.random.Shuffle(len(effects), func(i, j int) { effects[i], effects[j] = effects[j], effects[i] })
	each(w, effects[:min(len(effects), replays)], w.replay)
}

// replay sends a key again until it gets a lasting answer.
func (w *world) replay(e *history.Effect) {
	answers := e.Answers
	w.persist(e, func() bool {
		refused := w.attempt(e, e.Payload(), habits{})
		if refused && e.Receipt == nil && e.Answers == answers {
			// KEY_REUSED counts only if another payload has the key, and no client may have that one's receipt yet.
			for _, payload := range e.Payloads() {
				w.attempt(e, payload, habits{})
			}
			answers = e.Answers
		}
		return e.Answers > answers
	})
}

func (w *world) exportLedger() (rows []*apiv1.Receipt) {
	for _, g := range w.layout.Groups {
		if g.Kind != topology.KindSink {
			continue
		}
		each(w, w.history.Roots, func(root *history.Root) {
			for after, more := uint64(0), true; more; more = after != 0 {
				page := insist(w, g.ID, &pb.ListAcceptances{Root: []byte(root.ID), After: after, Rows: pageRows})
				receipts, err := sink.Names{Cluster: w.layout.Proto.ClusterId, Group: g}.Unpack(root.ID, page)
				if err != nil {
					panic(err)
				}
				rows, after = append(rows, receipts...), page.Next
			}
		})
	}
	return rows
}

// compareReplicas asks every replica's machine the same questions. They have come
// by their state through different checkpoints, snapshots and restarts.
func (w *world) compareReplicas() {
	lagging := func(g *topology.Group) bool {
		entries := w.groups[g.ID].applied
		applied, _, _ := w.standing(g)
		return len(entries) > 0 && applied < entries[len(entries)-1].Index
	}
	w.persist("replicas that agree", func() bool { return !slices.ContainsFunc(w.layout.Groups, lagging) })
	for _, g := range w.layout.Groups {
		reads := []proto.Message{&pb.ListAudit{}}
		for _, root := range w.history.Cuts() {
			if g.Kind == topology.KindSink {
				reads = append(reads, &pb.ListAcceptances{Root: []byte(root.ID), Rows: pageRows})
			} else if g.ID == w.shard(root.ID) {
				reads = append(reads, inspection(root))
			}
		}
		first := w.node(g.Members[0]).process.machines[g.ID].answers(reads)
		for _, id := range g.Members[1:] {
			if len(first) != len(reads) ||
				!slices.EqualFunc(first, w.node(id).process.machines[g.ID].answers(reads), proto.Equal) {
				history.Violate(history.OneLog,
					"the replicas of %s on nodes %d and %d hold different states", g.Name, g.Members[0], id)
			}
		}
	}
}
