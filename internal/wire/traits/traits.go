// Package traits has the typed facts about a permit by which the sink and the resolvers decide what may end it.
//
// A request that states its traits is believed, and its void scope and reference then mean nothing to the sink.
// For any other request, text.go reads the traits from that text. No other code gives that text a meaning for the sink.
package traits

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// Traits are those of an admission. The zero value states none.
type Traits struct {
	Upstream Upstream
	// Adapter is set whenever traits are stated.
	Adapter Adapter
	// Outlasts is what the request may start. It is 0 or Nothing for a request that starts nothing.
	Outlasts Outlasts
}

// Adapter says who has admitted an attempt, and so whose resolver can stop it. The numbers are stored.
type Adapter uint8

// The adapters.
const (
	// Own is the service's own code.
	Own Adapter = iota + 1
	Postgres
	Proxy
	Gateway
)

// Outlasts is work that goes on after the request that began it has finished. The numbers are stored.
type Outlasts uint8

// The kinds of such work.
const (
	Nothing Outlasts = iota + 1
	// Job is an upstream's job, or an MCP task. No declared time ends a permit that may have one.
	Job
	// Helpers are the processes that a stdio server has started. In an admission it marks a hold, which a person
	// may settle only after its carrier's calls. In a holder's report, no declared time ends the permit.
	Helpers
	// NextRun is a queued job's retry, after a run that has ended in the worker's own error.
	// That retry has another key, so nobody may free this one. Only a settlement has it.
	NextRun
)

// Upstream says where a request went, and so which of its service's declarations hold for it.
type Upstream struct {
	// Place is from declared.Place. It is "" for the upstream that the service began with.
	Place string
	// Moved says that the service has had another upstream. Declarations that name no place are then too old.
	Moved bool
}

// The API's names, by number.
var (
	adapterNames  = []string{"", "own", "postgres", "proxy", "gateway"}
	outlastsNames = []string{"", "nothing", "job", "helpers", "next_run"}
)

func (a Adapter) String() string  { return adapterNames[a] }
func (o Outlasts) String() string { return outlastsNames[o] }

// Known reports whether this program knows the stored numbers.
func (t Traits) Known() bool {
	return int(t.Adapter) < len(adapterNames) && int(t.Outlasts) < len(outlastsNames)
}

// ParseOutlasts returns 0 for "".
func ParseOutlasts(name string) (Outlasts, error) {
	at := slices.Index(outlastsNames, name)
	if at < 0 {
		return 0, reason.Invalid.Errorf("outlasts is %.40q; use nothing, job, helpers or next_run", name)
	}
	return Outlasts(at), nil
}

// Stated returns the traits that a request states. The caller checks the form of the place.
func Stated(r *apiv1.AdmitRequest) (Traits, error) {
	t := Traits{Upstream: Upstream{r.Upstream, r.UpstreamMoved}}
	if r.Adapter == "" {
		if t != (Traits{}) || r.Outlasts != "" {
			return t, reason.Invalid.Errorf(`upstream and outlasts need an adapter; use "own" for the service's code`)
		}
		return t, nil
	}
	at := slices.Index(adapterNames, r.Adapter)
	if at < 0 {
		return t, reason.Invalid.Errorf("the adapter is %.40q; use own, postgres, proxy or gateway", r.Adapter)
	}
	outlasts, err := ParseOutlasts(r.Outlasts)
	if outlasts == NextRun {
		return t, reason.Invalid.Errorf("only a settlement can say next_run; use nothing, job or helpers")
	}
	t.Adapter, t.Outlasts = Adapter(at), outlasts
	return t, err
}

// State writes the traits into a request.
func (t Traits) State(r *apiv1.AdmitRequest) {
	r.Adapter, r.Outlasts = t.Adapter.String(), t.Outlasts.String()
	r.Upstream, r.UpstreamMoved = t.Upstream.Place, t.Upstream.Moved
}

// Describe writes a permit's traits, and what its holder has reported to be left behind, which may be 0.
func (t Traits) Describe(p *apiv1.Permit, left Outlasts) {
	p.Adapter, p.Upstream, p.UpstreamMoved = t.Adapter.String(), t.Upstream.Place, t.Upstream.Moved
	if t.Outlasts != Nothing {
		p.Outlasts = t.Outlasts.String()
	}
	if left != Nothing {
		p.LeftBehind = left.String()
	}
}

// Listed undoes Describe. An adapter that this program does not know gives 0, which no resolver takes for its own.
func Listed(p *apiv1.Permit) (t Traits, left Outlasts) {
	if p.Adapter == "" { // The partition's leader is of release 0.5.0.
		return OfScope(p.VoidScope), OfReference(p.ExternalRef)
	}
	outlasts := func(name string) Outlasts { return Outlasts(max(slices.Index(outlastsNames, name), int(Nothing))) }
	adapter := Adapter(max(slices.Index(adapterNames, p.Adapter), 0))
	return Traits{Upstream{p.Upstream, p.UpstreamMoved}, adapter, outlasts(p.Outlasts)}, outlasts(p.LeftBehind)
}
