package traits

import (
	"regexp"
	"strings"

	"github.com/rootfence/rootfence/internal/wire/externalref"
)

// Before cluster version 6, traits were marks in a permit's void scope and reference.
//
// The functions that read those marks serve stored permits and log entries, so they stay, and never change.
// They also serve the guards and nodes of release 0.5.0. sdk/vectors/scopes.json has cases, which the SDKs share.
// Spell keeps the scopes that this release writes like those that are stored.

const (
	// A scope's public part ends with movedMark, if that is set, and then the place.
	movedMark            = "~moved"
	placeMark, placeSize = "@", 17
	// jobMark ends a scope's private part.
	jobMark = "&at=job"
	// holdScope begins the scope of a hold.
	holdScope = "mcp/helpers"
	// taskMark begins the private part of the reference of an MCP task.
	taskMark = `{"task":`
)

// These match whole scopes, so that a service's own, such as "postgres/eu", is not taken for one.
var (
	postgresScope = regexp.MustCompile(`^postgres/-?\d+/[0-9A-F]{8}/\d+(/[A-Z2-7]+)?$`)
	proxyScope    = regexp.MustCompile(`^(no key|job only)?(~moved)?(@[0-9a-f]{16})?$`)
	gatewayScope  = regexp.MustCompile(`^mcp/(call|check|helpers)(~moved)?(@[0-9a-f]{16})?$`)
)

// OfScope returns the traits of an admission that states none.
func OfScope(voidScope string) Traits {
	_, upstream := CutUpstream(voidScope)
	return Traits{upstream, AdapterOfScope(voidScope), OutlastsOfScope(voidScope)}
}

// AdapterOfScope is the one part of OfScope that is too slow to ask for each effect.
func AdapterOfScope(voidScope string) Adapter {
	switch public := externalref.Public(voidScope); {
	case voidScope == "":
		return Own
	case postgresScope.MatchString(public):
		return Postgres
	case proxyScope.MatchString(public):
		return Proxy
	case gatewayScope.MatchString(public):
		return Gateway
	}
	return Own
}

// OutlastsOfScope is a part of OfScope.
func OutlastsOfScope(voidScope string) Outlasts {
	switch {
	case strings.HasPrefix(voidScope, holdScope):
		return Helpers
	case strings.HasSuffix(externalref.Private(voidScope), jobMark):
		return Job
	}
	return Nothing
}

// CutUpstream divides a scope's public part into the adapter's own text, and the upstream that it names.
func CutUpstream(voidScope string) (own string, upstream Upstream) {
	own = externalref.Public(voidScope)
	if at := len(own) - placeSize; at >= 0 && strings.HasPrefix(own[at:], placeMark) {
		own, upstream.Place = own[:at], own[at:]
	}
	own, upstream.Moved = strings.CutSuffix(own, movedMark)
	return own, upstream
}

// OfReference returns what is left behind by a settlement that does not say.
func OfReference(ref string) Outlasts {
	switch {
	case ref == externalref.WorkerFailed:
		return NextRun
	case ref == externalref.HelpersLeft:
		return Helpers
	case strings.HasPrefix(ref, externalref.Job), strings.HasPrefix(externalref.Private(ref), taskMark):
		return Job
	}
	return Nothing
}

// Spell adds the marks to an adapter's own scope, for the nodes and resolvers that know no traits.
func (t Traits) Spell(voidScope string) string {
	if t.Upstream == (Upstream{}) && t.Outlasts != Job {
		return voidScope
	}
	public, private := externalref.Public(voidScope), externalref.Private(voidScope)
	if t.Upstream.Moved {
		public += movedMark
	}
	if public += t.Upstream.Place; t.Outlasts == Job {
		private += jobMark
	}
	if private == "" {
		return public
	}
	return externalref.WithPrivate(public, private)
}
