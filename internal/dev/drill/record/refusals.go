package record

import (
	"errors"
	"math"
	"regexp"
	"sync"
	"sync/atomic"

	"github.com/rootfence/rootfence/reason"
)

// Cause numbers one way in which attempts are refused at one service. Zero is none.
type Cause uint16

// Refusal is one cause, and how many attempts of live effects met it.
type Refusal struct {
	Service int
	// Spawn says that it was a one-shot effect's spawn that was refused.
	Spawn bool
	// Why is the reason and its message, with N for each number.
	Why      string
	Attempts atomic.Int64

	cause Cause
}

// Refusals tallies why live effects were refused. It is safe for concurrent use.
type Refusals struct {
	// seen finds a *Refusal by the text as it came, which spares most calls the lock and the pattern.
	seen sync.Map

	mu     sync.Mutex
	texts  int
	causes map[refusalKey]*Refusal
	list   []*Refusal
}

type refusalKey struct {
	service int
	spawn   bool
	reason  reason.Reason
	message string
}

// maxRefusalTexts bounds both tables. Messages beyond it count under their reason alone.
const maxRefusalTexts = math.MaxUint16 / 4

var number = regexp.MustCompile(`[0-9]+`)

// Add counts one refused attempt, and returns its cause.
func (r *Refusals) Add(service int, spawn bool, err error) Cause {
	key := refusalKey{service: service, spawn: spawn, reason: reason.Of(err)}
	if e, ok := errors.AsType[*reason.Error](err); ok {
		key.message = e.Message
	} else {
		key.message = err.Error()
	}
	found, ok := r.seen.Load(key)
	if !ok {
		found = r.learn(key)
	}
	refusal := found.(*Refusal)
	refusal.Attempts.Add(1)
	return refusal.cause
}

func (r *Refusals) learn(text refusalKey) *Refusal {
	key := text
	key.message = number.ReplaceAllString(text.message, "N")
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.causes == nil {
		r.causes = map[refusalKey]*Refusal{}
	}
	if r.causes[key] == nil && len(r.list) >= maxRefusalTexts {
		key.message = "(other messages)"
	}
	refusal := r.causes[key]
	if refusal == nil {
		refusal = &Refusal{
			Service: key.service, Spawn: key.spawn, Why: string(key.reason) + ": " + key.message,
			cause: Cause(len(r.list) + 1),
		}
		r.causes[key], r.list = refusal, append(r.list, refusal)
	}
	if r.texts < maxRefusalTexts {
		r.texts++
		r.seen.Store(text, refusal)
	}
	return refusal
}

// List returns the refusals once traffic has ended. That of a Cause is at Cause-1.
func (r *Refusals) List() []*Refusal { return r.list }
