package load

import (
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
)

const (
	// An edge's report counts for freshFor, which is several of its polls.
	freshFor = 10 * time.Second
	// A node keeps the reports of up to maxEdges, of up to maxReportBytes each.
	maxEdges, maxReportBytes = 256, 1 << 10
)

// Edges has what the edges have lately told a node. It is safe for concurrent use. The zero value is ready.
type Edges struct {
	mu     sync.Mutex
	byName map[string]heard
}

type heard struct {
	load *apiv1.Load
	at   time.Time
}

// Hear takes a report, which may be nil. The name is the sender's, whatever the report says.
func (e *Edges) Hear(name string, l *apiv1.Load) {
	if l == nil || len(name)+proto.Size(l) > maxReportBytes {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.byName == nil {
		e.byName = map[string]heard{}
	}
	if _, known := e.byName[name]; !known {
		if e.forgetStale(); len(e.byName) == maxEdges {
			return
		}
	}
	l = proto.CloneOf(l)
	l.Name = "edge " + name
	e.byName[name] = heard{l, time.Now()}
}

// Latest returns the reports that are fresh. Do not change them.
func (e *Edges) Latest() (all []*apiv1.Load) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.forgetStale()
	for _, h := range e.byName {
		all = append(all, h.load)
	}
	return all
}

func (e *Edges) forgetStale() {
	maps.DeleteFunc(e.byName, func(_ string, h heard) bool { return time.Since(h.at) > freshFor })
}
