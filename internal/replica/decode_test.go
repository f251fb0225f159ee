package replica

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/codec"
)

func entriesAfter(previous uint64, terms ...uint64) (entries []*raftpb.Entry) {
	for i, term := range terms {
		entries = append(
			entries,
			&raftpb.Entry{Term: new(term), Index: new(previous + 1 + uint64(i)), Data: []byte("data")},
		)
	}
	return entries
}

func TestReplay(t *testing.T) {
	follows := func(previous position, terms ...uint64) record {
		return record{previous: previous, entries: entriesAfter(previous.index, terms...)}
	}
	for name, c := range map[string]struct {
		records []record
		last    position
		commit  uint64
	}{
		"entries before the checkpoint are " +
			"passed over": {[]record{follows(position{1, 3}, 2, 2, 2)}, position{2, 6}, 5},
		"a later record overwrites": {
			[]record{follows(position{2, 5}, 2, 2, 2), follows(position{2, 6}, 3)}, position{3, 7}, 5,
		},
		"a gap ends the log": {
			[]record{follows(position{2, 5}, 2), follows(position{2, 7}, 2), {committed: position{2, 8}}},
			position{2, 6}, 5,
		},
		"a lost overwrite of the same length is a gap": {
			[]record{follows(position{2, 5}, 2), follows(position{3, 6}, 3), {committed: position{3, 6}}},
			position{2, 6}, 5,
		},
		"entries that a snapshot replaced " +
			"stay replaced": {[]record{follows(position{1, 3}, 1, 1, 1)}, position{2, 5}, 5},
		"a repair follows the gap": {
			[]record{follows(position{2, 7}, 2), follows(position{2, 5}, 2, 2), {committed: position{2, 7}}},
			position{2, 7}, 7,
		},
	} {
		p := replayRecords(position{2, 5}, c.records)
		if last := newRaftLog(checkpoint{position: p.base}, p.entries, nil).last(); last != c.last ||
			p.commit != c.commit {
			t.Errorf("%s: the log ends at %v, committed to %d", name, last, p.commit)
		}
	}
}

func FuzzRecords(f *testing.F) {
	rec := record{
		group:     2,
		term:      3,
		committed: position{2, 6},
		previous:  position{2, 5},
		entries:   entriesAfter(5, 2, 3),
	}
	f.Add(rec.appendTo(rec.appendTo(nil)))
	f.Add([]byte{recordFormat, 2, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x0f})
	encode := func(records []record) (b []byte) {
		for _, rec := range records {
			b = rec.appendTo(b)
		}
		return b
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		records, err := decodeRecords(batch)
		if err != nil {
			return
		}
		if again, err := decodeRecords(encode(records)); err != nil || !bytes.Equal(encode(again), encode(records)) {
			t.Fatalf("the records change when they are written again: %v", err)
		}
		p := replayRecords(position{2, 5}, records)
		for i, e := range p.entries {
			if e.GetIndex() != 6+uint64(i) {
				t.Fatalf("entry %d has the index %d", i, e.GetIndex())
			}
		}
		if p.commit > 5+uint64(len(p.entries)) {
			t.Fatalf("%d entries are committed to %d", len(p.entries), p.commit)
		}
	})
}

func FuzzMessage(f *testing.F) {
	f.Add(
		appendMessage(
			nil,
			&raftpb.Message{
				Type:    raftpb.MsgApp.Enum(),
				Index:   new(uint64(5)),
				Context: []byte("c"),
				Entries: entriesAfter(5, 2, 3),
			},
		),
	)
	f.Fuzz(func(t *testing.T, body []byte) {
		r := &codec.Reader{Rest: body}
		once := appendMessage(nil, readMessage(r, 1, 2))
		if twice := appendMessage(nil, readMessage(&codec.Reader{Rest: once}, 1, 2)); !r.Failed &&
			!bytes.Equal(once, twice) {
			t.Fatal("the message changes when it is written again")
		}
	})
}

// A program of version 1 refuses to start on a log with a record whose first number is not 1.
func TestVersionOneCannotReadThisProgramsLog(t *testing.T) {
	written := (&record{group: 2, term: 3}).appendTo(nil)
	if written[0] == 1 {
		t.Fatal("a record has the format of version 1")
	}
	for format, readable := range map[byte]bool{0: false, 1: true, recordFormat: true, farewellFormat + 1: false} {
		written[0] = format
		if _, err := decodeRecords(written); (err == nil) != readable {
			t.Errorf("a record of format %d gave %v", format, err)
		}
	}
}
