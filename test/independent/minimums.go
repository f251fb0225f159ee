package main

// Names of counts that a run must reach.
const (
	reboundChildCount     = "revoked parents that were refused a rebound child"
	survivorsCount        = "final answers to a revoke that named survivors"
	changedFieldsCount    = "changed fields given to rootfence verify"
	aliveRefusalCount     = "settlements as failed that were refused while the holder might be alive"
	failedOnWordCount     = "attempts that a person settled as failed"
	landedInRevokeCount   = "requests that landed after their revoke began"
	unavailableCount      = "requests that could not be sent"
	ranAgainCount         = "keys that ran again after not_processed"
	inProgressCount       = "keys that got IN_PROGRESS"
	revisionsCount        = "revisions of certificates"
	amendedCarriersCount  = "carriers that amendments settled"
	rotationCount         = "steps of rotations"
	retiredTokenCount     = "retired tokens that were refused"
	oldIdentityCount      = "nodes that were shown a certificate of the old CA"
	oldSignerCount        = "certificates by an old key, read again after it was retired"
	archivedLedgersCount  = "ledgers that an offline check found in the archive"
	expiredAnswersCount   = "replays from the archive, whose upstream's answer had expired"
	restoredCount         = "certificates that a restore kept"
	lostCount             = "epochs that a restore ended as forced"
	addedRowsCount        = "rows at added partitions"
	streamedCount         = "certificates from a stream"
	repeatedWebhooksCount = "webhooks that came again"
	suspensionsCount      = "suspensions"
	suspendedCount        = "calls that got SUSPENDED"
	finishedCount         = "roots that finished"
	expiredCount          = "roots that expired"
	blocksCount           = "blocks"
	overlapsCount         = "suspensions that outlasted another key's Resume"
	actingCount           = "carriers that a stop report said still act"
	forbiddenCount        = "calls outside a scope that got FORBIDDEN"
	cancelledCount        = "endless answers that a revoke ended"
	freedCount            = "keys that ran again after a call with no effects had failed"
	formerCount           = "permits that a former upstream's resolver ended"
	backlogCount          = "webhooks that waited through a restart of an authority node"
	survivedCount         = "rows of a cluster that was lost under load, which its restore had"
	followedCount         = "redirects that a proxy followed"
	newSignerCount        = "certificates by new keys"
	stopsCount            = "stops of carriers"
	sealsCount            = "seals"
	sealedCount           = "carriers that a root's certificate calls sealed"
	redeliveredCount      = "sealed jobs that were delivered again"
	repeatedStopsCount    = "stops that were repeated"
	edgeCallsCount        = "JSON calls that an edge answered on a TLS connection that had been used"
	edgeFramesCount       = "calls in frames that an edge answered with a receipt"
	edgeProxiedCount      = "proxied calls that an edge answered with a receipt, on a TLS connection that had been used"
	movedCount            = "live roots whose rows were found in the archive's packs"
	repairsCount          = "silent nodes that a group was moved away from"
	endedCount            = "carriers that a certificate says had "
)

func resultCount(service string, b behaviour) string { return "results at " + service + ": " + b.name }

// leastOfEach is how often the clusters with adapters must together have exercised each thing.
const leastOfEach = 3

// requireTraffic fails a run that was too thin to show anything, such as one in which an adapter refused every call.
func (f *findings) requireTraffic() {
	required := []string{
		reboundChildCount, survivorsCount, changedFieldsCount, aliveRefusalCount, failedOnWordCount,
		landedInRevokeCount, unavailableCount, ranAgainCount, inProgressCount, revisionsCount, amendedCarriersCount,
		rotationCount, retiredTokenCount, oldIdentityCount, oldSignerCount, newSignerCount,
		"permits that a resolver ended at " + depot, "permits that a resolver ended at " + files,
		"rows that a person settled as " + committed, "rows that a person settled as " + unknown,
		"calls that got FORBIDDEN for their key", "calls that got UNAUTHENTICATED for their key",
		"rows that stand on " + declaredTime, forbiddenCount, cancelledCount, freedCount, followedCount,
	}
	for _, outcome := range []string{committed, refused, unknown, open} {
		required = append(required, "replays of an answer that is "+outcome)
	}
	for service, behaviours := range behavioursOf {
		for _, b := range behaviours {
			// A transaction that is rolled back leaves no record.
			if b.name != transactionsError {
				required = append(required, resultCount(service, b))
			}
			if isDeclared(service, b.declaration) {
				addOnce(&required, "rows that stand on "+b.declaration)
			}
		}
	}
	f.require(required...)
}

// requireSinkTraffic is for two or more clusters without adapters. At least one of those has an archive.
func (f *findings) requireSinkTraffic() {
	f.require(archivedLedgersCount, expiredAnswersCount, restoredCount, addedRowsCount, streamedCount,
		repeatedWebhooksCount, suspensionsCount, suspendedCount, finishedCount, expiredCount, blocksCount,
		overlapsCount, actingCount, backlogCount, survivedCount, "faults: "+reboot.name,
		stopsCount, endedCount+finished, endedCount+stopped, sealsCount, sealedCount, redeliveredCount,
		repeatedStopsCount)
}

// requireOnce is for what takes most of a cluster's time.
func (f *findings) requireOnce(what string) {
	if f.counted(what) == 0 {
		f.flag(enoughTraffic, "no %s", what)
	}
}

func (f *findings) require(counts ...string) {
	for _, what := range counts {
		if n := f.counted(what); n < leastOfEach {
			f.flag(enoughTraffic, "only %d %s", n, what)
		}
	}
}
