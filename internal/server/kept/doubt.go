package kept

import (
	"context"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// While the control group waits for the archive, no key is believed and no root acts. A revoke that comes meanwhile
// must be made after the first of these has ended, and before the second has. So its node has the shards hold back
// their views until then.

var errKept = reason.OutcomeUnknown.Errorf("most members of the control group have restarted, so it cannot tell " +
	"whether the API key is valid until the archive has shown that its disks are current. This node keeps the " +
	"revoke, and makes it before roots act again if the key proves valid; repeat the call until it succeeds")

// KeepInDoubt takes a revoke whose key has got the refusal, and returns the caller's answer. It keeps the revoke if
// keys are in doubt and the node's disk gives this one a role of anyOf. The shards are those that must wait for it.
func (k *Revokes) KeepInDoubt(
	call context.Context, refusal error, r Revoke, shards []*topology.Group, anyOf ...access.Role,
) error {
	if k == nil || k.config.Keys == nil || reason.Of(refusal) != reason.Unavailable || !k.config.Keys.KeysInDoubt() ||
		k.config.Caller.Map().ClusterVersion() < topology.SeventhVersion {
		return refusal
	}
	key := rpc.Key(call)
	if actor, err := k.config.Keys.AuthorizeLastKnown(key, anyOf...); err != nil || !k.keep(key, actor, r, shards) {
		return refusal
	}
	return errKept
}

// hold needs the lock.
func (k *Revokes) hold(shards []*topology.Group) {
	for _, shard := range shards {
		if _, told := k.holds[shard.ID]; !told {
			go k.keepTelling(shard)
		}
		k.holds[shard.ID]++
	}
}

// keepTelling repeats the hold, since a new leader does not know of it, and at last releases it.
func (k *Revokes) keepTelling(shard *topology.Group) {
	for {
		k.mu.Lock()
		request := &pb.HoldViews{Node: uint64(k.config.Self), Release: k.holds[shard.ID] == 0}
		k.mu.Unlock()
		// A lost hold is sent again, and a hold whose release is lost lapses.
		_, _ = relay.Ask(k.config.Life, k.config.Caller, request, &relay.Call{To: shard, Urgent: true})
		if request.Release && k.forgetIfFree(shard.ID) || !pause.For(k.config.Life, retryPause) {
			return
		}
	}
}

func (k *Revokes) forgetIfFree(shard topology.GroupID) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.holds[shard] > 0 {
		return false
	}
	delete(k.holds, shard)
	return true
}
