package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/blocks"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

func TestExpiryAndBlockScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{
		{"renewals outlast restarts and a wrong clock", three, renewalsOutlastRestarts},
		{"restarts do not keep a root alive", three, restartsDoNotKeepARootAlive},
		{"renewal races the expiry", three, renewalRacesTheExpiry},
		{"agent finishes ahead of an operator", three, agentFinishesFirst},
		{"root is created while a block is set", three, rootRacesABlock},
		{"block is repeated after its unblock", three, blockIsRepeated},
	})
}

const ttl = 4 * time.Second

func (w *world) finish(root *history.Root) error {
	answered := w.history.Revoke(root)
	request := &pb.Finish{Root: []byte(root.ID), WaitMs: 200}
	reply, err := call(w, w.shard(root.ID), request)
	if expect(err, request); err == nil {
		answered(reply.Revocations[0])
	}
	return err
}

// authorize makes one attempt at an epoch.
func (w *world) authorize(request *pb.Authorize) (*history.Root, error) {
	request.Services, request.Actor = w.plan.services, "issuer"
	id := ident.NewRoot(request.Root, request.AfterEpoch+1)
	answered := w.history.Authorize(id, request.Services)
	_, err := call(w, w.shard(id), request)
	return answered(err), err
}

// nameIn returns a new root's name in that shard.
func (w *world) nameIn(shard int) string {
	for {
		if name := w.name("root"); w.layout.Shard(ident.SlotOf(name)) == w.layout.Shards[shard] {
			return name
		}
	}
}

// mortal returns a working root in the first shard, which may be revoked from now on.
func (w *world) mortal() *history.Root {
	root, err := w.authorize(&pb.Authorize{Root: w.nameIn(0), TtlMs: uint32(ttl.Milliseconds())})
	must(err)
	w.useEveryService(w.child(root.Self, "agent"))
	w.history.Revoke(root)
	return root
}

// renew reports whether the root was still live.
func (w *world) renew(root *history.Root, ttl time.Duration) (live bool) {
	request := &pb.RenewRoot{Root: reference(root), TtlMs: uint32(ttl.Milliseconds()), Actor: "issuer"}
	w.persist(request, func() bool {
		_, err := call(w, w.shard(root.ID), request)
		expect(err, request, reason.Revoked)
		live = err == nil
		return !retryable(err)
	})
	return live
}

func (w *world) isLive(root *history.Root) bool {
	request := &pb.Await{Roots: []*apiv1.RootEpoch{reference(root)}}
	return insist(w, w.shard(root.ID), request).Revocations[0].State == "live"
}

func (w *world) restartFirstShard() { w.restore(6, w.node(6).media) }

func (w *world) mustExpire(root *history.Root, within time.Duration) {
	if w.sleep(within); w.isLive(root) {
		history.Violate(history.Expires, "%s is still live", root)
	}
}

// The next epoch expires too.
func renewalsOutlastRestarts(w *world) {
	root := w.mortal()
	for round := range 6 {
		w.sleep(ttl / 2)
		if round%2 == 1 {
			w.node(6).wallOffset += time.Hour
			w.restartFirstShard()
		}
		if !w.renew(root, 0) {
			history.Violate(history.Expires, "%s expired, and was renewed in time", root)
		}
	}
	w.mustExpire(root, ttl*5/4)
	next := w.createRoot(root.ID.Name(), 1, w.plan.services)
	w.history.Revoke(next)
	w.sleep(ttl / 2)
	if !w.isLive(next) {
		history.Violate(history.Expires, "%s expired early", next)
	}
	w.mustExpire(next, ttl*3/4)
}

func restartsDoNotKeepARootAlive(w *world) {
	root := w.mortal()
	for range 4 {
		w.sleep(ttl * 5 / 8)
		w.node(6).wallOffset -= time.Hour
		w.restartFirstShard()
		w.isLive(root)
	}
	w.mustExpire(root, 0)
}

