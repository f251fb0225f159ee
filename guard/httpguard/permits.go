package httpguard

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/token"
)

// A permit belongs to the upstream that its request went to, and to the tenant that the request's headers chose there.
// Its void scope records both, so that whichever proxy decides it asks that upstream, as that tenant.

const (
	// keylessScope marks the permit of a call with no key. It takes no answer from the resolver.
	keylessScope = "no key"
	// jobScope marks a permit that was admitted with no resolver, so the upstream may have no record of its attempt.
	jobScope = "job only"
)

var (
	errUpstreamForgotten = errors.New("the request went to an upstream that the service no longer remembers, " +
		"and no other can tell what became of it; set that upstream again, or settle the permit")
	errEditedSince = errors.New("the upstream in node.json, or a line of the credential file that may choose " +
		"a tenant, has changed since the request; put that back, or settle the permit")
	errOtherCredential = errors.New("the credential has changed since the request, and may be another tenant's, " +
		"and the earlier one is forgotten or no longer works; put that back, or settle the permit")
)

// addressee is the private part of a void scope.
type addressee struct {
	// fingerprint and identity are those of the request's rules. An earlier release's permit may lack them.
	fingerprint, identity string
	tenant                http.Header
	// rest is the call from its byte surelyKept on, if its operation may have been shortened, or "".
	rest string
	// ranged says that the request had a Range.
	ranged bool
	// scope is the carrier's, at a service with jobs.
	scope token.Caveats
	// allowed is the service's --allow at the time of a question. No permit keeps it.
	allowed []string
}

// upstreamField stands beside the tenant's headers, whose names are never in lower case. An earlier release would
// send any other field as a header. Of this one it reads the first value, and drops them all.
const upstreamField = "at"

const (
	// surelyKept is how many bytes of any call its operation has.
	surelyKept = limits.Operation - utf8.UTFMax
	// restMark begins the value of upstreamField that has the rest.
	restMark = "rest:"
	// These values come after the rest, where release 0.6.0 does not look.
	rangedValue, scopeMark = "range", "scope:"
)

func (a addressee) String() string {
	fields := url.Values{upstreamField: {a.fingerprint, a.identity}}
	if a.rest != "" {
		fields.Add(upstreamField, restMark+a.rest)
	}
	if a.ranged {
		fields.Add(upstreamField, rangedValue)
	}
	if a.scope != "" {
		fields.Add(upstreamField, scopeMark+string(a.scope))
	}
	maps.Copy(fields, a.tenant)
	return fields.Encode()
}

func addresseeOf(voidScope string) (addressee, error) {
	fields, err := url.ParseQuery(externalref.Private(voidScope))
	at := slices.Concat(fields[upstreamField], []string{"", "", ""})
	fields.Del(upstreamField)
	a := addressee{fingerprint: at[0], identity: at[1], tenant: http.Header(fields)}
	for _, value := range at[2:] {
		if rest, isRest := strings.CutPrefix(value, restMark); isRest {
			a.rest = rest
		} else if scope, isScope := strings.CutPrefix(value, scopeMark); isScope {
			a.scope = token.Caveats(scope)
		}
	}
	a.ranged = slices.Contains(at[2:], rangedValue)
	return a, err
}

// isSameTenant reports whether two permits' requests went to one upstream, with the same credential and tenant.
func isSameTenant(voidScope, other string) bool {
	own := func(scope string) string {
		a, _ := addresseeOf(scope)
		maps.DeleteFunc(a.tenant, func(name string, _ []string) bool { return choosesVersion(name) })
		return addressee{fingerprint: a.fingerprint, identity: a.identity, tenant: a.tenant}.String()
	}
	return own(voidScope) == own(other)
}

// bind says in an effect of the call how its permit may be decided, whatever is set later.
func (r *rules) bind(e *guard.Effect, c *call) {
	e.Voidable, e.VoidScope = r.canDecide(), ""
	e.Traits = traits.Traits{Adapter: traits.Proxy, Upstream: traits.Upstream{Place: r.place, Moved: r.moved}}
	switch {
	case r.resolver == nil && r.jobs != nil:
		e.VoidScope = jobScope
	case c.keyless:
		e.VoidScope = keylessScope
	}
	if !e.Voidable {
		return
	}
	if r.jobs != nil { // Any call can start a job with a 202.
		e.Traits.Outlasts = traits.Job
	}
	private := addressee{fingerprint: r.fingerprint, identity: r.identity}
	// A sender with newer rules may give the headers other roles.
	if private.ranged = c.header.Get("Range") != ""; c.mayHave(roleInQuestions) || r != c.surveyor {
		private.tenant = r.headers.pick(c.header, roleInQuestions)
	}
	if r.jobs != nil {
		private.scope, private.rest = c.scope, e.Operation[min(len(e.Operation), surelyKept):]
	}
	scope := func() string {
		if private.tenant == nil && private.rest == "" && !private.ranged && private.scope == "" {
			return externalref.WithPrivate(e.VoidScope, r.plainAddressee)
		}
		return externalref.WithPrivate(e.VoidScope, private.String())
	}
	fits := func(scope string) bool { return len(e.Traits.Spell(scope)) <= limits.VoidScope }
	kept := scope()
	if fits(kept) {
		e.VoidScope = kept
		return
	}
	private.rest = ""
	if kept = scope(); !fits(kept) && private.scope != "" {
		private.scope = noCalls
		kept = scope()
	}
	// Asking without the tenant's headers would get another tenant's answer, so then nobody asks.
	if e.Voidable = fits(kept); e.Voidable {
		e.VoidScope = kept
	}
}

func (r *rules) canDecide() bool { return r.resolver != nil || r.jobs != nil }

