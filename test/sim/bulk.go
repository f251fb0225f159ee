package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/test/sim/history"
)

// FirstBulkSeed and the seeds after it revoke several roots at once, at shards that take even these for a mass revoke.
const FirstBulkSeed = 9_300_000_000

func drawBulk(p *plan, random *rand.Rand) {
	if random.IntN(3) == 0 {
		drawSharing(p, random)
	} else {
		drawSteps(p, random)
		p.stops = random.IntN(2) == 0
	}
	p.pacing = authority.Pacing{
		LoneRoots: oneOf(random, 0, 0, 1), LotFences: oneOf(random, 1, 16), LotBytes: oneOf(random, 1, 4<<10),
	}
}

func (p *plan) revokesInBulk() bool { return p.pacing != authority.Pacing{} }

// revokeMany cuts some roots of one shard in one request. It follows them as a stream does, which leaves them in bulk.
func (w *world) revokeMany() {
	roots := []*history.Root{w.someRoot()}
	shard := w.shard(roots[0].ID)
	for range 4 {
		if root := w.someRoot(); w.shard(root.ID) == shard && !slices.Contains(roots, root) {
			roots = append(roots, root)
		}
	}
	w.retry(func() bool { return w.cutTogether(roots, oneOf[uint32](w.random, 0, 20, 500)) })
	for _, root := range roots {
		w.retry(func() bool { return !root.Cut() || w.certifyOnceFinal(root) })
	}
}

// cutTogether is cut for roots of one shard.
func (w *world) cutTogether(roots []*history.Root, waitMs uint32) bool {
	request := &pb.Cut{Actor: "operator", Reason: "simulated", WaitMs: waitMs}
	var answers []func(*apiv1.Revocation)
	for _, root := range roots {
		request.Roots, answers = append(request.Roots, []byte(root.ID)), append(answers, w.history.Revoke(root))
	}
	reply, err := call(w, w.shard(roots[0].ID), request)
	expect(err, request)
	for i, state := range reply.GetRevocations() {
		w.note("revoke in bulk: " + state.State)
		answers[i](state)
	}
	return err == nil
}

// awaitFinals demands that evidence become final although nobody asks for one root's, which would hurry it.
func (w *world) awaitFinals() {
	each(w, w.history.Cuts(), func(root *history.Root) {
		w.persist(root, func() bool { return w.certifyOnceFinal(root) })
	})
}
