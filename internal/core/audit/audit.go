// Package audit keeps a group's log of who did what.
//
// An event is appended by the same entry that makes the change, so neither exists
// without the other, and recording costs no extra round of replication.
package audit

import (
	"encoding/binary"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// The key prefixes that a machine with a Log must leave to it.
const (
	eventPrefix = 'y'
	countPrefix = 'z'
)

// The keys under countPrefix: the number of events, and each block's newest time, by the block's number.
const (
	countKey  = "events"
	newestKey = "newest"
)

// pageSize events make a page, and a block of the index.
const pageSize = 1000

// Log is part of a state machine, and lives on its goroutine.
type Log struct {
	events *store.Table[*apiv1.AuditEvent]
	counts *store.Table[[]byte]
	count  uint64
	// newest has the latest time in each block. Clocks jump, so events are not in the order of their
	// times, and a binary search could miss some.
	newest []int64
	// The stored index has the first indexed events. places has where in their block each term's later ones are.
	indexed uint64
	places  map[term][]byte
	cuts    *openRuns
}

// Open returns the log that state holds, under the prefixes 'y' and 'z'.
func Open(state store.Reader) *Log {
	l := &Log{
		events: store.NewTable[apiv1.AuditEvent](state, eventPrefix, 0),
		counts: store.NewBytesTable(state, countPrefix, 2),
	}
	if stored := l.counts.Get(countKey); stored != nil {
		l.count = binary.BigEndian.Uint64(stored)
	}
	l.counts.Scan(newestKey, func(key string, timeMs []byte) bool {
		l.skipLostBlocks(binary.BigEndian.Uint64([]byte(key[len(newestKey):])))
		l.newest = append(l.newest, int64(binary.BigEndian.Uint64(timeMs)))
		return true
	})
	if len(l.newest) == 0 { // Version 1 kept no index. The next checkpoint stores this one.
		l.events.Scan("", func(key string, event *apiv1.AuditEvent) bool {
			l.index(binary.BigEndian.Uint64([]byte(key))-1, event.TimeMs)
			return true
		})
	}
	l.openTerms()
	return l
}

func encode(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// index notes the time of the event that has the given number of events before it.
func (l *Log) index(before uint64, timeMs int64) {
	block := before / pageSize
	switch l.skipLostBlocks(block); {
	case block == uint64(len(l.newest)):
		l.newest = append(l.newest, timeMs)
	case timeMs > l.newest[block]:
		l.newest[block] = timeMs
	default:
		return
	}
	l.counts.Put(newestKey+string(encode(block)), encode(uint64(timeMs)))
	l.counts.Trim()
}

// Version 4 could begin to archive without a log's first events. A log that was restored from such an archive lacks
// them, and the others keep their numbers.

func (l *Log) skipLostBlocks(block uint64) {
	for uint64(len(l.newest)) < block {
		l.newest = append(l.newest, 0)
	}
}

// Lost is the action of an event that stands for missing ones.
const Lost = archive.LostEvents

func lostEvent() *apiv1.AuditEvent {
	return &apiv1.AuditEvent{Actor: "restore", Action: Lost, Detail: "the archive did not have this event"}
}

// IsEmpty reports that it has never had an event.
func (l *Log) IsEmpty() bool { return l.count == 0 }

// Append records an event, which must not change afterwards.
func (l *Log) Append(event *apiv1.AuditEvent) {
	l.index(l.count, event.TimeMs)
	l.indexTerms(l.count, event)
	l.count++
	key := encode(l.count)
	l.counts.Put(countKey, key)
	l.events.Put(string(key), event)
	l.events.Trim()
}

// List returns one page, oldest first. It starts after the blocks that have no event since the request's time.
func (l *Log) List(request *pb.ListAudit) *pb.AuditPage {
	if request.Actor != "" || request.Action != "" {
		return l.listMatches(request)
	}
	page := &pb.AuditPage{After: l.start(request)}
	l.events.Scan(string(encode(page.After)), func(key string, event *apiv1.AuditEvent) bool {
		before := binary.BigEndian.Uint64([]byte(key)) - 1
		for uint64(len(page.Events)) < min(before-page.After, pageSize) {
			page.Events = append(page.Events, lostEvent())
		}
		page.More = len(page.Events) == pageSize
		if !page.More {
			page.Events = append(page.Events, event)
		}
		return !page.More
	})
	return page
}

// start returns the number of events before the request's page.
func (l *Log) start(request *pb.ListAudit) uint64 {
	after := request.After
	for after < l.count && l.newest[after/pageSize] < request.SinceMs {
		after = min((after/pageSize+1)*pageSize, l.count)
	}
	return after
}

// Checkpoint freezes the events since the last one.
func (l *Log) Checkpoint() store.Checkpoint {
	l.storeTerms(l.count)
	return store.Checkpoints{l.events.Checkpoint(), l.counts.Checkpoint()}
}
