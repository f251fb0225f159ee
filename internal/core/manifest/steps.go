package manifest

import (
	"slices"

	"github.com/rootfence/rootfence/internal/wire/limits"
)

var stepKind = uint8(slices.Index(limits.Kinds, limits.StepKind))

// IsStep reports that the carrier is rebound with its parent.
func (e Entry) IsStep() bool { return e.Kind == stepKind }

// Steps returns the ordinals of the steps that a carrier has in its own manifest.
func (f *Manifest) Steps(parent uint32) []uint32 { return slices.Clip(f.steps[parent]) }

// noteStep takes the entry that was last added.
func (f *Manifest) noteStep(e Entry) {
	if !e.IsStep() || len(e.parentBirth) > 0 {
		return
	}
	if f.steps == nil {
		f.steps = map[uint32][]uint32{}
	}
	f.steps[e.parentOrdinal] = append(f.steps[e.parentOrdinal], uint32(f.Len()))
}
