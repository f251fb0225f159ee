package authority

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/queue"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/reason"
)

// A signal is an identity provider's event that revokes. A shard remembers those that are done until they are so
// old that they reach only older roots, so that a repeat cannot reach those that a person has got since.

const (
	// signalMemory leaves a day for clocks that disagree.
	signalMemory = limits.SignalAge + 24*time.Hour
	// forgottenPerSignal is above 1, so that the table shrinks after a burst.
	forgottenPerSignal = 4
	// uncheckedPerID bounds the signatures that the retry of one event may have to check.
	uncheckedPerID = 4
	signalsPrefix  = 'I'
	// The keys of the table: the queue's span, the queue, and each digest.
	signalSpanKey, signalQueue, signalDigest = "s", "q", "d"
)

// signals has the digests of those that are done or fixed, of claimed tokens and of reports, and a queue of times
// and digests.
type signals struct{ table *store.Table[[]byte] }

func openSignals(state store.Reader) signals {
	return signals{store.NewBytesTable(state, signalsPrefix, 1024)}
}

func (s signals) isDone(digest []byte) bool { return s.table.Has(signalDigest + string(digest)) }

// claim gives a token to the first subject that it comes with.
func (s signals) claim(c *pb.ClaimSignal, timeMs int64) error {
	if s.add(c.Token, c.Digest, timeMs); !bytes.Equal(s.table.Get(signalDigest+string(c.Token)), c.Digest) {
		return reason.KeyReused.Errorf("the token has been used for another subject; send a new one")
	}
	return nil
}

// fix keeps the first bound that a signal comes with.
func (s signals) fix(f *pb.FixSignal, timeMs int64) *pb.FixSignal {
	s.add(f.Digest, store.Encode(&pb.FixSignal{BeforeMs: f.BeforeMs}), timeMs)
	if f.Unchecked != nil {
		s.keepUnchecked(f.Unchecked, timeMs)
	}
	first := &pb.FixSignal{}
	if err := store.Decode(s.table.Get(signalDigest+string(f.Digest)), first); err != nil {
		return f // The digest is of another kind.
	}
	return first
}

func uncheckedDigest(token []byte) []byte {
	digest := sha256.Sum256(append([]byte("unchecked "), token...))
	return digest[:]
}

// unchecked returns the events with that token's id which no node could check.
func (s signals) unchecked(token []byte) [][]byte {
	kept := &pb.SignalState{}
	if err := store.Decode(s.table.Get(signalDigest+string(uncheckedDigest(token))), kept); err != nil {
		panic(&store.ReadError{Err: err})
	}
	return kept.Unchecked
}

// keepUnchecked keeps the first few with one id. Without the others, a retry only revokes more.
func (s signals) keepUnchecked(e *pb.UncheckedEvent, timeMs int64) {
	kept, digest := s.unchecked(e.Token), uncheckedDigest(e.Token)
	isSame := func(text []byte) bool { return bytes.Equal(text, e.Text) }
	if len(kept) < uncheckedPerID && !slices.ContainsFunc(kept, isSame) {
		value := store.Encode(&pb.SignalState{Unchecked: append(kept, e.Text)})
		s.add(digest, value, timeMs)
		s.table.Put(signalDigest+string(digest), value)
	}
}

func (s signals) add(digest, value []byte, timeMs int64) {
	if s.isDone(digest) {
		return
	}
	q := queue.Queue{Span: &pb.Span{}, Items: s.table, Name: signalQueue}
	if err := store.Decode(s.table.Get(signalSpanKey), q.Span); err != nil {
		panic(err)
	}
	for i := 0; i < forgottenPerSignal && q.Len() > 0; i++ {
		oldest := q.Front()
		if int64(binary.BigEndian.Uint64(oldest)) > timeMs-signalMemory.Milliseconds() {
			break
		}
		s.table.Delete(signalDigest + string(oldest[8:]))
		q.Pop()
	}
	s.table.Put(signalDigest+string(digest), value)
	q.Push(append(binary.BigEndian.AppendUint64(nil, uint64(timeMs)), digest...))
	s.table.Put(signalSpanKey, store.Encode(q.Span))
}

func reportDigest(report *pb.RecordEvent) []byte {
	digest := sha256.Sum256([]byte("report " + report.Id))
	return digest[:]
}

// recordReport adds a report on a signal to the audit log, once. A restore has a shard's log, and not the control
// group's.
func (m *machine) recordReport(report *pb.RecordEvent, timeMs int64) {
	if digest := reportDigest(report); !m.signals.isDone(digest) {
		m.signals.add(digest, member, timeMs)
		m.audit.Append(report.Event)
	}
}

