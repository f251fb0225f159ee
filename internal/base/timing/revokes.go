package timing

import (
	"math"
	"time"
)

// RevokeStep is one step of a revoke. Those at a partition are of the partition whose leaf came last.
type RevokeStep int

// The steps, in order.
const (
	Cut RevokeStep = iota
	Delivery
	Fence
	Permits
	Leaf
	Releases
	Evidence
	Signing
	RevokeSteps
)

var revokeSteps = [RevokeSteps]struct{ name, words string }{
	Cut:      {"cut", "the cut commits"},
	Delivery: {"delivery", "to the sink and back"},
	Fence:    {"fence", "the fence commits"},
	Permits:  {"permits", "open permits settle"},
	Leaf:     {"leaf", "the leaf is made"},
	Releases: {"releases", "shared carriers are released"},
	Evidence: {"evidence", "the evidence commits"},
	Signing:  {"signing", "the certificate is signed"},
}

// String returns the step's name in the API and the metrics.
func (s RevokeStep) String() string { return revokeSteps[s].name }

// Words says what happens in the step.
func (s RevokeStep) Words() string { return revokeSteps[s].words }

// RevokeStepNamed reports false for a step of a later release.
func RevokeStepNamed(name string) (RevokeStep, bool) {
	for step := range RevokeSteps {
		if step.String() == name {
			return step, true
		}
	}
	return 0, false
}

// OfRevokes has each step's histogram.
var OfRevokes [RevokeSteps]Histogram

// Revoke has the times from a cut's arrival at its shard until the evidence is final.
var Revoke Histogram

func revokeFamilies() []Family {
	steps := Family{Metric: "rootfence_revoke_step_seconds", Help: "The time that revokes have spent in each step."}
	for step := range RevokeSteps {
		steps.Steps = append(steps.Steps, Step{step.String(), OfRevokes[step].Read})
	}
	return []Family{steps, {
		"rootfence_revoke_seconds", "The time from a revoke's arrival at its shard until its evidence was final.",
		[]Step{{"", Revoke.Read}},
	}}
}

// Micros spells a time for a message. It has room for 71 minutes.
func Micros(d time.Duration) uint32 { return uint32(min(microsOf(d), math.MaxUint32)) }

// FromMicros is the inverse of Micros.
func FromMicros(micros uint32) time.Duration { return time.Duration(micros) * time.Microsecond }

// keptRecently is the least that a Recent keeps, and half of the most.
const keptRecently = 1024

// Recent is a map that forgets its older entries. It belongs to one goroutine. The zero value is ready.
type Recent[K comparable, V any] struct{ newer, older map[K]*V }

// Put adds or replaces an entry.
func (r *Recent[K, V]) Put(key K, value *V) {
	if r.newer == nil || len(r.newer) == keptRecently {
		r.newer, r.older = map[K]*V{}, r.newer
	}
	r.newer[key] = value
}

// Get returns nil for an entry that is forgotten.
func (r *Recent[K, V]) Get(key K) *V {
	if value := r.newer[key]; value != nil {
		return value
	}
	return r.older[key]
}

// Delete forgets an entry.
func (r *Recent[K, V]) Delete(key K) {
	delete(r.newer, key)
	delete(r.older, key)
}
