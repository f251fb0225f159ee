package authority

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/google/btree"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// An expiry is a command that names a time and no root. Apply cuts the roots that are due by then, so a renewal
// that comes before it in the log always wins, and one that comes after it is refused.
//
// Deadlines are on the shard's own clock, which no wall clock can step. A leader takes it up where the log has it,
// and runs it by its monotonic clock. So no root expires early, and time in which nobody could renew does not count:
// that without a leader, and that in which the shard or the control group is suspect.

const (
	// expiriesPerCommand bounds what an operator's cut can find ahead of it.
	expiriesPerCommand = 128
	// clockEveryMs is how often the clock goes into the log while a root can expire. A failover loses the rest.
	clockEveryMs = 1000
	// clockKey is the clock's among the counters.
	clockKey = "clock"
	// maxRenewing bounds the renewals that wait for an entry.
	maxRenewing = 4096
)

// expiries has the deadline of each live root that has one, in milliseconds. All are in memory.
type expiries struct {
	*store.Table[*pb.Counter]
	byRoot map[ident.Root]int64
	sorted *btree.BTreeG[deadline]
}

type deadline struct {
	ms   int64
	root ident.Root
}

func openExpiries(state store.Reader, prefix byte) *expiries {
	const degree = 32
	e := &expiries{
		Table: store.NewTable[pb.Counter](state, prefix, 0), byRoot: map[ident.Root]int64{},
		sorted: btree.NewG(degree, func(a, b deadline) bool { return a.ms < b.ms || a.ms == b.ms && a.root < b.root }),
	}
	e.Scan("", func(key string, ms *pb.Counter) bool {
		e.remember(ident.Root(key), int64(ms.Value))
		return true
	})
	return e
}

func (e *expiries) remember(root ident.Root, ms int64) {
	root = ident.Root(strings.Clone(string(root)))
	e.sorted.Delete(deadline{e.byRoot[root], root})
	e.sorted.ReplaceOrInsert(deadline{ms, root})
	e.byRoot[root] = ms
}

func (e *expiries) set(root ident.Root, ms int64) {
	e.Put(string(root), &pb.Counter{Value: uint64(ms)})
	e.remember(root, ms)
}

func (e *expiries) remove(root ident.Root) {
	if ms, expires := e.byRoot[root]; expires {
		e.Delete(string(root))
		e.sorted.Delete(deadline{ms, root})
		delete(e.byRoot, root)
	}
}

// due returns the keys of up to limit roots whose deadline has come.
func (e *expiries) due(clockMs int64, limit int) (roots [][]byte) {
	e.sorted.AscendLessThan(deadline{ms: clockMs + 1}, func(d deadline) bool {
		if len(roots) == limit {
			return false
		}
		roots = append(roots, []byte(d.root))
		return true
	})
	return roots
}

func (m *machine) loggedClockMs() int64 { return int64(m.counters.Get(clockKey).GetValue()) }

func (m *machine) advanceClock(clockMs int64) {
	m.counters.Put(clockKey, &pb.Counter{Value: uint64(max(clockMs, m.loggedClockMs()))})
}

// setExpiry gives a live root that long to live, from that time on the shard's clock.
func (m *machine) setExpiry(root ident.Root, clockMs int64, ttlMs uint32) {
	m.advanceClock(clockMs)
	m.expiries.set(root, clockMs+int64(ttlMs))
}

// planRenewal returns the epoch that is to be renewed, or a refusal.
func (m *machine) planRenewal(r *pb.RenewRoot) (ident.Root, error) {
	root, record, err := m.resolve(r.Root)
	if err != nil {
		return "", err
	}
	if record.Cut != nil {
		return "", reason.Revoked.Errorf(
			"epoch %d of root %q has expired or is revoked; stop it, or have Reauthorize start the next",
			root.Epoch(), root.Name())
	}
	if err := m.mayUse(r, root, record); err != nil {
		return "", err
	}
	if record.TtlMs == 0 {
		return "", reason.Invalid.Errorf("root %q was created without ttlMs, so it never expires", root.Name())
	}
	return root, nil
}

