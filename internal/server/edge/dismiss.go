package edge

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/reason"
)

// Many balancers leave open connections alone when an edge stops being ready, and an edge that reaches only some groups
// stays ready. So an edge ends the connections that it cannot serve, once their calls are answered, and the balancer
// may give the next ones to another edge.

const (
	// dismissAfter is well past silenceLimit, so that balancers have noticed, and an edge that was only busy for a
	// moment does not have all its callers shake hands again.
	dismissAfter    = 5 * time.Second
	dismissInterval = time.Second
	// failingLimit outlasts an election, which no other edge could shorten.
	failingLimit = 2 * time.Second
	// failuresLapse is more than the SDKs wait between two attempts.
	failuresLapse = 10 * time.Second

	// A connection that is in use ends at an age in this range. Each costs a handshake, and an edge that has returned
	// has half of its share of the callers within about a minute.
	minConnectionAge, maxConnectionAge = 20 * time.Second, 4 * time.Minute
	// An edge that stops serves its open connections until no call has come for partingQuiet, or for partingLimit.
	partingQuiet, partingLimit = 250 * time.Millisecond, 2 * time.Second
)

var (
	errCutOff  = reason.Unavailable.Errorf("this edge is cut off from the nodes; connect again, or use another edge")
	errFailing = reason.Unavailable.Errorf("these calls keep failing at this edge; connect again, or use another edge")
)

// failures remembers the connections whose calls with an API key, such as revokes, no node could serve lately.
// An edge cannot tell whether another would do better. So it does not count agents' calls: if the authority were down
// for everyone, a whole fleet would keep shaking hands.
type failures struct {
	mu     sync.RWMutex
	byConn map[*connlimit.Conn]span
}

type span struct{ first, last time.Time }

// note takes the end of a call with an API key.
func (f *failures) note(conn *connlimit.Conn, err error) {
	if why := reason.Of(err); why != reason.Unavailable && why != reason.StaleView && why != reason.OutcomeUnknown {
		return // The call that fails may be for another shard than the one that was served.
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byConn == nil {
		f.byConn = map[*connlimit.Conn]span{}
	}
	s, known := f.byConn[conn]
	if s.last = time.Now(); !known {
		s.first = s.last
	}
	f.byConn[conn] = s
}

func (f *failures) persistAt(conn *connlimit.Conn) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	s := f.byConn[conn]
	return s.last.Sub(s.first) > failingLimit
}

func (f *failures) forgetLapsed() {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.byConn, func(_ *connlimit.Conn, s span) bool { return time.Since(s.last) > failuresLapse })
}

func (u *uplink) staysCutOff() bool { return u.silence() > dismissAfter }

// whyDismissAll returns nil while the edge can serve anybody.
func (e *edge) whyDismissAll() error {
	if e.uplink.staysCutOff() {
		return errCutOff
	}
	return nil
}

// whyDismiss returns nil for a connection that may stay.
func (e *edge) whyDismiss(conn *connlimit.Conn) error {
	why := e.whyDismissAll()
	if why == nil && e.failures.persistAt(conn) {
		return errFailing
	}
	return why
}

// dismissWhileCutOff is for the connections that make no call meanwhile. It returns when ctx ends.
func (e *edge) dismissWhileCutOff(ctx context.Context, dismiss func(why error)) {
	pause.Every(ctx, dismissInterval, func() {
		if e.failures.forgetLapsed(); e.uplink.staysCutOff() {
			dismiss(errCutOff)
		}
	})
}

func (e *edge) closesAfterAnswer(conn *connlimit.Conn) bool {
	return conn.ShouldLeave() || e.whyDismiss(conn) != nil
}

// closingDismissed is for the requests that net/http serves. An upgrade needs the header for itself.
func (e *edge) closingDismissed(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if e.closesAfterAnswer(connlimit.FromContext(r.Context())) && r.Header.Get("Upgrade") == "" {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}