// Each renewal is sent so that it reaches the leader about when the one before runs out.
func renewalRacesTheExpiry(w *world) {
	for lead := time.Duration(0); lead < 8*ms; lead += ms / 2 {
		root := w.mortal()
		sent := w.now
		w.renew(root, 50*ms)
		w.sleep(sent + 52*ms - lead - w.now)
		renewed := w.renew(root, 0)
		if w.sleep(100 * ms); renewed != w.isLive(root) {
			history.Violate(history.Expires, "%s was renewed (%v), and is not so now", root, renewed)
		}
	}
}

func agentFinishesFirst(w *world) {
	root, carrier := w.agent()
	must(w.finish(root))
	w.tryEveryService(carrier)
	w.revoke(root)
	events := insist(w, w.shard(root.ID), &pb.ListAudit{}).Events
	if !slices.ContainsFunc(events, func(e *apiv1.AuditEvent) bool { return e.Actor == "operator" }) {
		history.Violate(history.Truthful, "by finishing, %s has hidden an operator's revoke", root)
	}
}

var suspect = map[string]string{"user": "ada"}

// setBlock does what the API does, and returns the owner's state.
func (w *world) setBlock(stands bool, requestID string) *pb.BlockRecord {
	request := &pb.SetBlock{Block: &pb.BlockRecord{Labels: suspect, Stands: stands}, RequestId: requestID}
	current := insist(w, w.layout.Shard(blocks.Slot(suspect)).ID, request)
	w.copyBlock(current)
	return current
}

func (w *world) copyBlock(block *pb.BlockRecord) {
	each(w, w.layout.Shards, func(shard *topology.Group) { insist(w, shard.ID, block) })
}

func (w *world) checkBlocked(want bool) {
	for shard := range w.layout.Shards {
		w.persist("an answer", func() bool {
			labels := map[string]string{"team": "billing", "user": "ada"}
			_, err := w.authorize(&pb.Authorize{Root: w.nameIn(shard), Labels: labels})
			if !retryable(err) && errors.Is(err, reason.Forbidden) != want {
				history.Violate(history.Blocked, "the block stands (%v), and a new root got %v", want, err)
			}
			return !retryable(err)
		})
	}
}

// A root that was checked on arrival, and still waits for its entry when the block overtakes it, must be refused.
func rootRacesABlock(w *world) {
	var created []*history.Root
	creating := true
	w.launch(func() {
		for shard := 0; creating; shard = 1 - shard {
			w.launch(func() {
				if root, _ := w.authorize(&pb.Authorize{Root: w.nameIn(shard), Labels: suspect}); root != nil {
					created = append(created, root)
				}
			})
			w.sleep(ms / 8)
		}
	})
	w.sleep(4 * ms)
	w.setBlock(true, "block")
	creating = false
	w.sleep(50 * ms)
	events := insist(w, w.layout.Shard(blocks.Slot(suspect)).ID, &pb.ListAudit{}).Events
	if last := events[len(events)-1]; last.Action != "block" {
		history.Violate(history.Blocked, "%s was created after the block", last.Target)
	}
	old := created[0]
	w.revoke(old)
	if _, err := w.authorize(&pb.Authorize{Root: old.ID.Name(), AfterEpoch: 1}); !errors.Is(err, reason.Forbidden) {
		history.Violate(history.Blocked, "%s was reauthorized: %v", old, err)
	}
	w.restartFirstShard()
	w.checkBlocked(true)
}

func blockIsRepeated(w *world) {
	first := w.setBlock(true, "block")
	w.checkBlocked(true)
	w.setBlock(false, "unblock")
	w.copyBlock(first)
	w.checkBlocked(false)
	w.setBlock(true, "block")
	w.checkBlocked(false)
	w.setBlock(true, "another block")
	w.setBlock(false, "unblock")
	w.checkBlocked(true)
}
