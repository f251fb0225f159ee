package providers

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxOwed bounds the signals that a node keeps for one silent shard, and paidAtOnce its calls to that shard.
	maxOwed, paidAtOnce = 4096, 64
	// boundsAtOnce bounds how often one payment has the shard read its live roots.
	boundsAtOnce = 4
	// owedEvery is how often a node tries again to fix them.
	owedEvery = 50 * time.Millisecond
	// failureWait is how long a failed delivery waits for a shard, before it leaves that one to all the nodes.
	failureWait = time.Second
	// rootWait is how long a new root waits for its shard to be paid. It spans several elections.
	rootWait = 5 * time.Second
	owedFile = "owed-signals.json"
)

// debts are the bounds of failed deliveries that the shards do not have yet.
//
// Before a provider is told of a failure, each authority node that answers has its debts. A node asks a shard for
// no new root before it has paid that shard. So the bound is below every root that they are asked for afterwards.
// A root that another node has asked for is spared if the shard's leader knows it to be younger than the debt.
type debts struct {
	bounds
	share func(context.Context, *pb.OwedBound)
	// file has what is owed, so that a restart does not forget it.
	file string
	log  *slog.Logger
	// paying has a channel for each shard, which the one who pays it holds. Those who come meanwhile share a turn.
	paying sync.Map
	// saving is apart from mu, so that a stalled disk holds up no root and no other node's question.
	saving  sync.Mutex
	unsaved atomic.Bool

	mu sync.Mutex
	// owed has each shard's debts, oldest first.
	owed map[topology.GroupID][]debt
}

// debt is one bound. For the event's keeper, it may come with an event that could not be checked.
type debt struct {
	Key       []byte
	Unchecked *pb.UncheckedEvent `json:",omitempty"`
	// heardAt is when this node learnt of it, and is zero after a restart.
	heardAt time.Time
}

// UnmarshalJSON also reads the file of version 5, which has only the keys.
func (d *debt) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte(`"`)) {
		return json.Unmarshal(data, &d.Key)
	}
	type fields debt
	return json.Unmarshal(data, (*fields)(d))
}

func openDebts(config Config) *debts {
	d := &debts{
		bounds: bounds{config.Caller}, share: config.Share,
		file: filepath.Join(config.DataDir, owedFile), log: config.Log,
	}
	data, err := os.ReadFile(d.file)
	if err == nil {
		err = json.Unmarshal(data, &d.owed)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.log.Warn("a provider's event that is sent again may revoke later roots", "file", d.file, "error", err)
	}
	if err != nil || d.owed == nil {
		d.owed = map[topology.GroupID][]debt{}
	}
	return d
}

// Owe takes over what another node's Config.Share was given. It does not block.
func (r *Receiver) Owe(bound *pb.OwedBound) {
	if len(bound.Digest) == sha256.Size {
		owed := debt{Key: bound.Digest, Unchecked: bound.Unchecked}
		r.backlog.add(owed)
		r.debts.owe(owed, slices.DeleteFunc(r.debts.shards(), func(shard topology.GroupID) bool {
			return !slices.Contains(bound.Shards, uint32(shard))
		}))
	}
}

// BeforeRoot must succeed before the node asks the shard for a new root or epoch.
func (r *Receiver) BeforeRoot(ctx context.Context, shard *topology.Group) error {
	ctx, cancel := context.WithTimeout(ctx, rootWait)
	defer cancel()
	// A refusal that lasts must not keep every root from the shard.
	if err := r.debts.pay(ctx, shard); reason.Of(err).Temporary() {
		return err
	}
	return nil
}

func (d *debts) shards() (ids []topology.GroupID) {
	for _, shard := range d.caller.Map().Shards {
		ids = append(ids, shard.ID)
	}
	return ids
}

