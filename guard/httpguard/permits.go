package httpguard

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// A permit belongs to the upstream that its request went to, and to the tenant that the request's headers chose there.
// Its void scope records both, so that whichever proxy decides it asks that upstream, as that tenant.

const (
	// keylessScope marks the permit of a call with no key. It takes no answer from the resolver.
	keylessScope = "no key"
	// jobScope marks a permit that was admitted with no resolver, so the upstream may have no record of its attempt.
	jobScope = "job only"
	// upstreamField has the upstream's fingerprint, beside the tenant's headers, whose names are never in lower case.
	upstreamField = "at"
)

var (
	errUpstreamForgotten = errors.New("the request went to an upstream that the service no longer remembers, " +
		"and no other can tell what became of it; set that upstream again, or settle the permit")
	errEditedSince = errors.New("the upstream in node.json, or a line of the credential file that may choose " +
		"a tenant, has changed since the request; put that back, or settle the permit")
)

// bind says in the call's effect how its permit may be decided, whatever is set later.
func (r *rules) bind(c *call) {
	e := &c.effect
	e.Voidable, e.VoidScope = r.canDecide(), r.scopeEnd
	if r.place == "" && r.edited() {
		e.VoidScope = declared.Moved + declared.Edited
	}
	switch {
	case r.resolver == nil && r.jobs != nil:
		e.VoidScope = jobScope + e.VoidScope
	case c.keyless:
		e.VoidScope = keylessScope + e.VoidScope
	}
	if !e.Voidable {
		return
	}
	private := url.Values{upstreamField: {r.fingerprint}}
	maps.Copy(private, r.headers.ofTenant(c.header))
	// Asking without the tenant's headers would get another tenant's answer, so then nobody asks.
	scope := externalref.WithPrivate(e.VoidScope, private.Encode())
	if e.Voidable = len(scope) <= limits.VoidScope; e.Voidable {
		e.VoidScope = scope
	}
}

func (r *rules) canDecide() bool { return r.resolver != nil || r.jobs != nil }

// IsResting implements guard.Resting.
func (l *liveRules) IsResting() bool {
	l.config.Edited() // It must see a time without declarations, after which new ones apply.
	r, err := l.current()
	return (err != nil || !r.canDecide()) && len(l.last.Load().settings.GetFormer()) == 0
}

// Resolve implements guard.Resolver.
func (l *liveRules) Resolve(ctx context.Context, attempt guard.Attempt) (guard.Resolution, error) {
	if !l.config.Current() {
		return guard.Resolution{}, errStale
	}
	scope, place, _ := declared.CutPlace(attempt.VoidScope)
	if place == declared.Edited {
		place = ""
	}
	r, err := l.at(place)
	if err != nil {
		return guard.Resolution{}, err
	}
	tenant, err := url.ParseQuery(externalref.Private(attempt.VoidScope))
	if err != nil {
		return guard.Resolution{}, err
	}
	if tenant.Has(upstreamField) && tenant.Get(upstreamField) != r.fingerprint {
		return guard.Resolution{}, errEditedSince
	}
	tenant.Del(upstreamField)
	if started, isJob := jobOf(attempt.ExternalRef); isJob && r.jobs != nil {
		outcome, err := r.followJob(ctx, started, http.Header(tenant))
		return guard.Resolution{Outcome: outcome}, err
	}
	if r.resolver == nil || scope == jobScope {
		return guard.Resolution{Outcome: ident.Open}, nil
	}
	keepsAnswer := scope == keylessScope || strings.HasPrefix(attempt.ExternalRef, startedRef)
	return r.resolver.resolve(ctx, attempt, http.Header(tenant), !keepsAnswer)
}

// formerRules has the rules of the upstreams that the service has had, by place, for as long as it remembers them.
type formerRules struct {
	mu       sync.Mutex
	settings *apiv1.ProxySettings
	byPlace  map[string]*liveRules
}

// at returns the rules of the upstream at a place.
func (l *liveRules) at(place string) (*rules, error) {
	r, err := l.current()
	if err == nil && r.place == place {
		return r, nil
	}
	settings := l.last.Load().settings
	if former := l.former.find(l.config, settings, place); former != nil {
		return former.current()
	}
	// Version 3 gave no place to an upstream that was set to the configuration's own.
	if err != nil || place == "" && r.setUpstream == l.config.Upstream {
		return r, err
	}
	return nil, errUpstreamForgotten
}

func (f *formerRules) find(config Config, settings *apiv1.ProxySettings, place string) *liveRules {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.settings != settings {
		f.settings, f.byPlace = settings, map[string]*liveRules{}
	}
	isThere := func(s *apiv1.ProxySettings) bool { return declared.Place(s.Upstream) == place }
	if at := slices.IndexFunc(settings.GetFormer(), isThere); at >= 0 && f.byPlace[place] == nil {
		config.Settings = func() *apiv1.ProxySettings { return settings.Former[at] }
		f.byPlace[place] = newLiveRules(config)
	}
	return f.byPlace[place]
}
