package ident

// Outcome is how an effect ended. The numbers are stored, and never change.
type Outcome uint8

// The outcomes. The zero value is none.
const (
	// Committed means that the effect happened.
	Committed Outcome = 1
	// Declined means that an atomic service refused the effect, for good under this key.
	Declined Outcome = 2
	// Failed means that the attempt did not and cannot happen. The key may be tried again.
	Failed Outcome = 3
	// Unknown means that the upstream has finished, and the result is lost.
	Unknown Outcome = 4
	// Abandoned means that an operator gave up on the attempt, which may still land.
	Abandoned Outcome = 5
	// Refused means that the upstream gave a whole answer that says no: a 3xx, a 4xx or MCP's refusal.
	Refused Outcome = 6
	// Read means that the request was a read, at a service whose owner declared that reads have no effects.
	Read Outcome = 7
	// NotProcessed means that the upstream asked for the request to be sent again. The key may be tried again.
	NotProcessed Outcome = 8
	// Open means that the attempt has not ended, and may still land. No row of the ledger has it.
	Open Outcome = 9
)

var outcomeNames = [...]string{
	"", "committed", "declined", "failed", "unknown", "abandoned", "refused", "read", "not_processed", "open",
}

// String returns the outcome as the API spells it.
func (o Outcome) String() string {
	if int(o) >= len(outcomeNames) {
		return ""
	}
	return outcomeNames[o]
}

// ParseOutcome returns the outcome with that name, or zero.
func ParseOutcome(name string) Outcome {
	for i, known := range outcomeNames {
		if name == known {
			return Outcome(i)
		}
	}
	return 0
}

// Accepted reports whether the effect happened, or its request reached an upstream or may have. Only such
// rows are acceptances: they are tallied, chained into digests and exported.
func (o Outcome) Accepted() bool {
	switch o {
	case Committed, Unknown, Abandoned, Refused, Read, NotProcessed:
		return true
	}
	return false
}

// FreesKey reports whether the key may run again after an attempt with this outcome.
func (o Outcome) FreesKey() bool { return o == Failed || o == NotProcessed }

// What a sink knows of an open permit's holder, as the API spells it.
const (
	// HolderAlive means that it has checked its permit in the last few seconds, or that the sink cannot tell yet.
	HolderAlive = "alive"
	// HolderSilent means that it may be dead, or only paused.
	HolderSilent = "silent"
	// HolderStopped means that it has said that it sends no more, or is proved dead.
	HolderStopped = "stopped"
)

// GuardMark ends the holder of each attempt that a guard admits. A guard settles its own permits,
// so the sink lets nobody who found one in a list settle it as its holder.
const GuardMark = "~g"

// ExclusiveMark ends a holder in place of the field "exclusive", as the SDKs up to release 0.5.0 do for older roots.
const ExclusiveMark = "~x" + GuardMark
