package sink

import (
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// An operation whose key may be in the archive steps aside, as for a search of the store. The leader fetches what the
// decision lacked, and then screens the operation again.

// fetch takes an operation for which screen has just returned inArchive.
func (a *archivist) fetch(carrier ident.Carrier, w waitingOp) {
	questions := a.lacking
	w.request.parked = true
	answered := archive.Gather(len(questions), func(err error) {
		if err == nil {
			a.fetched = append(a.fetched, w)
			return
		}
		a.answerNow(&w, inArchive)
		w.request.flush()
	})
	for _, q := range questions {
		l := &lookup{archivist: a, carrier: carrier, finding: finding{question: q.question}}
		l.start(q.matches, func(err error) {
			w.findings = append(w.findings, l.finding)
			answered(err)
		})
	}
}

// resumeFetched waits for a step, since the cache answers a fetch in the middle of other work.
func (a *archivist) resumeFetched() {
	for len(a.fetched) > 0 {
		work := a.fetched
		a.fetched = nil
		a.resume(work)
	}
}

// nextResume returns when resumeFetched has work.
func (a *archivist) nextResume(now replica.Instant) replica.Instant {
	if len(a.fetched) > 0 {
		return now
	}
	return replica.Never
}

// lookup gathers one finding. It reads a page of each index that may have the key, and then the extents in those.
type lookup struct {
	*archivist
	finding
	carrier ident.Carrier
	// moved and last are the root's as they were when it began. Only an archived root has last extents.
	moved *pb.Moved
	last  []*pb.Extent
	// named has the extents to read.
	named []*pb.Extent
}

func (l *lookup) start(matches []uint64, done func(error)) {
	record, key := l.roots.Get(string(l.root)), []byte(l.key)
	l.moved, l.last = record.Moved, record.Extents
	var indexes []*pb.RowIndex
	add := func(hashKey []byte, pages []*pb.Location, extents []*pb.Extent) {
		if len(pages) > 0 {
			indexes = append(indexes, &pb.RowIndex{HashKey: hashKey, Pages: pages})
		} else {
			l.named = append(l.named, extents...)
		}
	}
	add(record.Index.GetHashKey(), record.Index.GetPages(), record.Extents)
	if covers(l.moved.GetStamps(), key) {
		for _, span := range l.spansOf(l.root) {
			if covers(span.Stamps, key) {
				rows := l.movedAfter(l.stream.Generation(), l.root, span.Through-1)
				add(span.HashKey, rows.IndexPages, rows.Extents)
			}
		}
	}
	l.name(matches)
	read := archive.Gather(len(indexes), func(err error) {
		if err != nil {
			done(err)
		} else {
			l.readExtents(done)
		}
	})
	for _, index := range indexes {
		query := l.ledger.QueryIndex(index.HashKey, len(index.Pages), l.carrier, key)
		l.Read(index.Pages[query.Page], func(page []byte, err error) {
			if err == nil {
				l.name(query.Sequences(page))
			}
			read(err)
		})
	}
}

// name adds the extents that have these sequences.
func (l *lookup) name(sequences []uint64) {
	for _, sequence := range sequences {
		extents := l.last
		if sequence <= l.moved.GetThrough() {
			extents = l.movedAfter(l.stream.Generation(), l.root, sequence-1).Extents
		}
		extent := extentFrom(extents, sequence)
		if !slices.ContainsFunc(l.named, func(e *pb.Extent) bool { return proto.Equal(e, extent) }) {
			l.named = append(l.named, extent)
		}
	}
}

func (l *lookup) readExtents(done func(error)) {
	read := archive.Gather(len(l.named), done)
	for _, extent := range l.named {
		l.FindRows(l.root, extent, l.carrier, []byte(l.key), func(rows []ledger.Row, err error) {
			for i := 0; err == nil && i < len(rows); i++ {
				err = l.decrypt(&rows[i])
			}
			l.rows = append(l.rows, rows...)
			read(err)
		})
	}
}

// decrypt removes the upstream's answer if the root has left, and its key with it.
func (l *lookup) decrypt(row *ledger.Row) (err error) {
	switch key := l.moved.GetAnswerKey(); {
	case !row.HasAnswer():
	case key == nil:
		row.Result = nil
	default:
		row.Result, err = archive.NewAnswers(key).Decrypt(row.Sequence, row.Result)
	}
	return err
}

// extentFrom returns the first extent that may have a row with that sequence, or a later one. There must be one.
func extentFrom(extents []*pb.Extent, sequence uint64) *pb.Extent {
	return extents[sort.Search(len(extents), func(i int) bool {
		return extents[i].LastSequence == 0 || extents[i].LastSequence >= sequence
	})]
}
