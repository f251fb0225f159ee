package authority

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// A signal is an identity provider's event that revokes. A shard remembers those that are done until they are too
// old to be accepted, so that a repeat cannot reach the roots that a person has got since.

const (
	// signalMemory leaves a day for clocks that disagree.
	signalMemory = limits.SignalAge + 24*time.Hour
	// forgottenPerSignal is above 1, so that the table shrinks after a burst.
	forgottenPerSignal = 4
	// The keys of the table: the queue's span, the queue, and each digest.
	signalSpanKey, signalQueue, signalDigest = "s", "q", "d"
)

// signals has the digests of those that are done, and a queue of their times and digests.
type signals struct{ table *store.Table[[]byte] }

func openSignals(state store.Reader) signals {
	return signals{store.NewBytesTable(state, 'I', 1024)}
}

func (s signals) isDone(digest []byte) bool { return s.table.Has(signalDigest + string(digest)) }

func (s signals) add(digest []byte, timeMs int64) {
	if s.isDone(digest) {
		return
	}
	q := queue{&pb.Span{}, s.table, signalQueue}
	if err := store.Decode(s.table.Get(signalSpanKey), q.Span); err != nil {
		panic(err)
	}
	for i := 0; i < forgottenPerSignal && q.len() > 0; i++ {
		oldest := q.front()
		if int64(binary.BigEndian.Uint64(oldest)) > timeMs-signalMemory.Milliseconds() {
			break
		}
		s.table.Delete(signalDigest + string(oldest[8:]))
		q.pop()
	}
	s.table.Put(signalDigest+string(digest), member)
	q.push(append(binary.BigEndian.AppendUint64(nil, uint64(timeMs)), digest...))
	s.table.Put(signalSpanKey, store.Encode(q.Span))
}

// findSignal needs the leadership to be confirmed.
func (r *leadership) findSignal(request *pb.FindSignal, reply replica.Answer[*pb.SignalState]) {
	r.readAhead(replica.Urgent, r.signals.table.Fetch(nil, signalDigest+string(request.Digest)), func() {
		reply(&pb.SignalState{Done: r.signals.isDone(request.Digest)}, r.checkRisen())
	})
}

func (r *leadership) takeSignalDone(request *pb.SignalDone, reply replica.Answer[*pb.Empty]) {
	if len(request.Digest) != sha256.Size {
		reply(nil, reason.Invalid.Errorf("shard %s got a malformed digest; check the nodes' versions", r.group.Name))
	} else if err := r.checkRisen(); err != nil {
		reply(nil, err)
	} else {
		entry := &pb.ShardEntry{Command: &pb.ShardEntry_SignalDone{SignalDone: request}}
		r.submit(entry, 1, adoptionDelay, func(result) { reply(&pb.Empty{}, nil) })
	}
}

// selectSubject needs the leadership to be confirmed.
func (r *leadership) selectSubject(request *pb.SelectSubject, reply replica.Answer[*pb.SubjectPage]) {
	candidates := r.unacknowledged.after(ident.Root(request.After), pageReads)
	r.readAhead(replica.Urgent, r.fetchRecords(candidates...), func() {
		page := &pb.SubjectPage{}
		for _, root := range candidates {
			record := r.peek(root)
			matches := func(l *pb.SubjectLabel) bool { return isOfSubject(record.Labels, l) }
			if isLive(record) && slices.ContainsFunc(request.Labels, matches) {
				page.Roots = append(page.Roots, []byte(root))
			}
		}
		if len(candidates) == pageReads {
			page.Next = []byte(candidates[pageReads-1])
		}
		reply(page, nil)
	})
}

func isOfSubject(labels map[string]string, l *pb.SubjectLabel) bool {
	value := labels[l.Name]
	return value != "" && (value == l.Value || l.IgnoreCase && strings.EqualFold(value, l.Value)) &&
		labels[l.Unless] == ""
}
