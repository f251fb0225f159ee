package revocation

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
)

// The stop of a carrier that has had several roots has a part under each. A shard knows only its own parts, so it
// calls none acknowledged. Whoever has asked all the roots gives each drained part the state of the whole.

const (
	// Drained is the state of a part that has ended under its own root, while the whole stop is not known to have.
	Drained = "drained"
	// OtherParts is the step that such a part waits for.
	OtherParts = "parts"
)

// HasEnded reports that the cut waits for nothing more under its own root.
func HasEnded(r *apiv1.Revocation) bool { return IsFinal(r) || r.Drained }

// WholeStop is what a carrier's roots say of its stop. The zero value is that of roots which did not all answer.
type WholeStop struct {
	// Cuts has the stop or the revoke that answers under each root, the birth root's first.
	Cuts []*apiv1.Revocation
	// MayLand says that a call may still land which none of the cuts shows, as after a restore.
	MayLand bool
}

// State returns "acknowledged" or "forced" once every cut has ended, and until then Drained.
func (w WholeStop) State() string {
	switch {
	case len(w.Cuts) == 0 || slices.ContainsFunc(w.Cuts, func(r *apiv1.Revocation) bool { return !HasEnded(r) }):
		return Drained
	case w.MayLand || slices.ContainsFunc(w.Cuts, (*apiv1.Revocation).GetForced):
		return "forced"
	}
	return "acknowledged"
}

// Judge returns a copy of one of the stop's drained parts, with the state of the whole.
func (w WholeStop) Judge(part *apiv1.Revocation) *apiv1.Revocation {
	part = proto.CloneOf(part)
	part.State = w.State()
	part.Acknowledged, part.Forced = part.State == "acknowledged", part.State == "forced"
	if part.State == Drained {
		part.WaitingOn = []*apiv1.Wait{{Step: OtherParts, Carrier: part.Stop.Carrier}}
		part.Unconfirmed = len(w.Cuts) == 0 || slices.ContainsFunc(w.Cuts, (*apiv1.Revocation).GetUnconfirmed)
	}
	return part
}

func partStage(r *apiv1.Revocation) string {
	if r.Unconfirmed {
		return "drained under its own root, and another root of its carrier cannot say how the whole stop stands"
	}
	return "drained under its own root, but effects may still land under another root of its carrier"
}
