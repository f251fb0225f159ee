package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
)

// check is one thing that the manual promises and a client can observe.
type check int

const (
	nothingAfterAcknowledgement check = iota + 1
	noEffectWithoutView
	confirmedIsInLedger
	ledgerWasAskedFor
	manifestIsComplete
	talliesMatchLedger
	bucketsAreTrue
	settledNeverActs
	certificatesAreStable
	certificatesVerify
	acknowledgementWaits
	reboundRunsOn
	onlyHoldersAuthorize
	oneEffectForEachKey
	replaysGetFirstAnswer
	serviceStateMatchesLedger
	upstreamMatchesLedger
	revokedIsFinal
	revokedIsTrue
	refusalsDidNothing
	reasonsFit
	oneAttemptForEachHolder
	settlementsAreFinal
	spawnsMakeNoTwins
	revokesHitTheirSet
	revocationsOnlyAdvance
	progressAfterHealing
	outcomesFollowTheTable
	agentsGetTheAnswer
	groundsAreTrue
	amendmentsFollow
	exportsAreCovered
	certificatesAreSmall
	survivorsAreShown
	rotatedKeysEnd
	issuersStayApart
	exportsAreStable
	archiveIsSound
	restoreKeepsHistory
	rootsStayInPlace
	streamsAreExact
	webhooksArrive
	suspensionsHold
	suspensionsEnd
	blocksHold
	suspensionsAreOwn
	reportsAreTrue
	scopesHold
	harmlessCallsEnd
	permitsKeepTheirUpstream
	rebootsNeedNobody
	rollbacksAreRefused
	restoreIsWhole
	stopsTakeTheirSet
	endingsAreTrue
	sealsTakeTheEnded
	sealsAreAccountedFor
	stopAnswersAreWhole
	stopsKeepTheirAnswer
	stopsOutlastOtherRoots
	partsPassForNoWhole
	staleViewsStopNoReplay
	noPanicOrRace
	enoughTraffic
	checkCount
)