// incur fixes the bounds of a delivery that has failed, or sees to it that they will be fixed.
func (d *debts) incur(ctx context.Context, owed debt) {
	ctx, shards := context.WithoutCancel(ctx), d.caller.Map().Shards
	d.owe(owed, d.shards())
	paying, cancel := context.WithTimeout(ctx, failureWait)
	defer cancel()
	left := &pb.OwedBound{Digest: owed.Key, Unchecked: owed.Unchecked}
	for i, err := range relay.Concurrently(len(shards), func(i int) error { return d.pay(paying, shards[i]) }) {
		if err != nil {
			left.Shards = append(left.Shards, uint32(shards[i].ID))
		}
	}
	if len(left.Shards) > 0 {
		d.share(ctx, left)
	}
	d.save()
}

func (d *debts) owe(whole debt, shards []topology.GroupID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	same := func(other debt) bool { return bytes.Equal(other.Key, whole.Key) }
	for _, shard := range shards {
		part := debt{Key: whole.Key}
		if e := whole.Unchecked; e != nil && keeperOf(d.caller.Map(), e.Token).ID == shard {
			part = whole
		}
		if owed := d.owed[shard]; len(owed) < maxOwed && !slices.ContainsFunc(owed, same) {
			part.heardAt = time.Now()
			d.owed[shard] = append(owed, part)
			d.unsaved.Store(true)
		}
	}
}

func (d *debts) to(shard *topology.Group) []debt {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.owed[shard.ID]
}

// hasAny reports whether the shard is owed a bound under one of the keys.
func (d *debts) hasAny(shard *topology.Group, keys [][]byte) bool {
	return slices.ContainsFunc(d.to(shard), func(owed debt) bool {
		return slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, owed.Key) })
	})
}

func (d *debts) save() {
	d.saving.Lock()
	defer d.saving.Unlock()
	if !d.unsaved.Swap(false) {
		return
	}
	d.mu.Lock()
	data, _ := json.Marshal(d.owed) // It has only numbers and bytes.
	d.mu.Unlock()
	if err := atomicfile.Write(d.file, data, 0o600); err != nil {
		d.log.Warn("a restart would let a provider's event that is sent again revoke later roots", "error", err)
	}
}

// keepPaying fixes the bounds that are owed to the shard, until ctx ends.
func (d *debts) keepPaying(ctx context.Context, shard topology.GroupID) {
	defer d.save()
	for pause.For(ctx, owedEvery) {
		_ = d.pay(ctx, d.caller.Map().Group(shard)) // What is left stays owed.
		d.save()
	}
}

// pay returns nil once the shard has every bound that it was owed at the call.
func (d *debts) pay(ctx context.Context, shard *topology.Group) error {
	if len(d.to(shard)) == 0 {
		return nil
	}
	stored, _ := d.paying.LoadOrStore(shard.ID, make(chan struct{}, 1))
	turn := stored.(chan struct{})
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return reason.Unavailable.Errorf("%s did not answer; try again, and check that most of its nodes are up",
			shard.Name)
	}
	// The list is read first, since a bound must be no older than its signal.
	owed := d.to(shard)
	if len(owed) == 0 {
		return nil
	}
	for some := range slices.Chunk(owed, (len(owed)+boundsAtOnce-1)/boundsAtOnce) {
		if err := d.payOldest(ctx, shard, some); err != nil {
			return err
		}
	}
	return nil
}

// payOldest gives the debts at the head of the shard's list one bound, which is that of the newest of them.
func (d *debts) payOldest(ctx context.Context, shard *topology.Group, owed []debt) error {
	beforeMs, err := d.asOf(ctx, shard, owed[len(owed)-1].heardAt)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(owed, paidAtOnce) {
		if err := cmp.Or(relay.Concurrently(len(some), func(i int) error {
			_, err := d.store(ctx, shard, some[i], beforeMs)
			return err
		})...); err != nil {
			return err
		}
		d.mu.Lock()
		d.owed[shard.ID] = d.owed[shard.ID][len(some):]
		d.mu.Unlock()
		d.unsaved.Store(true)
	}
	return nil
}
