package sink

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// permit is an open attempt.
type permit struct {
	attempt uint64
	root    ident.Root
	timeMs  int64
	// admit is the operation that opened it. It points into encoded.
	admit   Op
	encoded []byte
	// position is its place in permits.byRoot.
	position int

	// Hints for resolvers, which are not replicated and decide no outcome: when the
	// holder last checked the permit, and whether another holder is waiting for its key.
	checkedMs int64
	contested bool
}

type effectID struct {
	carrier ident.Carrier
	key     string
}

// permits holds a partition's open permits. They are few and short-lived, so a
// checkpoint stores them all.
type permits struct {
	byEffect map[effectID]*permit
	byRoot   map[ident.Root][]*permit
	bytes    int
}

func loadPermits(records []*pb.PermitRecord) permits {
	ps := permits{byEffect: map[effectID]*permit{}, byRoot: map[ident.Root][]*permit{}}
	for _, r := range records {
		ps.add(&permit{attempt: r.Attempt, root: ident.Root(r.Root), timeMs: r.TimeMs, encoded: r.Admit})
	}
	return ps
}

func (ps *permits) records() []*pb.PermitRecord {
	var records []*pb.PermitRecord
	for _, p := range ps.oldestFirst() {
		records = append(records, &pb.PermitRecord{Attempt: p.attempt, Root: []byte(p.root), TimeMs: p.timeMs, Admit: p.encoded})
	}
	return records
}

func effectOf(carrier ident.Carrier, key []byte) effectID {
	return effectID{carrier, codec.View(key)}
}

func (ps *permits) find(carrier ident.Carrier, key []byte) *permit {
	return ps.byEffect[effectOf(carrier, key)]
}

// open copies the operation, so that a permit does not keep its whole entry alive.
func (ps *permits) open(admit *Op, root ident.Root, attempt uint64, timeMs int64) {
	size := len(root) + len(admit.Carrier.Birth) + len(admit.Key) + len(admit.Holder) + len(admit.Operation) + 56
	buf := admit.Append(append(make([]byte, 0, size), root...))
	ps.add(&permit{attempt: attempt, root: viewRoot(buf[:len(root)]), timeMs: timeMs, encoded: buf[len(root):]})
}

func (ps *permits) add(p *permit) {
	if !p.admit.decode(&codec.Reader{Rest: p.encoded}) {
		panic("sink: a permit holds a malformed operation")
	}
	ps.byEffect[effectOf(p.admit.Carrier, p.admit.Key)] = p
	ps.bytes += len(p.root) + len(p.encoded)
	open := ps.byRoot[p.root]
	p.position = len(open)
	ps.byRoot[p.root] = append(open, p)
}

// close removes the permit, and reports whether it was its root's last.
func (ps *permits) close(p *permit) (last bool) {
	delete(ps.byEffect, effectOf(p.admit.Carrier, p.admit.Key))
	ps.bytes -= len(p.root) + len(p.encoded)
	open := ps.byRoot[p.root]
	end := len(open) - 1
	if end == 0 {
		delete(ps.byRoot, p.root)
		return true
	}
	open[end].position = p.position
	open[p.position], open[end] = open[end], nil
	ps.byRoot[p.root] = open[:end]
	return false
}

func byAttempt(a, b *permit) int { return cmp.Compare(a.attempt, b.attempt) }

func (ps *permits) oldestFirst() []*permit {
	return slices.SortedFunc(maps.Values(ps.byEffect), byAttempt)
}

func (ps *permits) ofRoot(root ident.Root) []*permit {
	return slices.SortedFunc(slices.Values(ps.byRoot[root]), byAttempt)
}
