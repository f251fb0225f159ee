package replica

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// recordFormat 1 has the same fields. The number rose so that a program of version 1, which
// would apply newer entries by its own rules, refuses every log that this one has written to.
// From the fifth version, a record with a farewell has farewellFormat.
const (
	recordFormat   = 2
	farewellFormat = 3
)

// record is one group's part of a batch in the shared log. It holds no vote,
// because a starting replica counts its term as voted in.
type record struct {
	group topology.GroupID
	term  uint64
	// committed is the newest entry that the replica knew to be committed, even if it had lost it.
	committed position
	// The entries replace whatever followed previous.
	previous position
	entries  []*raftpb.Entry
	farewell *loggedFarewell
}

func (rec *record) appendTo(b []byte) []byte {
	format := uint64(recordFormat)
	if rec.farewell != nil {
		format = farewellFormat
	}
	b = codec.AppendNumbers(
		b,
		format,
		uint64(rec.group),
		rec.term,
		rec.committed.term,
		rec.committed.index,
		rec.previous.term,
		rec.previous.index,
	)
	b = appendEntries(b, rec.entries)
	if f := rec.farewell; f != nil {
		b = appendNodes(codec.AppendNumbers(b, f.last.term, f.last.index), f.witnesses)
	}
	return b
}

func decodeRecords(batch []byte) (records []record, err error) {
	for r := (&codec.Reader{Rest: batch}); len(r.Rest) > 0; {
		format := r.Uvarint()
		rec := record{
			group:     topology.GroupID(r.Uvarint()),
			term:      r.Uvarint(),
			committed: readPosition(r),
			previous:  readPosition(r),
		}
		rec.entries = readEntries(r, rec.previous.index)
		if format == farewellFormat {
			rec.farewell = &loggedFarewell{readPosition(r), readNodes(r)}
		}
		if format < 1 || format > farewellFormat || r.Failed {
			return nil, errors.New("a record has a format that this program does not read; " +
				"run the version that wrote it")
		}
		records = append(records, rec)
	}
	return records, nil
}

// replay rebuilds a log from a checkpoint and a group's records.
//
// A record counts only if the log so far holds the entry that it follows, and then
// Raft's log matching makes the two one log. So whatever is missing, be it a damaged
// batch or a lost store, the result is a log that the replica once had. To the
// restart rule, that is a disk that was rolled back.
type replay struct {
	base    position
	entries []*raftpb.Entry
	term    uint64
	commit  uint64
	// committed may be beyond the entries, and then it is proof of a loss.
	committed position
}

func replayRecords(base position, records []record) replay {
	p := replay{base: base, term: base.term, commit: base.index, committed: base}
	for _, rec := range records {
		p.term = max(p.term, rec.term)
		p.committed = later(p.committed, rec.committed)
		p.attach(rec.previous, rec.entries)
		if p.has(rec.committed) {
			p.commit = max(p.commit, rec.committed.index)
		}
	}
	return p
}

func (p *replay) has(at position) bool {
	if at.index <= p.base.index {
		return at == p.base
	}
	i := at.index - p.base.index - 1
	return i < uint64(len(p.entries)) && positionOf(p.entries[i]) == at
}

func (p *replay) attach(previous position, entries []*raftpb.Entry) {
	for len(entries) > 0 && previous.index < p.base.index {
		previous, entries = positionOf(entries[0]), entries[1:]
	}
	if len(entries) > 0 && p.has(previous) {
		if p.has(positionOf(entries[len(entries)-1])) {
			// They were written again while their segment could not be read. As in Raft, only a conflict cuts a log.
			copy(p.entries[previous.index-p.base.index:], entries)
			return
		}
		p.entries = append(p.entries[:previous.index-p.base.index], entries...)
		p.commit = min(p.commit, previous.index+uint64(len(entries)))
	}
}
