// Package declared names and checks the facts that a service's owner may declare.
//
// A name, such as "final-status=500", is stored in ledger rows and shown in certificates, so it never changes.
package declared

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/reason"
)

const (
	// Reads is the name of the declaration that reads have no effects.
	Reads = "reads-have-no-effects"
	// AnyTime stands for a FinishedWithin of any length, where none is declared yet.
	AnyTime = "finished-within"
	// Accepted is the one status that may be final and is no failure.
	Accepted = 202
	// InternalError is JSON-RPC's code for an error that an intermediary may have sent.
	InternalError = -32603
	// MaxTime bounds a declared time.
	MaxTime = 24 * time.Hour

	finalStatusPrefix, notProcessedPrefix, noEffectsPrefix = "final-status=", "not-processed-status=", "no-effects="

	// HTTP statuses. A core imports this package, so it cannot take them from net/http.
	requestTimeout, notImplemented, versionNotSupported = 408, 501, 505
	badGateway, gatewayTimeout                          = 502, 504
	// statusClientClosed is what nginx and gRPC gateways answer for a cancelled call.
	statusClientClosed = 499
)

// FinalStatus returns the name of the declaration that the upstream does no more after this status.
func FinalStatus(status int) string { return finalStatusPrefix + strconv.Itoa(status) }

// NotProcessed returns the name of the declaration that the upstream does nothing for a request that it answers so.
func NotProcessed(status int) string { return notProcessedPrefix + strconv.Itoa(status) }

// CanBeNotProcessed leaves out the two errors that only an intermediary sends, which cannot know.
func CanBeNotProcessed(status int) bool {
	return status >= 400 && status < 600 && status != badGateway && status != gatewayTimeout
}

// IsNotProcessed reports whether the status is declared to mean that.
func IsNotProcessed(d *apiv1.Declarations, status int) bool {
	return CanBeNotProcessed(status) && slices.Contains(d.GetNotProcessedStatuses(), int32(status))
}

// NamesNotProcessed reports whether NotProcessed made the name.
func NamesNotProcessed(name string) bool {
	status, _ := strconv.Atoi(strings.TrimPrefix(name, notProcessedPrefix))
	return CanBeNotProcessed(status) && name == NotProcessed(status)
}

// NoEffects returns the name of the declaration that says that the call changes nothing, or "".
func NoEffects(d *apiv1.Declarations, call string) string {
	if pattern := callpattern.Find(d.GetNoEffects(), call); pattern != "" {
		return noEffectsPrefix + pattern
	}
	return ""
}

// IsNoEffects reports whether NoEffects made the name.
func IsNoEffects(name string) bool { return strings.HasPrefix(name, noEffectsPrefix) }

// FinishedWithin returns the name of the declaration that a request is delivered and finished within this long.
func FinishedWithin(d time.Duration) string { return AnyTime + "=" + d.String() }

// WithAttester adds to a name, which may be "", the key on whose word the holder's container has exited.
func WithAttester(name, key string) string {
	return strings.TrimSpace(name + " " + ident.AttesterMark + key)
}

// Time returns the declared time, or 0.
func Time(d *apiv1.Declarations) time.Duration {
	return time.Duration(d.GetFinishedWithinMs()) * time.Millisecond
}

// CanBeFinal reports whether declaring the status final would change anything.
func CanBeFinal(status int) bool {
	switch status {
	case Accepted, requestTimeout, InternalError:
		return true
	case notImplemented, versionNotSupported:
		return false
	}
	return status >= statusClientClosed && status < 600
}

// IsFinal reports whether the status is declared final.
func IsFinal(d *apiv1.Declarations, status int) bool {
	return CanBeFinal(status) && slices.Contains(d.GetFinalStatuses(), int32(status))
}

// StatusOf returns the status in a name that FinalStatus made, or 0.
func StatusOf(name string) int {
	status, _ := strconv.Atoi(strings.TrimPrefix(name, finalStatusPrefix))
	if !CanBeFinal(status) || name != FinalStatus(status) {
		return 0
	}
	return status
}

