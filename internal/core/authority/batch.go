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

const (
	// cutMemory is how long after a cut more are expected.
	cutMemory = 500 * time.Millisecond
	// Each root that is asked to be cut adds cutDebt to a debt that time pays off, up to maxCutDebt. Above half of
	// that, cuts pile up. A sweep of under 500 roots a second to one shard never gets there.
	cutDebt, maxCutDebt = 2 * time.Millisecond, time.Second
	// maxEvidenceBytes bounds the evidence that a cut can find ahead of it, but for the last command's.
	maxEvidenceBytes = 512 << 10
)

// batcher puts the commands of all jobs into shared entries.
type batcher struct {
	proposer       replica.Leader
	scheduler      *schedule.Scheduler[command]
	evidenceWindow window
	// begin is told of each root that an entry has cut.
	begin func(ident.Root)
	// hurried says that a revoke waits for the next entry.
	hurried bool
	// cutsExpectedUntil is a short while after the last cut. Until then, more entries and fences are likely soon.
	cutsExpectedUntil replica.Instant
	cutsPaidAt        replica.Instant
}

func newBatcher(leader replica.Leader, begin func(ident.Root)) *batcher {
	r := &batcher{proposer: leader, begin: begin, evidenceWindow: window{limit: maxEvidenceBytes}}
	r.scheduler = schedule.New(r.proposeBatch, shedCommands)
	return r
}

func (r *batcher) expectCuts(roots int) {
	now := r.proposer.Now()
	r.cutsPaidAt = min(max(r.cutsPaidAt, now)+time.Duration(roots)*cutDebt, now+maxCutDebt)
}

// cutsPileUp reports that work which can wait should give way to revokes.
func (r *batcher) cutsPileUp(now replica.Instant) bool { return r.cutsPaidAt > now+maxCutDebt/2 }

var errTooManySpawns = reason.Overloaded.Errorf(
	"too many spawns and new roots are waiting, for this root or in all; slow down and try again")

// submitLive queues a spawn or a new root. These take turns by root, and are refused when they wait too long.
func (r *batcher) submitLive(root ident.Root, cost int, c command) {
	if !r.scheduler.Add(root, cost, r.proposer.Arrived(), c) {
		shedCommands([]command{c})
	}
}

// submit queues a command about a number of roots or carriers. Such commands go ahead of live work, in order, and
// are never refused. While cuts are expected, it waits up to maxDelay for an entry that is made anyway.
func (r *batcher) submit(entry *pb.ShardEntry, items int, maxDelay time.Duration, applied func(result)) {
	until := min(r.proposer.Now()+maxDelay, r.cutsExpectedUntil)
	cost := schedule.Cost(max(items, 1), proto.Size(entry))
	r.scheduler.AddRequired(cost, until, command{entry: entry, applied: applied})
}

// submitNow is submit for a command that a revoke waits for.
func (r *batcher) submitNow(entry *pb.ShardEntry, items int, applied func(result)) {
	r.submit(entry, items, 0, applied)
	r.scheduler.Hurry()
	r.hurried = true
}

// proposeBatch makes one entry of the commands. All the births are its last command.
func (r *batcher) proposeBatch(commands []command, done func()) {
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
		TimeMs: r.proposer.WallTime().UnixMilli(), ManifestLimit: r.proposer.Map().Proto.ManifestLimit,
		Command: &pb.ShardEntry_Batch{Batch: batch},
	}
	replica.Propose(r.proposer, store.AppendEncoded([]byte{entryFormat}, entry), func(results []result) {
		done()
		children := results[len(results)-1].born
		// Cuts come first: no other callback may meet a root that is cut and has no revoke.
		for i := range results {
			for _, root := range results[i].cut {
				r.begin(root)
				r.cutsExpectedUntil = r.proposer.Now() + cutMemory
			}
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
		r.proposer.Hurry()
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
