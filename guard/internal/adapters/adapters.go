// Package adapters tells from a permit's void scope which of rootfence's own adapters admitted it.
// Only that adapter's resolver can stop the attempt. The Python and TypeScript guards have the same rule,
// and sdk/vectors/scopes.json has its cases.
package adapters

import (
	"regexp"

	"github.com/rootfence/rootfence/internal/wire/externalref"
)

// Adapter is a package that admits attempts with void scopes of its own.
type Adapter int

// The adapters. None is for a scope that is empty, or that a service has set by hand.
const (
	None Adapter = iota
	Postgres
	Proxy
	Gateway
)

// These match whole scopes, so that a service's own, such as "postgres/eu", is not taken for one.
var (
	postgres = regexp.MustCompile(`^postgres/-?\d+/[0-9A-F]{8}/\d+(/[A-Z2-7]+)?$`)
	proxy    = regexp.MustCompile(`^(no key|job only)?(~moved)?(@[0-9a-f]{16})?$`)
	gateway  = regexp.MustCompile(`^mcp/(call|check|helpers)(~moved)?(@[0-9a-f]{16})?$`)
)

// Of returns the adapter that has written the scope.
func Of(voidScope string) Adapter {
	switch public := externalref.Public(voidScope); {
	case voidScope == "":
		return None
	case postgres.MatchString(public):
		return Postgres
	case proxy.MatchString(public):
		return Proxy
	case gateway.MatchString(public):
		return Gateway
	}
	return None
}
