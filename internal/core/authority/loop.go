package authority

import (
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A shard's leader is a set of jobs, which Lead wires together. No job has the machine or the batcher. Each names,
// in its own struct, the tables that it reads, the questions that it asks of the state, and how it proposes.

// loop is what every job has: the leader, and its timers. It reaches no replicated state.
type loop struct {
	leader replica.Leader
	group  *topology.Group
	timers timers
	// beforePlan gives the machine the limits that the next entry would have.
	beforePlan func()
}

// records finds the records of roots.
type records interface {
	root(root ident.Root) *pb.RootRecord
	peek(root ident.Root) *pb.RootRecord
	fetchRecords(roots ...ident.Root) []store.Fetch
}

// submitter puts a job's commands into the shard's entries.
type submitter interface {
	submit(entry *pb.ShardEntry, items int, maxDelay time.Duration, applied func(result))
	submitNow(entry *pb.ShardEntry, items int, applied func(result))
}

// liveSubmitter takes the commands that wait for their root's turn.
type liveSubmitter interface {
	submitLive(root ident.Root, cost int, c command)
}

// cutForecast knows whether more cuts are likely, so that other work can share their entries or give way to them.
type cutForecast interface {
	expectCuts(roots int)
	cutsPileUp(now replica.Instant) bool
	expectsCutsUntil() replica.Instant
}

func (r *loop) after(delay time.Duration, run func()) *timer {
	return r.timers.add(r.leader.Now()+delay, run)
}

// readAhead calls then once the fetches are in the caches. They run on another goroutine, so
// that no cut waits for the disk behind a request that reads.
func (r *loop) readAhead(priority replica.Priority, fetches []store.Fetch, then func()) {
	if len(fetches) == 0 {
		then()
		return
	}
	r.leader.Offload(priority, func() {
		for _, f := range fetches {
			f.Read()
		}
	}, func() {
		for _, f := range fetches {
			f.Keep()
		}
		then()
	})
}

// readPage runs a job that lists roots, and calls then once their records are in memory.
func (r *loop) readPage(from records, keys func() []string, then func([]ident.Root)) {
	var roots []ident.Root
	r.leader.Offload(replica.Background, func() {
		for _, key := range keys() {
			roots = append(roots, ident.Root(key))
		}
	}, func() { r.readAhead(replica.Background, from.fetchRecords(roots...), func() { then(roots) }) })
}

// groupOf names a group, also one that this node's map does not have yet.
func (r *loop) groupOf(id uint32) *topology.Group {
	if g := r.leader.Map().Group(topology.GroupID(id)); g != nil {
		return g
	}
	return &topology.Group{ID: topology.GroupID(id), Name: "(newly added)"}
}

// checkVersion refuses a request that writes what a version added, until this shard has risen to it.
func (r *loop) checkVersion(needed topology.Version) error {
	if r.leader.Version() < needed {
		return reason.Unavailable.Errorf("shard %s is not at version %d yet; try again", r.group.Name, needed)
	}
	return nil
}

// decide keeps a request that changes nothing out of the log. Plan returns its result, and whether it
// would change state. If so, write proposes it. If not, done gets the result once the leadership is
// confirmed, since a newer leader could know otherwise.
func decide[T any](r *loop, plan func() (result T, writes bool), done func(T), write func()) {
	planNow := func() (T, bool) {
		r.beforePlan()
		return plan()
	}
	if _, writes := planNow(); writes {
		write()
		return
	}
	r.leader.Read(func() {
		if result, writes := planNow(); writes {
			write()
		} else {
			done(result)
		}
	})
}
