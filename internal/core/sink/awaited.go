package sink

// A node's API keeps settlements until the next round, unless a revoke or a suspension waits for an open permit.
// The leader tells it when that begins and ends. That decides no answer.

func (r *role) suspends() bool { return len(r.stepWaiters)+len(r.service.waiters) > 0 }

func (r *role) awaitsPermits() bool { return r.permits.fencedBytes > 0 || r.suspends() }

func (r *role) showAwaited() {
	if awaits := r.awaitsPermits(); awaits != r.awaited && r.noteAwaited != nil {
		r.awaited = awaits
		r.noteAwaited(r.names.Group.ID, awaits)
	}
}
