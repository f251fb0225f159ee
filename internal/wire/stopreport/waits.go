package stopreport

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// NamedPermits is the most permits that a report takes one by one. More are summed up.
const NamedPermits = 3

// WaitText says what one wait is for.
func WaitText(w *apiv1.Wait) string {
	if w.Step == "archive" {
		return certificate.Printable(w.Service) + " to read its rows from the archive"
	}
	if w.Step == "descendants" {
		return "the stop of the untraced descendants of " + certificate.Printable(w.Carrier)
	}
	if w.Step == revocation.OtherParts {
		return "the stop of " + certificate.Printable(w.Carrier) + " under its other roots"
	}
	text := certificate.Wait{Step: w.Step, Service: w.Service, Carrier: w.Carrier, AttemptID: w.AttemptId}.String()
	var facts []string
	add := func(known bool, fact string) {
		if known {
			facts = append(facts, fact)
		}
	}
	add(w.Operation != "", w.Operation)
	add(w.HolderState != "", "its holder is "+w.HolderState)
	add(w.Voidable, "a resolver can decide it")
	add(w.EndsInMs > 0, "it ends by itself within the declared time")
	if len(facts) == 0 {
		return text
	}
	return text + " (" + strings.Join(facts, "; ") + ")"
}

// permitWaits returns the permits that the set is known to wait for.
func permitWaits(set epochs) (permits []*apiv1.Wait) {
	for _, r := range set {
		for _, w := range r.WaitingOn {
			if w.Step == "permit" {
				permits = append(permits, w)
			}
		}
	}
	return permits
}

// Waits says what the set waits for: the services first, then the permits and releases.
func (report Report) Waits() []string {
	set := report.Epochs
	fences, calls, others := map[string]int{}, map[string]int{}, []string{}
	sumUp := len(permitWaits(set)) > NamedPermits
	for _, r := range set {
		for _, w := range r.WaitingOn {
			switch {
			case w.Step == "fence":
				fences[fmt.Sprintf("%s (%s)", WaitText(w), w.Group)]++
			case w.Step == "permit" && sumUp:
				calls[strings.TrimSuffix(w.Service+": "+w.Operation, ": ")]++
			default:
				others = append(others, fmt.Sprintf("%s waits for %s", revocation.Name(r), WaitText(w)))
			}
		}
	}
	var lines []string
	for _, fence := range slices.Sorted(maps.Keys(fences)) {
		lines = append(lines, fmt.Sprintf("%s waiting for %s", phrase.Count(fences[fence], "root"), fence))
	}
	// The commonest come first, since an operation may have an id in its path, and so be each call's own.
	kinds := slices.Sorted(maps.Keys(calls))
	slices.SortStableFunc(kinds, func(a, b string) int { return calls[b] - calls[a] })
	// An epoch's state counts all of its permits, and names only some.
	rest := report.Counts().OpenPermits
	for _, kind := range kinds[:min(len(kinds), commandsPerStep)] {
		lines = append(lines, fmt.Sprintf("waits for %s at %s", phrase.Count(calls[kind], "permit"), kind))
		rest -= calls[kind]
	}
	if sumUp && rest > 0 {
		lines = append(lines, "waits for "+phrase.Count(rest, "other permit"))
	}
	return append(lines, others...)
}
