package sink

import (
	"sort"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// An operation whose key may be in the archive steps aside, as for a search of the store. The leader fetches what the
// decision lacked, and then screens the operation again.

// question asks the archive for the rows that an operation's carrier has under one root, with exactly one key.
type question struct {
	root ident.Root
	key  string
}

// finding is the archive's verified answer. One without rows proves that there are none.
type finding struct {
	question
	rows []ledger.Row
}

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
		l := &lookup{archivist: a, carrier: carrier, finding: finding{question: q}}
		record := a.roots.Get(string(q.root))
		l.search(record.Index, record.Extents, func(err error) {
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

// lookup gathers one finding.
type lookup struct {
	*archivist
	finding
	carrier ident.Carrier
}

// search reads one page of the index, and then the extents that the page names. Without an index it reads them all.
func (l *lookup) search(index *pb.RowIndex, extents []*pb.Extent, done func(error)) {
	if index == nil {
		l.readExtents(extents, done)
		return
	}
	query := l.ledger.QueryIndex(index.HashKey, len(index.Pages), l.carrier, []byte(l.key))
	l.Read(index.Pages[query.Page], func(page []byte, err error) {
		if err != nil {
			done(err)
			return
		}
		var named []*pb.Extent
		for _, sequence := range query.Sequences(page) {
			named = append(named, extentFrom(extents, sequence))
		}
		l.readExtents(named, done)
	})
}

func (l *lookup) readExtents(extents []*pb.Extent, done func(error)) {
	read := archive.Gather(len(extents), done)
	for _, extent := range extents {
		l.FindRows(l.root, extent, l.carrier, []byte(l.key), func(rows []ledger.Row, err error) {
			l.rows = append(l.rows, rows...)
			read(err)
		})
	}
}

// extentFrom returns the first extent that may have a row with that sequence, or a later one. There must be one.
func extentFrom(extents []*pb.Extent, sequence uint64) *pb.Extent {
	return extents[sort.Search(len(extents), func(i int) bool {
		return extents[i].LastSequence == 0 || extents[i].LastSequence >= sequence
	})]
}
