// Package history judges the promises from what clients sent and got back, what
// the services really did, and the certificates.
//
// It shares no logic with the state machines. A method that records a request
// returns the function that records its answer, so that every check knows what
// had been seen before the request left. A broken promise panics with a *Violation.
package history

import (
	"fmt"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// Promise names what a Violation breaks.
type Promise string

// The promises.
const (
	P1 Promise = "P1 (no effect after the acknowledgement)"
	P2 Promise = "P2 (no effect on a stale view)"
	P3 Promise = "P3 (acceptances survive)"
	P4 Promise = "P4 (certificates are true)"
	P5 Promise = "P5 (no false acknowledgement)"
	P6 Promise = "P6 (live carriers keep running)"
	P7 Promise = "P7 (one key, one effect)"

	Final     Promise = "REVOKED is final"
	Truthful  Promise = "answers are truthful"
	OneLayout Promise = "a root's id acts at one partition of a service"
	Paused    Promise = "nothing happens under a suspended root"
	Expires   Promise = "a root expires when it is not renewed, and no sooner"
	Blocked   Promise = "a block stands until it is lifted, and no longer"
	NoTwins   Promise = "no twins"
	OneLog    Promise = "replicas never diverge"
	NoPanic   Promise = "no panic"
	Progress  Promise = "progress after healing"
)

// Violation is a broken promise.
type Violation struct {
	Promise Promise
	Detail  string
}

func (v *Violation) Error() string { return fmt.Sprintf("violation of %q: %s", v.Promise, v.Detail) }

// Violate stops the run.
func Violate(promise Promise, format string, args ...any) {
	panic(&Violation{promise, fmt.Sprintf(format, args...)})
}

// History is the record of one run.
type History struct {
	// AnswersExpire says that the cluster has an archive, to which no upstream's answer goes.
	AnswersExpire bool

	// Roots, Carriers and Effects are in the order in which clients came to know them.
	Roots    []*Root
	Carriers []*Carrier
	Effects  []*Effect
	// Stops has those that clients have heard of.
	Stops []*Root

	roots    map[ident.Root]*Root
	carriers map[string]*Carrier
	effects  map[effectID]*Effect
	holders  map[string]*Holder
	permits  map[permitID]*Holder
	// tries has the holders in order.
	tries []*Holder

	trust *certificate.Trust
	lease time.Duration
	now   func() time.Duration
}

// New returns an empty history. The lease is the longest that any node's clock can make it.
func New(trust *certificate.Trust, lease time.Duration, now func() time.Duration) *History {
	return &History{
		roots: map[ident.Root]*Root{}, carriers: map[string]*Carrier{}, effects: map[effectID]*Effect{},
		holders: map[string]*Holder{}, permits: map[permitID]*Holder{}, trust: trust, lease: lease, now: now,
	}
}

// moment is when something was first seen, if it has been.
type moment struct {
	seen bool
	at   time.Duration
}

func (m *moment) mark(now time.Duration) {
	if !m.seen {
		*m = moment{true, now}
	}
}

func (m moment) before(t time.Duration) bool { return m.seen && m.at < t }

// didNothing reports that an answer rules out any result of its request.
func didNothing(err error) bool { return err != nil && !reason.Of(err).Uncertain() }