// IsName reports whether the text names a declaration that a holder can rely on, or be missing.
func IsName(text string) bool { return text == Reads || text == AnyTime || StatusOf(text) != 0 }

// Has reports whether the owner has made the declaration with this name, about any of the service's upstreams.
func Has(d *apiv1.Declarations, name string) bool {
	return slices.Contains(names(d), name) ||
		slices.ContainsFunc(d.GetFormer(), func(f *apiv1.Declarations) bool { return Has(f, name) })
}

// Spell lists the declarations' names for people.
func Spell(d *apiv1.Declarations) string { return cmp.Or(strings.Join(names(d), ", "), "nothing") }

// ReadsAreOld reports that Reads was declared when that did not yet mean that a read starts no helper process.
func ReadsAreOld(d *apiv1.Declarations) bool {
	return d.GetReadsHaveNoEffects() && !d.GetReadsStartNoHelpers()
}

// Renew notes that the declarations, which may be nil, are made with today's meaning. It needs cluster version 8.
func Renew(d *apiv1.Declarations) {
	if d != nil {
		d.ReadsStartNoHelpers = d.ReadsHaveNoEffects
	}
}

// Any reports whether anything is declared.
func Any(d *apiv1.Declarations) bool { return len(names(d)) > 0 }

func names(d *apiv1.Declarations) []string {
	var names []string
	for _, status := range d.GetFinalStatuses() {
		names = append(names, FinalStatus(int(status)))
	}
	for _, status := range d.GetNotProcessedStatuses() {
		names = append(names, NotProcessed(int(status)))
	}
	for _, header := range d.GetNotSentHeaders() {
		names = append(names, notSentPrefix+header)
	}
	for _, pattern := range d.GetNoEffects() {
		names = append(names, noEffectsPrefix+pattern)
	}
	if d.GetReadsHaveNoEffects() {
		names = append(names, Reads)
	}
	if Time(d) > 0 {
		names = append(names, FinishedWithin(Time(d)))
	}
	return names
}

// For checks a service's declarations, and returns a copy whose lists are sorted and distinct, or nil for none.
func For(external bool, d *apiv1.Declarations) (*apiv1.Declarations, error) {
	for _, status := range d.GetFinalStatuses() {
		if !CanBeFinal(int(status)) {
			return nil, reason.Invalid.Errorf("%d is not a status that leaves a permit open; "+
				"declare only 202, 408, 499, a 5xx other than 501 and 505, or MCP's -32603", status)
		}
	}
	for _, status := range d.GetNotProcessedStatuses() {
		if !CanBeNotProcessed(int(status)) {
			return nil, reason.Invalid.Errorf("%d cannot mean that a request was not processed; declare only a 4xx, "+
				"or a 5xx other than 502 and 504, which an intermediary sends without knowing", status)
		}
	}
	noEffects, err := callpattern.ParseAll(d.GetNoEffects())
	if err != nil {
		return nil, err
	}
	headers, err := parseHeaders(d.GetNotSentHeaders())
	if err != nil {
		return nil, err
	}
	if Time(d) > MaxTime {
		return nil, reason.Invalid.Errorf("the declared time is %v; declare at most %v", Time(d), MaxTime)
	}
	if len(names(d)) == 0 {
		return nil, nil
	}
	if !external {
		return nil, reason.Invalid.Errorf("an atomic service has no upstream to declare anything about; leave that out")
	}
	return &apiv1.Declarations{
		FinalStatuses:      slices.Compact(slices.Sorted(slices.Values(d.FinalStatuses))),
		ReadsHaveNoEffects: d.ReadsHaveNoEffects, FinishedWithinMs: d.FinishedWithinMs, NoEffects: noEffects,
		NotProcessedStatuses: slices.Compact(slices.Sorted(slices.Values(d.NotProcessedStatuses))),
		NotSentHeaders:       headers,
	}, nil
}
