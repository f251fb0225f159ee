// Package revocation puts the state of a revoke into words, so that the API's errors and the command line agree.
package revocation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/phrase"
)

// Unfinished are the states of the epochs that a revoke by labels or issuer takes.
var Unfinished = []string{"live", "cut", "fenced"}

// States are those of an epoch, and NarrowerStates what a list can also choose by.
var (
	States         = []string{"live", "cut", "fenced", "acknowledged", "forced"}
	NarrowerStates = []string{"suspended", "expiring", "unconfirmed"}
)

// Who has revoked an epoch that finished or expired. No key can have such a name.
const (
	ByItself = "(itself)"
	ByExpiry = "(expiry)"
)

// The states of a suspension.
const (
	HoldAcknowledged = "acknowledged"
	HoldPending      = "pending"
	HoldForced       = "forced"
	// HoldDraining is only of a service: it admits nothing new, and has permits open.
	HoldDraining = "draining"
)

// IsLive reports that the epoch is not known to be cut.
func IsLive(r *apiv1.Revocation) bool { return r.State == "live" }

// IsFinal reports that the epoch's certificate will never change.
func IsFinal(r *apiv1.Revocation) bool { return r.Acknowledged || r.Forced }

// IsPending reports that the epoch is cut, and not yet final.
func IsPending(r *apiv1.Revocation) bool { return !IsLive(r) && !IsFinal(r) }

// MayShare reports that some carrier of the epoch may be held by another.
func MayShare(r *apiv1.Revocation) bool { return r.Shared+r.Rebound+r.Indeterminate > 0 }

// Name returns "ROOT/EPOCH".
func Name[Epoch interface {
	GetRoot() string
	GetEpoch() uint32
}](e Epoch) string {
	return fmt.Sprintf("%s/%d", e.GetRoot(), e.GetEpoch())
}

// ByRestore is who cut an epoch that was live when its cluster was lost.
const ByRestore = "restore"

// Unattended reports that the epoch finished, expired or was ended by a restore.
func Unattended(r *apiv1.Revocation) bool {
	return IsUnattended(r.GetRevokedBy()) || r.GetIncomplete() && r.GetRevokedBy() == ByRestore
}

// IsUnattended reports that a cut's actor is no key.
func IsUnattended(actor string) bool { return actor == ByItself || actor == ByExpiry }

// Describe says how far a revoke has come and what it has not stopped, as in
// "fenced, with 3 calls that may still land".
func Describe(r *apiv1.Revocation) string {
	if left := Remainder(r); left != "" {
		return stage(r) + ", with " + left
	}
	return stage(r)
}

// DescribeStop says whom a stop is about, as in "mailer (run/1/2) and 3 descendants under run/1".
func DescribeStop(r *apiv1.Revocation) string {
	if r.Stop.Carrier == "" {
		return fmt.Sprintf("%s under %s", phrase.Count(r.Carriers, "ended carrier"), Name(r.Stop))
	}
	return fmt.Sprintf("%s (%s) and %s under %s",
		r.Stop.Name, r.Stop.Carrier, phrase.Count(max(r.Carriers, 1)-1, "descendant"), Name(r.Stop))
}

// State is the epoch's state in one word. It calls no epoch "cut" that may have been acknowledged.
func State(r *apiv1.Revocation) string {
	if r.GetUnconfirmed() {
		return "unconfirmed"
	}
	if r.GetSuspension() != nil {
		return "suspended"
	}
	return r.GetState()
}

// Remainder counts the calls and carriers that a revoke has not stopped. It is empty if there are none.
func Remainder(r *apiv1.Revocation) string {
	var left []string
	add := func(n uint32, noun, rest string) {
		if n > 0 {
			left = append(left, phrase.Count(n, noun)+rest)
		}
	}
	add(r.GetOpenPermits(), "call", " that may still land")
	add(r.GetRebound(), "rebound carrier", "")
	add(r.GetIndeterminate(), "indeterminate carrier", "")
	add(r.GetShared(), "shared carrier", " that may go on under another root")
	if len(r.GetObserved()) > 0 {
		left = append(left, strings.Join(r.Observed, ", ")+" not fully fenced")
	}
	return strings.Join(left, " and ")
}

func stage(r *apiv1.Revocation) string {
	if r.GetState() == Drained {
		return partStage(r)
	}
	if r.GetUnconfirmed() {
		return "cut, and its shard's new leader cannot confirm yet whether it was acknowledged"
	}
	var unfenced []string
	for _, w := range r.GetWaitingOn() {
		if w.Step == "fence" && !slices.Contains(unfenced, w.Service) {
			unfenced = append(unfenced, w.Service)
		}
	}
	some := func(services []string) string { return phrase.SomeOf(services, func(s string) string { return s }) }
	switch {
	case len(unfenced) == 0:
		return State(r)
	case r.Suspension != nil:
		return "suspended, but effects may still land at " + some(unfenced)
	case len(r.FencedServices) == 0:
		return "cut, but effects may still land at " + some(unfenced)
	}
	return "fenced at " + some(r.FencedServices) + ", but effects may still land at " + some(unfenced)
}

// NotAcknowledged says of the pending epochs among the states only what is known.
func NotAcknowledged(states []*apiv1.Revocation) string {
	if slices.ContainsFunc(states, (*apiv1.Revocation).GetUnconfirmed) {
		return "not known to be acknowledged"
	}
	return "not yet acknowledged"
}

// Time spells Unix milliseconds as the API does. Two such texts compare as their times do.
func Time(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.000Z") }
