package stopreport

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// UnknownHolder is the state of a holder whose shard did not answer.
const UnknownHolder = "unknown"

// namedCarriers is how many of a suspended or pending epoch's shared carriers are named.
const namedCarriers = 10

func survivorCounts(rebound, indeterminate int) string {
	return revocation.Remainder(&apiv1.Revocation{Rebound: uint32(rebound), Indeterminate: uint32(indeterminate)})
}

func hasSurvivors(r *apiv1.Revocation) bool { return r.Rebound+r.Indeterminate > 0 }

// Acts reports that the carrier can start an effect now, or may.
func Acts(c *apiv1.SharedCarrier) bool {
	keeper := c.GetKeeper()
	return keeper != nil && keeper.State != "suspended"
}

// Fate says of a carrier with that keeper whether it goes on, as in "still acts under run/1".
func Fate(keeper *apiv1.Holder) string {
	switch keeper.GetState() {
	case "live":
		return "still acts under " + revocation.Name(keeper)
	case "suspended":
		return "acts again once " + revocation.Name(keeper) + " is resumed"
	case UnknownHolder:
		return "may still act, since the shard of " + revocation.Name(keeper) + " does not answer"
	}
	return "has stopped"
}

// isStopping reports that the holder is revoked or suspended, and that this has not taken hold for the carrier.
func isStopping(h *apiv1.Holder) bool {
	return h.Suspending || h.State == "cut" || h.State == "fenced" || h.State == "unconfirmed"
}

// MayLand says why a call of the carrier may still land although no root lets it act, as in "may still have a call
// land under run/1, …". It is empty if none may. It passes over the epoch own, whose waits a report names anyway.
func MayLand(c *apiv1.SharedCarrier, own *apiv1.Revocation) string {
	for _, h := range c.GetHolders() {
		isOwn := revocation.Name(h) == revocation.Name(own) || h.Stop != "" && h.Stop == own.GetRoot()
		if !isStopping(h) || isOwn {
			continue
		}
		stop, lack := "revoke", "is not acknowledged"
		if h.Suspending {
			stop, lack = "suspension", "has not taken hold"
		} else if h.Stop != "" {
			stop = h.Stop
		}
		if len(h.WaitingOn) > 0 {
			lack = "waits for " + phrase.SomeOf(h.WaitingOn, WaitText)
		}
		return fmt.Sprintf("may still have a call land under %s, whose %s %s", revocation.Name(h), stop, lack)
	}
	if c.GetAbandoned() {
		return "may still have a call land, whose permit an operator abandoned, or whose root a restore ended"
	}
	return ""
}

// carriers is a report's shared carriers, by their ids and by the names of the epochs that list them.
type carriers struct {
	byID    map[string]*apiv1.SharedCarrier
	byEpoch map[string][]*apiv1.SharedCarrier
	// cut has the names of the report's epochs that are revoked.
	cut map[string]bool
}

func (report Report) carriers() carriers {
	c := carriers{map[string]*apiv1.SharedCarrier{}, map[string][]*apiv1.SharedCarrier{}, map[string]bool{}}
	for _, shared := range report.Shared {
		c.byID[shared.Id] = shared
		for _, epoch := range shared.ListedBy {
			c.byEpoch[revocation.Name(epoch)] = append(c.byEpoch[revocation.Name(epoch)], shared)
		}
	}
	for _, r := range report.Epochs {
		c.cut[revocation.Name(r)] = !revocation.IsLive(r)
	}
	return c
}

func (c carriers) acting(r *apiv1.Revocation) []*apiv1.SharedCarrier {
	return slices.DeleteFunc(slices.Clone(c.byEpoch[revocation.Name(r)]), func(s *apiv1.SharedCarrier) bool {
		return !Acts(s)
	})
}

// unnamedRebound returns the rebound carriers that the epoch only counts, as far as the shared ones show them.
func (c carriers) unnamedRebound(r *apiv1.Revocation) (rebound []*apiv1.Survivor) {
	unnamed, others := int(r.Rebound), slices.Clone(c.byEpoch[revocation.Name(r)])
	for _, s := range r.Survivors {
		others = slices.DeleteFunc(others, func(other *apiv1.SharedCarrier) bool { return other.Id == s.Carrier })
		if s.Bucket == string(certificate.Rebound) {
			unnamed--
		}
	}
	if len(others) != unnamed {
		others = slices.DeleteFunc(others, func(other *apiv1.SharedCarrier) bool {
			return other.Keeper == nil || other.Keeper.State == UnknownHolder
		})
	}
	if len(others) > unnamed {
		return nil // Some of them are indeterminate.
	}
	for _, other := range others {
		rebound = append(rebound, &apiv1.Survivor{Carrier: other.Id, Bucket: string(certificate.Rebound)})
	}
	return rebound
}