// IsResting implements guard.Resting.
func (l *liveRules) IsResting() bool {
	r, err := l.current()
	return (err != nil || !r.canDecide()) && len(l.last.Load().settings.GetFormer()) == 0
}

// Resolve implements guard.Resolver.
func (l *liveRules) Resolve(ctx context.Context, attempt guard.Attempt) (guard.Resolution, error) {
	if !l.config.Current() {
		return guard.Resolution{}, errStale
	}
	scope, _ := traits.CutUpstream(attempt.VoidScope)
	r, err := l.at(attempt.Traits.Upstream.Place)
	to, malformed := addresseeOf(attempt.VoidScope)
	if err = cmp.Or(err, malformed); err != nil {
		return guard.Resolution{}, err
	}
	to.allowed = l.last.Load().settings.GetAllow()
	if to.identity == "" || to.identity == r.identity {
		return l.decide(ctx, r, attempt, scope, to)
	}
	if own := l.withEarlierCredential(r, to.identity); own != nil {
		if found, err := l.decide(ctx, own, attempt, scope, to); err == nil {
			return found, nil
		}
	}
	// Another tenant has never seen the attempt, and may have a job with the same id. It cannot find the attempt.
	if _, isJob := jobOf(attempt.ExternalRef); isJob {
		return guard.Resolution{}, errOtherCredential
	}
	found, err := l.decide(ctx, r, attempt, scope, to)
	if found.Outcome == ident.Failed || found.Outcome == ident.Unknown {
		return guard.Resolution{}, errOtherCredential
	}
	return found, err
}

var errDenied = errors.New("the resolver says that the call did nothing, though the API answered it with a success " +
	"or a redirect; name the call in --job-never if it starts no job, or settle its permit")

// reaches reports whether a question by these rules goes to a permit's upstream and tenant.
func (r *rules) reaches(to addressee) bool {
	if to.fingerprint == "" || to.fingerprint == r.fingerprint {
		return true
	}
	if to.identity == r.identity {
		for tenant := range r.secrets.TenantsByAnyMarks() {
			if to.fingerprint == r.fingerprintWith(tenant) {
				return true
			}
		}
	}
	return false
}

// decide follows the attempt's job, or asks the resolver, by some rules of the service.
func (l *liveRules) decide(
	ctx context.Context, r *rules, attempt guard.Attempt, scope string, to addressee,
) (guard.Resolution, error) {
	if !r.reaches(to) {
		return guard.Resolution{}, errEditedSince
	}
	answered := outcomeWithoutJob(attempt.ExternalRef)
	if answered != ident.Open && r.jobs != nil && r.startedNoJob(attempt) {
		return guard.Resolution{Outcome: answered}, nil
	}
	r, err := l.forQuestion(r)
	if err != nil {
		return guard.Resolution{}, err
	}
	if started, isJob := jobOf(attempt.ExternalRef); isJob {
		if r.jobs == nil {
			return guard.Resolution{}, errNoJobRules
		}
		outcome, err := r.followJob(ctx, started, attempt.ID, to)
		return guard.Resolution{Outcome: outcome}, err
	}
	// A permit with no scope may be that of the service's own guard, which the upstream's resolver cannot stop.
	if r.resolver == nil || scope == jobScope || attempt.VoidScope == "" {
		return guard.Resolution{Outcome: ident.Open}, nil
	}
	wasAccepted := strings.HasPrefix(attempt.ExternalRef, startedRef)
	keepsAnswer := scope == keylessScope || wasAccepted
	found, err := r.resolver.ask(ctx, attempt, to.tenant.Clone())
	if err != nil {
		return guard.Resolution{}, err
	}
	resolution := r.resolver.resolution(found, attempt, to, !keepsAnswer)
	didNothing := slices.Contains([]ident.Outcome{ident.Failed, ident.Refused, ident.NotProcessed}, resolution.Outcome)
	if wasAccepted && didNothing {
		return guard.Resolution{}, errDenied
	}
	if resolution.Outcome != ident.Failed && resolution.Outcome != ident.Open {
		resolution.Outcome, err = r.followFound(ctx, found, resolution.Outcome, attempt, to)
	}
	return resolution, err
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
	if err == nil && (r.place == place || place == declared.Edited) {
		return r, nil
	}
	settings := l.last.Load().settings
	if former := l.former.find(l.config, settings, place); former != nil {
		return former.current()
	}
	switch {
	case err != nil:
		return nil, err
	case place == "" && r.edited:
		return nil, errEditedSince
	case place == "" && r.settings.GetUpstream() == l.config.Upstream:
		return r, nil // Version 3 gave no place to an upstream that was set to the configuration's own.
	}
	return nil, errUpstreamForgotten
}

func (f *formerRules) find(config Config, settings *apiv1.ProxySettings, place string) *liveRules {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byPlace == nil {
		f.byPlace = map[string]*liveRules{}
	}
	if f.settings != settings {
		f.settings = settings
		maps.DeleteFunc(f.byPlace, func(_ string, l *liveRules) bool {
			return !slices.ContainsFunc(settings.GetFormer(), func(s *apiv1.ProxySettings) bool {
				return proto.Equal(s, l.settings())
			})
		})
	}
	isThere := func(s *apiv1.ProxySettings) bool { return declared.Place(s.Upstream) == place }
	if at := slices.IndexFunc(settings.GetFormer(), isThere); at >= 0 && f.byPlace[place] == nil {
		config.Settings = func() *apiv1.ProxySettings { return settings.Former[at] }
		former := newLiveRules(config)
		former.secrets, f.byPlace[place] = former.keeper.Followed, former
	}
	return f.byPlace[place]
}