func (m *machine) renewRoot(r *pb.RenewRoot, timeMs int64) result {
	root, err := m.planRenewal(r)
	if err != nil {
		return result{refusal: err}
	}
	if m.takeSequence(root, r) {
		m.setExpiry(root, r.ClockMs, cmp.Or(r.TtlMs, m.peek(root).TtlMs))
	}
	return result{renewed: &apiv1.RenewResponse{
		Root: root.Name(), Epoch: root.Epoch(), ExpiresAt: formatTime(timeMs + m.expiries.byRoot[root] - r.ClockMs),
	}}
}

// takeSequence reports false for a repeat, and for a renewal that a later one of its sender has overtaken.
// The pin is that of the root's id, because a renewal may name no epoch. No caller's request id has a line break.
func (m *machine) takeSequence(root ident.Root, r *pb.RenewRoot) bool {
	if r.Sender == "" {
		return true
	}
	key := fmt.Sprintf("%s\nrenewed by %s", root.Name(), r.Sender)
	if m.pins.Get(key).GetSequence() >= r.Sequence {
		return false
	}
	m.pins.Put(key, &pb.Pin{Sequence: r.Sequence})
	return true
}

func (m *machine) expire(e *pb.Expire, entry replica.Entry, timeMs int64) result {
	m.advanceClock(e.ClockMs)
	due := m.expiries.due(e.ClockMs, int(e.Limit))
	return m.cutUnattended(&pb.Cut{Roots: due, Actor: revocation.ByExpiry, Reason: "expired"}, entry, timeMs)
}

// expiresAt puts a root's deadline on this node's wall clock. It is empty if there is none.
func (r *expirer) expiresAt(root ident.Root) string {
	if ms, expires := r.expiries.byRoot[root]; expires {
		return formatTime(r.leader.WallTime().UnixMilli() + ms - r.clock.ms())
	}
	return ""
}

// expiryState is what an expirer asks of the replicated state.
type expiryState interface {
	planRenewal(r *pb.RenewRoot) (ident.Root, error)
	loggedClockMs() int64
}

// expirer renews roots, and has those cut that were not renewed.
type expirer struct {
	*loop
	expiryState
	submitter
	clock    *shardClock
	expiries *expiries
	// expiring says that an Expire is under way, and renewing counts the renewals that are.
	expiring bool
	renewing int
}

var errTooManyRenewals = reason.Overloaded.Errorf("too many renewals are waiting; slow down and try again")

// takeRenewal does not queue the renewal with its root's spawns, a flood of which would then make the root expire.
func (r *expirer) takeRenewal(request *pb.RenewRoot, reply replica.Answer[*apiv1.RenewResponse]) {
	plan := func() (result, bool) {
		_, err := r.planRenewal(request)
		return result{refusal: err}, err == nil
	}
	done := func(res result) { reply(res.renewed, res.refusal) }
	decide(r.loop, plan, done, func() {
		if r.renewing >= maxRenewing {
			reply(nil, errTooManyRenewals)
			return
		}
		r.renewing++
		renewal := proto.CloneOf(request) // The caller may still hold it.
		renewal.ClockMs = r.clock.ms()
		r.submit(&pb.ShardEntry{Command: &pb.ShardEntry_RenewRoot{RenewRoot: renewal}}, 1, 0, func(res result) {
			r.renewing--
			done(res)
		})
	})
}

// step submits an Expire if a root is due or the log's clock is behind, and returns when the next one is.
func (r *expirer) step(now replica.Instant) replica.Instant {
	first, found := r.expiries.sorted.Min()
	if !found || r.expiring {
		return replica.Never
	}
	dueMs := min(first.ms, r.loggedClockMs()+clockEveryMs)
	if due := r.clock.reaches(dueMs); now < due {
		return due
	}
	clockMs := r.clock.ms()
	count := len(r.expiries.due(clockMs, expiriesPerCommand))
	command := &pb.ShardEntry_Expire{Expire: &pb.Expire{ClockMs: clockMs, Limit: uint32(count)}}
	r.expiring = true
	r.submit(&pb.ShardEntry{Command: command}, cutCost*count, 0, func(result) { r.expiring = false })
	return replica.Never
}