var promises = [checkCount]string{
	nothingAfterAcknowledgement: "P1: no effect is accepted, or reaches an upstream, under an epoch that is " +
		"acknowledged",
	noEffectWithoutView: "P2: a service that has been cut off from the authority for a lease accepts nothing",
	confirmedIsInLedger: "P3: each confirmed acceptance is in the ledger, as its receipt had it, after a loss " +
		"of power",
	ledgerWasAskedFor: "P3: each row is a key that was sent, with its payload's digest, in its partition's " +
		"order",
	manifestIsComplete: "P4: a certificate lists each carrier that was spawned under its epoch or rebound to " +
		"it",
	talliesMatchLedger:        "P4: a certificate's counts and signed digests are those of the ledger",
	bucketsAreTrue:            "P4: buckets, verdict and forced follow from what happened",
	settledNeverActs:          "P4: a carrier that any certificate settles never acts or spawns again",
	certificatesAreStable:     "P4: later versions change only indeterminate entries, and a final one keeps its bytes",
	certificatesVerify:        "P4: signatures hold, and `rootfence verify` exits as the verdict says",
	acknowledgementWaits:      "P5: no revoke ends past an open permit, or a service that cannot have been fenced",
	reboundRunsOn:             "P6: a rebound carrier commits with its old token after its birth root has ended",
	onlyHoldersAuthorize:      "P6: effects, children and tokens come only from an epoch that holds the carrier",
	oneEffectForEachKey:       "P7: a key has at most one row, one first answer and one effect at the upstream",
	replaysGetFirstAnswer:     "P7: every answer to a key is the same receipt, on any node, also after the revoke",
	serviceStateMatchesLedger: "P7: an atomic service has applied each row exactly once, and nothing else",
	upstreamMatchesLedger:     "a committed external effect happened, and one that happened has its attempt's row",
	revokedIsFinal: "REVOKED: that key, name or rebind never took effect and never does, nor does a later " +
		"key of the carrier there",
	revokedIsTrue: "REVOKED: it is said only once every root that holds the carrier, or a rebind's " +
		"target, is being revoked",
	refusalsDidNothing:      "STALE_VIEW, OVERLOADED and UNAVAILABLE: that attempt did nothing",
	reasonsFit:              "another payload is KEY_REUSED, bad input is refused, and a good call is never blamed",
	oneAttemptForEachHolder: "a holder opens at most one attempt, which nobody else gets",
	settlementsAreFinal: "a permit settles once, as someone asked, and is never open again; nor is one that was" +
		" given up",
	spawnsMakeNoTwins: "a name under a parent is one carrier, whichever root it is born under",
	revokesHitTheirSet: "a revoke cuts its set alone, a request id keeps its set, a late retry revives nothing, " +
		"and no root expires early",
	revocationsOnlyAdvance: "an epoch goes from live to cut to acknowledged or forced, and never back, on any node",
	progressAfterHealing: "no node ends by itself; after healing each is ready, and every call and revoke " +
		"finishes",
	outcomesFollowTheTable: "the proxy, the gateway and River settle each result as their guides' tables say",
	agentsGetTheAnswer:     "an agent gets the upstream's own answer, and the same key gets what the table says",
	groundsAreTrue:         "a declaration or a person's word counts only if given, and the certificate names it",
	amendmentsFollow:       "an amendment makes a revision that names the last, and changes only its row's carrier",
	exportsAreCovered:      "no export has an upstream's answer, and `rootfence verify` finds any changed field",
	certificatesAreSmall:   "300 carriers that each acted at 12 services need at most 100 KB",
	survivorsAreShown:      "a final revoke's answer has the certificate's rebound and indeterminate carriers",
	rotatedKeysEnd:         "a token or key works until it is retired or revoked, and never afterwards",
	issuersStayApart:       "an issuer can use only its own roots, and those of the key that it replaces",
	exportsAreStable:       "a final epoch's export has the same rows on the nodes, on its way and in the archive",
	archiveIsSound:         "`rootfence archive check` passes the archive after all faults, and finds a changed bit",
	restoreKeepsHistory: "a restored cluster has the same certificates, rows and state, ends live roots as " +
		"forced, and takes no old token",
	rootsStayInPlace: "a root's id stays at one partition of a service that grows",
	streamsAreExact:  "a stream has each final certificate that was asked for, once, and no other",
	webhooksArrive: "each certificate has one signed event, which is true, comes until it is accepted, and never " +
		"changes",
	suspensionsHold: "from a Suspend's success until its own Resume, the epoch has no effect, child or adoption",
	suspensionsEnd:  "SUSPENDED is said only during a suspension, and after Resume the same tokens work",
	blocksHold: "a block leaves no matching root live, refuses new ones until Unblock, and is not set " +
		"by a late copy",
	suspensionsAreOwn: "a key's Resume leaves another key's suspension, and says whose it is",
	reportsAreTrue:    "a stop report names each shared carrier that still acts, and no holder that has stopped",
	scopesHold: "a call outside a carrier's, its parent's or a service's scope is FORBIDDEN and reaches no " +
		"upstream; a limited revoker stops only its issuer's roots",
	harmlessCallsEnd: "a call with no effects is read, holds no revoke, is ended by it, and frees its key if it " +
		"fails",
	permitsKeepTheirUpstream: "a permit is decided only by the resolver and the declarations of its own upstream",
	rebootsNeedNobody:        "with one member down, another comes back from a clean stop by itself",
	rollbacksAreRefused: "after a restart of every node, a cluster only waits until its store answers, and stops if " +
		"its disks were rolled back",
	restoreIsWhole: "a cluster that is lost under load is restored with whole effects, and has each row that it " +
		"does not call missing",
	stopsTakeTheirSet: "a stop takes its carrier under every root, and no other but its descendants; its " +
		"certificate and export say so",
	endingsAreTrue:    "a certificate marks just those carriers that had finished, or had been stopped, before its cut",
	sealsTakeTheEnded: "a seal takes only carriers that had ended and were never rebound, each with its descendants",
	sealsAreAccountedFor: "a certificate leads to each seal before it, and leaves out only carriers that one of " +
		"those has settled",
	stopAnswersAreWhole: "a stop's answer shows its carrier's end under each of its roots, is FORCED if one of " +
		"those is, and is REVOKED only after a seal",
	stopsKeepTheirAnswer:   "a stop that is repeated gets its first answer, also after a revoke, a seal or the archive",
	stopsOutlastOtherRoots: "a repeated stop names its stop under a later root, and not that root's archived revoke",
	partsPassForNoWhole: "no answer, event or certificate calls a stop acknowledged before it has ended under each " +
		"root of its carrier, and none takes that back",
	staleViewsStopNoReplay: "P2, P7: a stale view stops no replay, unless the node cannot reach the control group",
	noPanicOrRace:          "no process panics, and the race detector reports nothing",
	enoughTraffic:          "the run has exercised each kind of result, settlement and rotation",
}

const examplesOfEach = 5

// findings gathers violations, and counts of what was exercised.
type findings struct {
	// live, if set, hears of the first violations as they are found.
	live io.Writer
	// whole, if set, is the run that these are one cluster's part of.
	whole *findings

	mu       sync.Mutex
	broken   [checkCount]int
	examples [checkCount][]string
	counts   map[string]int
}

func (f *findings) flag(c check, format string, args ...any) {
	if f.whole != nil {
		f.whole.flag(c, format, args...)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.broken[c]++
	if f.broken[c] > examplesOfEach {
		return
	}
	example := fmt.Sprintf(format, args...)
	f.examples[c] = append(f.examples[c], example)
	if f.live != nil {
		fmt.Fprintf(f.live, "VIOLATION of check %d: %s\n", c, example)
	}
}

func (f *findings) count(what string, n int) {
	if f.whole != nil {
		f.whole.count(what, n)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.counts == nil {
		f.counts = map[string]int{}
	}
	f.counts[what] += n
}

func (f *findings) counted(what string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.counts[what]
}

func (f *findings) violations() (total int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range f.broken {
		total += n
	}
	return total
}

func (f *findings) write(w io.Writer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, what := range slices.Sorted(maps.Keys(f.counts)) {
		fmt.Fprintf(w, "%12d  %s\n", f.counts[what], what)
	}
	for c := check(1); c < checkCount; c++ {
		result := "held"
		if f.broken[c] > 0 {
			result = fmt.Sprintf("BROKEN %d times", f.broken[c])
		}
		fmt.Fprintf(w, "%2d  %s  %s\n", c, result, promises[c])
		for _, example := range f.examples[c] {
			fmt.Fprintf(w, "      %s\n", example)
		}
	}
}
