// Package audit keeps a group's log of who did what.
//
// An event is appended by the same entry that does the deed, so neither exists
// without the other, and recording costs no extra round of replication.
package audit

import (
	"encoding/binary"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// The key prefixes that a machine with a Log must leave to it.
const (
	eventPrefix = 'y'
	countPrefix = 'z'
)

const pageSize = 1000

// Log is part of a state machine, and lives on its goroutine.
type Log struct {
	events *store.Table[*apiv1.AuditEvent]
	count  *store.Table[[]byte]
}

// Open returns the log that state holds, under the prefixes 'y' and 'z'.
func Open(state store.Reader) *Log {
	return &Log{events: store.NewTable[apiv1.AuditEvent](state, eventPrefix, 0).Immutable(), count: store.NewBytesTable(state, countPrefix, 1)}
}

// Append records an event, which must not change afterwards.
func (l *Log) Append(event *apiv1.AuditEvent) {
	var count uint64
	if b := l.count.Get("events"); b != nil {
		count = binary.BigEndian.Uint64(b)
	}
	key := binary.BigEndian.AppendUint64(nil, count+1)
	l.count.Put("events", key)
	l.events.Put(string(key), event)
	l.events.Trim()
}

// List returns one page, oldest first.
func (l *Log) List(request *pb.ListAudit) *pb.AuditPage {
	page := &pb.AuditPage{}
	l.events.Scan(string(binary.BigEndian.AppendUint64(nil, request.After)), func(_ string, event *apiv1.AuditEvent) bool {
		if page.More = len(page.Events) == pageSize; !page.More {
			page.Events = append(page.Events, event)
		}
		return !page.More
	})
	return page
}

// Checkpoint freezes the events since the last one.
func (l *Log) Checkpoint() store.Checkpoint {
	return store.Checkpoints{l.events.Checkpoint(), l.count.Checkpoint()}
}