// signaler takes the steps of providers' signals, but for their cuts.
type signaler struct {
	*loop
	records
	submitter
	signals        signals
	unacknowledged *indexedSet
	beginnings     *beginnings
}

// findSignal needs the leadership to be confirmed.
func (r *signaler) findSignal(request *pb.FindSignal, reply replica.Answer[*pb.SignalState]) {
	token := signalDigest + string(request.Token)
	fetch := r.signals.table.Fetch(nil,
		token, signalDigest+string(request.Digest), signalDigest+string(uncheckedDigest(request.Token)))
	r.readAhead(replica.Urgent, fetch, func() {
		// A token that is only claimed has a digest as its value.
		doneAtThird := bytes.Equal(r.signals.table.Get(token), member)
		reply(&pb.SignalState{
			Done: doneAtThird || r.signals.isDone(request.Digest), Unchecked: r.signals.unchecked(request.Token),
		}, nil)
	})
}

func (r *signaler) takeSignalDone(request *pb.SignalDone, reply replica.Answer[*pb.Empty]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_SignalDone{SignalDone: request}}
	r.submitSignal(entry, request.Digest, func(res result) { reply(&pb.Empty{}, res.refusal) })
}

func (r *signaler) takeClaimSignal(request *pb.ClaimSignal, reply replica.Answer[*pb.Empty]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_ClaimSignal{ClaimSignal: request}}
	r.submitSignal(entry, request.Token, func(res result) { reply(&pb.Empty{}, res.refusal) })
}

func (r *signaler) takeFixSignal(request *pb.FixSignal, reply replica.Answer[*pb.FixSignal]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_FixSignal{FixSignal: request}}
	r.submitSignal(entry, request.Digest, func(res result) { reply(res.fixed, res.refusal) })
}

func (r *signaler) takeReport(request *pb.RecordEvent, reply replica.Answer[*pb.Empty]) {
	// The log's other events are its own, and incidents are made from them.
	if !strings.HasPrefix(request.Event.GetAction(), "signal-") {
		reply(nil, reason.Invalid.Errorf(
			"shard %s records only reports on signals; check the nodes' versions", r.group.Name))
		return
	}
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_RecordEvent{RecordEvent: request}}
	done := func(res result) { reply(&pb.Empty{}, res.refusal) }
	r.submitSignal(entry, reportDigest(request), done)
}

// submitSignal hurries the entry, since a claim comes before the cuts.
func (r *signaler) submitSignal(entry *pb.ShardEntry, digest []byte, done func(result)) {
	if len(digest) != sha256.Size {
		done(result{refusal: reason.Invalid.Errorf(
			"shard %s got a malformed digest; check the nodes' versions", r.group.Name)})
	} else {
		r.submitNow(entry, 1, done)
	}
}

// selectSubject needs the leadership to be confirmed.
func (r *signaler) selectSubject(request *pb.SelectSubject, reply replica.Answer[*pb.SubjectPage]) {
	candidates := r.unacknowledged.after(ident.Root(request.After), pageReads)
	r.readAhead(replica.Urgent, r.fetchRecords(candidates...), func() {
		page := &pb.SubjectPage{}
		age, now := time.Duration(request.SignalAgeMs)*time.Millisecond, beginningNow(r.leader)
		for _, root := range candidates {
			record := r.peek(root)
			if age == 0 || !r.beginnings.isYounger(root, age, now) {
				page.NewestMs = max(page.NewestMs, record.GetCreatedMs())
			}
			matches := func(l *pb.SubjectLabel) bool { return isOfSubject(record.Labels, l) }
			early := request.BeforeMs == 0 || record.GetCreatedMs() < request.BeforeMs
			switch {
			case record == nil || !early || !slices.ContainsFunc(request.Labels, matches):
			case isLive(record):
				page.Roots = append(page.Roots, []byte(root))
			case !record.Final && record.Stop == nil: // A stop's permits are its root's too.
				page.Pending = append(page.Pending, []byte(root))
			}
		}
		if len(candidates) == pageReads {
			page.Next = []byte(candidates[pageReads-1])
		}
		reply(page, nil)
	})
}

func isOfSubject(labels map[string]string, l *pb.SubjectLabel) bool {
	wanted := selector.Canonical(l.Value)
	isWanted := func(value string) bool {
		value = selector.Canonical(value)
		return value != "" && (value == wanted || l.IgnoreCase && strings.EqualFold(value, wanted))
	}
	return selector.Has(labels, l.Name, isWanted) &&
		!selector.Has(labels, l.Unless, func(value string) bool { return value != "" })
}
