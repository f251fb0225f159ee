package outbound

import "cmp"

// An open permit is decided with the credential that its request had, which may be an earlier one, or that of a former
// upstream. The API may quote what it is sent then too, so those secrets pass through the service's one keeper.

// Followed is Current for a keeper that only reads a former upstream's file. Lend must ready what it returns.
func (k *Keeper) Followed() *Secrets {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.lookIfDue()
	return k.current
}

// Lend readies any of the service's credentials for a question about a permit. It returns the same state, or one with
// a newer OAuth token. It fails until the cluster has recorded the secrets, which a later call of Current has it do.
func (k *Keeper) Lend(s *Secrets) (*Secrets, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.putFirst(valuesOf(s.file.hidden())) {
		k.markUntold()
		k.publish(k.current.file)
	}
	sent := k.recordable(s.file.sent())
	if r := &k.register; r.note != nil && r.standing != unkept && r.lacksAny(sent) {
		r.lent = retire(r.lent, sent, nil, len(r.lent)+len(sent))
		return nil, cmp.Or[error](r.standing.problem(), errUnrecorded)
	}
	g := k.grantFor(s.file)
	if done := k.renewGrant(g, s); done != nil {
		k.await(done)
		k.await(g.telling)
	}
	if s.keeper == k && s.token == g.token {
		return s, nil
	}
	lent := &Secrets{
		keeper: k, file: s.file, token: g.token, rejected: g.rejected, subscription: k.current.subscription,
	}
	lent.next.Store(k.current)
	return lent, nil
}
