package authority

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// command is a change that waits for the shard's next entry. It has either an entry or a birth.
type command struct {
	entry   *pb.ShardEntry
	applied func(result)

	birth *pb.Birth
	born  func(born)
}

var errTooManySpawns = reason.Overloaded.Errorf(
	"too many spawns and new roots are waiting, for this root or in all; slow down and try again")

// submitLive queues a spawn or a new root. These take turns by root, and are refused when they wait too long.
func (r *role) submitLive(root ident.Root, cost int, c command) {
	if !r.scheduler.Add(root, cost, r.leader.Now(), c) {
		shedCommands([]command{c})
	}
}

// submit queues a command about a number of roots or carriers. Such commands go ahead of live work, in order, and
// are never refused. In a storm of revokes, it waits up to maxDelay for an entry that is made anyway.
func (r *role) submit(entry *pb.ShardEntry, items int, maxDelay time.Duration, applied func(result)) {
	until := min(r.leader.Now()+maxDelay, r.stormUntil)
	cost := schedule.Cost(max(items, 1), proto.Size(entry))
	r.scheduler.AddRequired(cost, until, command{entry: entry, applied: applied})
}

// submitNow is submit for a command that a revoke waits for.
func (r *role) submitNow(entry *pb.ShardEntry, items int, applied func(result)) {
	r.submit(entry, items, 0, applied)
	r.scheduler.Hurry()
	r.hurried = true
}

// proposeBatch makes one entry of the commands. All the births are its last command.
func (r *role) proposeBatch(commands []command, done func()) {
	batch, births := &pb.Batch{}, &pb.Births{}
	for _, c := range commands {
		if c.birth != nil {
			births.Births = append(births.Births, c.birth)
		} else {
			batch.Entries = append(batch.Entries, c.entry)
		}
	}
	if len(births.Births) > 0 {
		batch.Entries = append(batch.Entries, &pb.ShardEntry{Command: &pb.ShardEntry_Births{Births: births}})
	}
	entry := &pb.ShardEntry{
		TimeMs: r.leader.WallTime().UnixMilli(), ManifestLimit: r.leader.Map().Proto.ManifestLimit,
		Command: &pb.ShardEntry_Batch{Batch: batch},
	}
	replica.Propose(r.leader, store.AppendEncoded([]byte{entryFormat}, entry), func(results []result) {
		done()
		children := results[len(results)-1].born
		// Cuts come first: no other callback may meet a root that is cut and has no revoke.
		for i := range results {
			r.beginAll(results[i].cut)
		}
		for _, c := range commands {
			if c.birth != nil {
				c.born(children[0])
				children = children[1:]
			} else {
				c.applied(results[0])
				results = results[1:]
			}
		}
	})
	if r.hurried {
		r.hurried = false
		r.leader.Hurry()
	}
}

func shedCommands(commands []command) {
	for _, c := range commands {
		if c.birth != nil {
			c.born(born{err: errTooManySpawns})
		} else {
			c.applied(result{refusal: errTooManySpawns})
		}
	}
}
