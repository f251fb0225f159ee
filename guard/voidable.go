package guard

import "github.com/rootfence/rootfence/internal/wire/traits"

// Scoped is an Upstream whose attempts can be voided only at one place, such as one server of several.
type Scoped interface {
	// VoidScope names the place where the next attempt will act. It stands in for an empty Effect.VoidScope.
	VoidScope() string
}

// Keyless is an Upstream that never sends Attempt.UpstreamKey, so that no call has to wait for another carrier's.
type Keyless interface {
	// SendsNoKey only marks the type.
	SendsNoKey()
}

// For returns the effect as Do admits it for this upstream, with the fields that the upstream implies.
func (e Effect) For(upstream Upstream) Effect {
	if _, keyless := upstream.(Keyless); keyless {
		e.Distinct = true
	}
	if _, resolves := upstream.(Resolver); resolves {
		e.Voidable = true
	}
	if scoped, ok := upstream.(Scoped); ok && e.VoidScope == "" {
		e.VoidScope = scoped.VoidScope()
		if own, ok := upstream.(interface{ Traits() traits.Traits }); ok {
			e.Traits = own.Traits()
		}
	}
	return e
}

// KindOfError returns what an error of Act shows: NotSent if NotDone marked it, FinalFailure if ResultLost did,
// and otherwise NoAnswer. It is Done for nil.
func KindOfError(err error) Kind { return observe(Result{}, err, false).Kind }
