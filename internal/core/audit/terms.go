package audit

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// The index by actor and action. It follows from the events alone, and each start adds what it lacks.
// It is stored at each checkpoint and at each block's end, so an event costs no key of its own.

// Its keys under countPrefix: the number of events that it has, and the places of a term's events in a block.
const (
	indexedKey = "indexed"
	placesKey  = "has"
)

const (
	// A page of matches reads events one by one, so it is shorter than one of consecutive events.
	matchesPerPage = 250
	blocksPerPage  = 1000
)

// term is an actor's name, or an action.
type term struct {
	kind byte
	text string
}

func actionTerm(action string) term { return term{'a', action} }

func termsOf(actor, action string) [2]term { return [2]term{{'n', actor}, actionTerm(action)} }

func (t term) prefix() string { return placesKey + string(t.kind) + t.text + "\x00" }

func (t term) compare(other term) int { return strings.Compare(t.prefix(), other.prefix()) }

// openTerms indexes the events that the stored index lacks.
func (l *Log) openTerms() {
	l.places = map[term][]byte{}
	if stored := l.counts.Get(indexedKey); stored != nil {
		l.indexed = binary.BigEndian.Uint64(stored)
	}
	l.indexed = max(l.indexed, l.archivedBlocks()*pageSize) // A restored log has no index of those.
	l.startRuns(nil)
	if l.indexed%pageSize > 0 {
		l.startRuns(l.storedRuns(openCutsKey))
	}
	l.events.Scan(string(encode(l.indexed)), func(key string, event *apiv1.AuditEvent) bool {
		before := binary.BigEndian.Uint64([]byte(key)) - 1
		l.indexed = max(l.indexed, before/pageSize*pageSize) // The blocks before may have been lost.
		l.indexTerms(before, event)
		return true
	})
}

// indexTerms notes the event that has the given number of events before it.
func (l *Log) indexTerms(before uint64, event *apiv1.AuditEvent) {
	for _, t := range termsOf(event.Actor, event.Action) {
		l.places[t] = binary.BigEndian.AppendUint16(l.places[t], uint16(before%pageSize))
	}
	if isCut(event) {
		l.cuts.add(before%pageSize, event)
	}
	if (before+1)%pageSize == 0 {
		l.storeTerms(before + 1)
	}
}

// storeTerms moves the places that are in memory, which are all in one block, into the table.
func (l *Log) storeTerms(events uint64) {
	if events == l.indexed {
		return
	}
	block := l.indexed / pageSize
	for _, t := range slices.SortedFunc(maps.Keys(l.places), term.compare) {
		key, places := t.prefix()+string(encode(block)), l.places[t]
		if l.indexed%pageSize > 0 {
			places = slices.Concat(l.counts.Get(key), places)
		}
		l.counts.Put(key, places)
	}
	l.storeRuns(block, events%pageSize == 0)
	l.indexed = events
	l.counts.Put(indexedKey, encode(events))
	l.counts.Trim()
	clear(l.places)
}

// placesIn returns where in a block the term's events are.
func (l *Log) placesIn(block uint64, t term) (places []uint16) {
	encoded := l.counts.Get(t.prefix() + string(encode(block)))
	if block == l.indexed/pageSize {
		encoded = slices.Concat(encoded, l.places[t])
	}
	for pair := range slices.Chunk(encoded, 2) {
		places = append(places, binary.BigEndian.Uint16(pair))
	}
	return places
}

// blocksWith returns the next blocks that may have the term, from first on.
func (l *Log) blocksWith(t term, first uint64) (blocks []uint64) {
	prefix, after := t.prefix(), t.prefix()
	if first > 0 {
		after += string(encode(first - 1))
	}
	l.counts.Scan(after, func(key string, _ []byte) bool {
		if len(key) != len(prefix)+8 || !strings.HasPrefix(key, prefix) {
			return false
		}
		blocks = append(blocks, binary.BigEndian.Uint64([]byte(key[len(prefix):])))
		return len(blocks) < blocksPerPage
	})
	if len(blocks) < blocksPerPage {
		blocks = append(blocks, l.count/pageSize)
	}
	return slices.Compact(blocks)
}

// listMatches returns the next events of the request's actor and action, and reads no others.
func (l *Log) listMatches(request *pb.ListAudit) *pb.AuditPage {
	defer l.counts.Trim()
	defer l.events.Trim()
	all := termsOf(request.Actor, request.Action)
	terms := slices.DeleteFunc(all[:], func(t term) bool { return t.text == "" })
	page, end := &pb.AuditPage{After: request.After}, request.After
	for _, block := range l.blocksWith(terms[0], request.After/pageSize) {
		end = max(end, min((block+1)*pageSize, l.count))
		if block >= uint64(len(l.newest)) || l.newest[block] < request.SinceMs {
			continue
		}
		others := l.placesIn(block, terms[len(terms)-1])
		for _, place := range l.placesIn(block, terms[0]) {
			number := block*pageSize + uint64(place) + 1
			if _, both := slices.BinarySearch(others, place); !both || number <= request.After {
				continue
			}
			if len(page.Events) == matchesPerPage {
				page.More = true
				return page
			}
			page.Events = append(page.Events, l.events.Get(string(encode(number))))
			page.Numbers = append(page.Numbers, number)
		}
	}
	page.More = end < l.count
	if len(page.Events) == 0 {
		page.After = end
	}
	return page
}

// WithAction returns the events of an action, oldest first. It is for a log whose blocks never leave for the archive.
func (l *Log) WithAction(action string) iter.Seq[*apiv1.AuditEvent] {
	return func(yield func(*apiv1.AuditEvent) bool) {
		for after, more := uint64(0), true; more; {
			page := l.listMatches(&pb.ListAudit{Action: action, After: after})
			after, more = page.After, page.More
			for i, event := range page.Events {
				if after = page.Numbers[i]; !yield(event) {
					return
				}
			}
		}
	}
}
