package audit

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// More keys under countPrefix: how many blocks have left for the archive, and where each is.
const (
	archivedKey = "archived"
	blockKey    = "block"
)

// Tables returns those that a group's stream must mirror, for a restore to have the log.
func (l *Log) Tables() []archive.Table { return []archive.Table{l.events, agreedCounts{l.counts}} }

// RestoreControl fills the control group's first store with the log of the generation before.
func RestoreControl(db store.DB, from *archive.Point) error {
	l := Open(db)
	if err := from.EachControlEvent(l.Append); err != nil || l.IsEmpty() {
		return err
	}
	return archive.Save(db, l.Checkpoint())
}

// agreedCounts leaves out the indexes' records that depend on when a replica checkpoints.
type agreedCounts struct{ *store.Table[[]byte] }

func (c agreedCounts) Observe(observer func(key string, value []byte, present bool)) {
	c.Table.Observe(func(key string, value []byte, present bool) {
		if key != indexedKey && key != openCutsKey && !strings.HasPrefix(key, placesKey) {
			observer(key, value, present)
		}
	})
}

func (l *Log) archivedBlocks() uint64 {
	if stored := l.counts.Get(archivedKey); stored != nil {
		return binary.BigEndian.Uint64(stored)
	}
	return 0
}

const (
	// Missed is the action of a provider's signal that was not acted on.
	Missed = "signal-missed"
	// MissShown is how long `rootfence status` names one. The store may be down, so its block stays for that long.
	MissShown = time.Hour
)

// NextBlock returns the oldest block that is still here, if it is full and its events are due. Otherwise it is nil.
func (l *Log) NextBlock(now time.Time, due func(timeMs int64) bool) (number uint64, block *pb.AuditPage) {
	number = l.archivedBlocks()
	if (number+1)*pageSize > l.count || !due(l.newest[number]) {
		return 0, nil
	}
	defer l.counts.Trim()
	if now.Sub(time.UnixMilli(l.newest[number])).Abs() <= MissShown && len(l.placesIn(number, actionTerm(Missed))) > 0 {
		return 0, nil
	}
	return number, l.List(&pb.ListAudit{After: number * pageSize, SinceMs: l.newest[number]})
}

// DropBlock deletes the events of the oldest block, which is in the archive.
func (l *Log) DropBlock(number uint64, at *pb.Location) {
	if number != l.archivedBlocks() {
		return
	}
	l.counts.Put(archivedKey, encode(number+1))
	l.counts.Put(blockKey+string(encode(number)), store.Encode(at))
	for before := number * pageSize; before < (number+1)*pageSize; before++ {
		l.events.Delete(string(encode(before + 1)))
	}
	l.events.Trim()
	l.counts.Trim()
}

// BlockOf returns where a note of a mirrored table says that a block is, or nil if it is another note.
func BlockOf(note archive.Note) (*pb.Location, error) {
	if note.Kind != countPrefix || len(note.Key) != len(blockKey)+8 || string(note.Key[:len(blockKey)]) != blockKey {
		return nil, nil
	}
	at := &pb.Location{}
	return at, proto.Unmarshal(note.Value, at)
}

// Read is List for a log whose blocks may be in the archive.
func (l *Log) Read(from *archive.Worker, request *pb.ListAudit, reply replica.Answer[*pb.AuditPage]) {
	if request.SkipArchived {
		request = proto.CloneOf(request)
		request.After = max(request.After, l.archivedBlocks()*pageSize)
	}
	after := l.start(request)
	if after/pageSize >= l.archivedBlocks() {
		reply(l.List(request), nil)
		return
	}
	at, block, count := &pb.Location{}, &pb.AuditPage{}, l.count
	if err := proto.Unmarshal(l.counts.Get(blockKey+string(encode(after/pageSize))), at); err != nil {
		panic(&store.ReadError{Err: err})
	}
	newest := l.newest[after/pageSize]
	l.counts.Trim()
	from.ReadMessage(at, block, func(err error) {
		if archive.IsGivenUp(err) {
			reply(lostBlock(after, newest, count), nil)
			return
		}
		if err != nil {
			reply(nil, err)
			return
		}
		events := block.Events[after%pageSize:]
		page := &pb.AuditPage{After: after, Events: events, More: after+uint64(len(events)) < count}
		reply(matchesOf(page, request), nil)
	})
}

// lostBlock has one event for the rest of a block, whatever was asked for, since any of its events may have matched.
func lostBlock(after uint64, newestMs int64, count uint64) *pb.AuditPage {
	end := (after/pageSize + 1) * pageSize
	event := &apiv1.AuditEvent{
		TimeMs: newestMs, Actor: "archive", Action: Lost,
		Detail: fmt.Sprintf("the archive has lost %d events up to this time", end-after),
	}
	return &pb.AuditPage{After: after, Events: []*apiv1.AuditEvent{event}, Numbers: []uint64{end}, More: end < count}
}

// matchesOf returns a page of consecutive events as listMatches would have it.
func matchesOf(page *pb.AuditPage, request *pb.ListAudit) *pb.AuditPage {
	if request.Actor == "" && request.Action == "" {
		return page
	}
	matches := &pb.AuditPage{After: page.After, More: page.More}
	for i, event := range page.Events {
		if cmp.Or(request.Actor, event.Actor) == event.Actor && cmp.Or(request.Action, event.Action) == event.Action {
			matches.Events = append(matches.Events, event)
			matches.Numbers = append(matches.Numbers, page.After+uint64(i)+1)
		}
	}
	if len(matches.Events) == 0 {
		matches.After += uint64(len(page.Events))
	}
	return matches
}