func (c carriers) actingDespiteSuspension(set epochs) int {
	acting := map[string]bool{}
	for _, r := range set {
		if r.Suspension != nil {
			for _, shared := range c.acting(r) {
				acting[shared.Id] = true
			}
		}
	}
	return len(acting)
}

// liveHolders returns the other epochs under which the carriers of a stopped one go on, or may.
func (c carriers) liveHolders(r *apiv1.Revocation) (holders []*apiv1.Holder) {
	if revocation.IsLive(r) && r.Suspension == nil {
		return nil
	}
	for _, shared := range c.byEpoch[revocation.Name(r)] {
		if keeper := shared.GetKeeper(); Acts(shared) || keeper != nil && r.Suspension == nil {
			holders = append(holders, keeper)
		}
	}
	for _, s := range r.Survivors {
		if holder := reboundTo(s); s.ReboundTo != "" && c.byID[s.Carrier] == nil && !c.cut[revocation.Name(holder)] {
			holders = append(holders, holder)
		}
	}
	return holders
}

func reboundTo(s *apiv1.Survivor) *apiv1.Holder {
	return &apiv1.Holder{Root: s.ReboundTo, Epoch: s.ReboundToEpoch}
}

// Carriers names every epoch under which some carrier has not stopped, or not provably, with the first of those.
func (report Report) Carriers() (lines []string) {
	c := report.carriers()
	for _, r := range report.Epochs {
		if hasSurvivors(r) {
			lines = append(lines, c.survivorLines(r)...)
		}
		if r.Suspension != nil || revocation.IsPending(r) {
			lines = append(lines, c.sharedLines(r)...)
		}
	}
	return lines
}

func (c carriers) survivorLines(r *apiv1.Revocation) []string {
	lines := []string{revocation.Name(r) + " has " + survivorCounts(int(r.Rebound), int(r.Indeterminate)) + ":"}
	for _, survivor := range r.Survivors {
		lines = append(lines, "  "+c.describe(survivor, r))
	}
	if unnamed := int(r.Rebound+r.Indeterminate) - len(r.Survivors); unnamed > 0 {
		lines = append(lines, fmt.Sprintf("  and %d more, which its certificate names", unnamed))
	}
	return lines
}

func (c carriers) describe(s *apiv1.Survivor, r *apiv1.Revocation) string {
	var findings []string
	if s.Bucket == string(certificate.Indeterminate) {
		findings = append(findings, "is indeterminate ("+s.Why+")")
	}
	if s.ReboundTo != "" {
		holder, shared := revocation.Name(reboundTo(s)), c.byID[s.Carrier]
		fate := "so this revoke does not stop it"
		switch keeper := shared.GetKeeper(); {
		case keeper == nil && (shared != nil || c.cut[holder]):
			fate = "where it is revoked too"
		case keeper != nil && (revocation.Name(keeper) != holder || keeper.State != "live"):
			fate = "and " + Fate(keeper)
		}
		findings = append(findings, "was rebound to "+holder+", "+fate)
		if landing := MayLand(shared, r); landing != "" && !Acts(shared) {
			findings = append(findings, landing)
		}
	}
	return fmt.Sprintf("%s (%s) %s", s.Name, s.Carrier, strings.Join(findings, ", and "))
}

// sharedLines names the carriers of a suspended or pending epoch that have not stopped under another,
// but for its survivors.
func (c carriers) sharedLines(r *apiv1.Revocation) (lines []string) {
	listed, stop := c.byEpoch[revocation.Name(r)], "revoke"
	if r.Suspension != nil {
		stop = "suspension"
	}
	var fates []string
	for _, shared := range listed {
		fate := MayLand(shared, r)
		if Acts(shared) || shared.Keeper != nil && r.Suspension == nil && fate == "" {
			fate = Fate(shared.Keeper)
		}
		named := slices.ContainsFunc(r.Survivors, func(s *apiv1.Survivor) bool {
			return s.Carrier == shared.Id && s.ReboundTo != ""
		})
		if fate != "" && !named {
			fates = append(fates, fmt.Sprintf("  %s (%s) %s", shared.Name, shared.Id, fate))
		}
	}
	if len(fates) > 0 {
		lines = append(lines, fmt.Sprintf("%s has %s that its %s does not stop:",
			revocation.Name(r), phrase.Count(len(fates), "shared carrier"), stop))
	}
	lines = append(lines, fates[:min(len(fates), namedCarriers)]...)
	if len(fates) > namedCarriers {
		lines = append(lines, fmt.Sprintf("  and %d more, which --json names", len(fates)-namedCarriers))
	}
	if unchecked := int(r.Shared) - len(listed); unchecked > 0 && r.Suspension != nil {
		lines = append(lines, fmt.Sprintf("%s has %s that may go on under another root",
			revocation.Name(r), phrase.Count(unchecked, "shared carrier")))
	}
	return lines
}
