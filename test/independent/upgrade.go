package main

// A cluster may begin with an earlier release. Each node then comes back from its first stop with the program that is
// being checked, so faults strike while both run.

// upgrade restarts every member of a tier in turn.
var upgrade = faultKind{"a rolling upgrade", 0, func(b *blow) error {
	for _, b.victim = range b.tier.members() {
		if err := b.restart(); err != nil {
			return err
		}
		b.awaitReady(b.ctx, b.tier.members())
		sleep(b.ctx, b.moment())
	}
	return nil
}}
