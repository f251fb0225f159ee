package guard

// Scoped is an Upstream whose attempts can be voided only at one place, such as one server of several.
type Scoped interface {
	// VoidScope names the place where the next attempt will act. It stands in for an empty Effect.VoidScope.
	VoidScope() string
}

// For returns the effect as Do admits it for this upstream: with Voidable and VoidScope as the upstream implies them.
func (e Effect) For(upstream Upstream) Effect {
	if _, resolves := upstream.(Resolver); resolves {
		e.Voidable = true
	}
	if scoped, ok := upstream.(Scoped); ok && e.VoidScope == "" {
		e.VoidScope = scoped.VoidScope()
	}
	return e
}

// KindOfError returns what an error of Act shows: NotSent if NotDone marked it, FinalFailure if ResultLost did,
// and otherwise NoAnswer. It is Done for nil.
func KindOfError(err error) Kind { return observe(Result{}, err, false).Kind }
