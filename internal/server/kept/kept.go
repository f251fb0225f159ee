// Package kept goes on with the revokes that a node could not make while their callers waited.
//
// Invariants:
//   - A kept revoke's caller has been told OUTCOME_UNKNOWN, and to repeat it. The node keeps it only in memory.
//   - Each attempt checks the caller's key anew, so a key that is revoked or in doubt cuts nothing.
//   - What is kept is bounded, and keys divide the room by share.Fits.
package kept

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/base/share"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// A revoke counts as its request's bytes and revokeBytes more, for its goroutine.
	maxBytes, revokeBytes = 32 << 20, 16 << 10
	retryPause            = 100 * time.Millisecond
)

// Keys is the part of a control.Cache that knows keys which are in doubt.
type Keys interface {
	KeysInDoubt() bool
	AuthorizeLastKnown(key string, anyOf ...access.Role) (actor string, err error)
}

// Config is what Revokes needs of its node.
type Config struct {
	// Life ends when the node stops.
	Life   context.Context
	Caller replica.Caller
	Self   topology.NodeID
	// Keys is nil at a node that keeps no revoke while keys are in doubt.
	Keys Keys
	Log  *slog.Logger
}

// Revoke is a revoke of roots or of a key.
type Revoke struct {
	// Request, with the caller's key, tells a new revoke from a repeated one.
	Request proto.Message
	// Make is one attempt. Its context has the caller's key, which it must check.
	Make func(context.Context) error
}

// Revokes has a node's kept revokes. It is safe for concurrent use, and nil keeps nothing.
type Revokes struct {
	config Config

	mu      sync.Mutex
	all     map[[sha256.Size]byte]bool
	bytes   int
	byActor map[string]int
	// holds counts the revokes that each shard must wait for. A shard is listed for as long as a goroutine tells it.
	holds map[topology.GroupID]int
}

// New returns an empty set.
func New(config Config) *Revokes {
	return &Revokes{
		config: config, all: map[[sha256.Size]byte]bool{}, byActor: map[string]int{}, holds: map[topology.GroupID]int{},
	}
}

// Keep tries the revoke until it is made or refused for good. It reports false if there is no room.
func (k *Revokes) Keep(call context.Context, actor string, r Revoke) bool {
	return k != nil && k.keep(rpc.Key(call), actor, r, nil)
}

// keep also has the shards renew no view meanwhile.
func (k *Revokes) keep(key, actor string, r Revoke, shards []*topology.Group) bool {
	name := fmt.Appendf(nil, "%T %q ", r.Request, key)
	name, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(name, r.Request)
	if err != nil {
		return false
	}
	id, size := sha256.Sum256(name), len(name)+revokeBytes
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.all[id] || !share.Fits(size, k.byActor[actor], k.bytes, maxBytes) {
		return k.all[id]
	}
	k.all[id] = true
	k.count(actor, size)
	k.hold(shards)
	ctx := metadata.NewIncomingContext(k.config.Life, metadata.Pairs(rpc.KeyHeader, "Bearer "+key))
	go func() {
		k.insist(ctx, r, k.config.Log.With("by", actor))
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.all, id)
		k.count(actor, -size)
		for _, shard := range shards {
			k.holds[shard.ID]--
		}
	}()
	return true
}

// count needs the lock.
func (k *Revokes) count(actor string, bytes int) {
	k.bytes += bytes
	if k.byActor[actor] += bytes; k.byActor[actor] == 0 {
		delete(k.byActor, actor)
	}
}

func (k *Revokes) insist(ctx context.Context, r Revoke, log *slog.Logger) {
	log.Warn("keeping a revoke that cannot be made yet")
	attempt := func() (err error) {
		defer rpc.Survive(&err)
		return r.Make(ctx)
	}
	for pause.For(ctx, retryPause) {
		switch err := attempt(); {
		case err == nil:
			log.Info("made a revoke that was kept")
			return
		case !MayPass(err):
			log.Warn("a revoke that was kept has been refused", "error", err)
			return
		}
	}
}

// MayPass reports an error after which a revoke is worth another attempt.
func MayPass(err error) bool { return reason.Of(err).Temporary() || reason.Of(err).Uncertain() }

// Problems says that revokes are kept, if any is. The node is named as in "node a1".
func (k *Revokes) Problems(node string) []string {
	if k == nil {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.all) == 0 {
		return nil
	}
	problem := fmt.Sprintf("%s keeps revokes that it has not been able to make yet (%d)", node, len(k.all))
	if len(k.holds) > 0 {
		problem += ", and their shards' roots may not act until it has"
	}
	return []string{problem + "; bring back the groups that they need. A restart of the node drops them"}
}
