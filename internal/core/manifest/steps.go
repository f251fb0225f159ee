package manifest

import (
	"slices"

	"github.com/rootfence/rootfence/internal/wire/limits"
)

var (
	jobKind  = uint8(slices.Index(limits.Kinds, limits.JobKind))
	stepKind = uint8(slices.Index(limits.Kinds, limits.StepKind))
)

// IsStep reports that the carrier is rebound with its parent.
func (e Entry) IsStep() bool { return e.Kind == stepKind }

// Satisfies reports that a spawn which asks for the other entry, by this one's name, is to get this one.
// A step is a job too.
func (e Entry) Satisfies(asked Entry) bool {
	return e.Scope == asked.Scope && (e.Kind == asked.Kind || e.IsStep() && asked.Kind == jobKind)
}

// CertifiedData is Data with each step as a job.
func (f *Manifest) CertifiedData() []byte {
	if !f.hasSteps {
		return f.Data()
	}
	data := slices.Clone(f.Data())
	for rest := data; len(rest) > 0; {
		var e Entry
		if e, rest = NextEntry(rest); e.IsStep() {
			e.Encoded[len(e.Identity)] = jobKind
		}
	}
	return data
}

// Steps returns the ordinals of the steps that a carrier has in its own manifest.
func (f *Manifest) Steps(parent uint32) (ordinals []uint32) {
	for _, place := range f.steps[parent] {
		ordinals = append(ordinals, f.sealed.OrdinalAt(place))
	}
	return ordinals
}

// noteStep takes the entry that was last added.
func (f *Manifest) noteStep(e Entry) {
	f.hasSteps = f.hasSteps || e.IsStep()
	if !e.IsStep() || len(e.parentBirth) > 0 {
		return
	}
	if f.steps == nil {
		f.steps = map[uint32][]uint32{}
	}
	f.steps[e.parentOrdinal] = append(f.steps[e.parentOrdinal], uint32(f.Len()))
}
