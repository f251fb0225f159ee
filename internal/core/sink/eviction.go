package sink

// explainCheck tells a holder that a fence is why its check failed, so that it can evict the root.
// A fence is never undone, so a deposed leader may say so too.
func (r *role) explainCheck(op *Op, status Status) Status {
	if status != Stop {
		return status
	}
	roots := r.rootsOf(op.Carrier)
	if open := r.permits.find(op.Carrier, op.Key); open != nil && open.attempt == op.Attempt {
		if r.fencedFor(roots, open.root) {
			return Fenced
		}
		return Stop
	}
	switch _, refusal := r.authorize(roots, nil); {
	case refusal == staleView: // With no view, that is the answer for every root that is not fenced.
		return Stop
	case refusal == suspended:
		return Stop
	case refusal == revoked && op.Attempt == 0:
		return revoked
	}
	return Fenced
}
