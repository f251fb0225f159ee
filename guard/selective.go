package guard

import (
	"errors"
	"log/slog"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/traits"
)

// Selective is a Resolver that says which attempts are its own. Any other Resolver is given all of the service's,
// except those of pgguard, the proxy and the gateway. Voiding another upstream's attempt does not stop it,
// so from such a Resolver the outcomes ident.Failed and ident.Unknown decide nothing.
type Selective interface {
	// Resolves reports whether all attempts with this Effect.VoidScope pass the place where the resolver voids them.
	Resolves(voidScope string) bool
}

// adapterResolver is the Resolver of the proxy or the gateway, which needs no scope to know its attempts.
type adapterResolver interface {
	Adapter() traits.Adapter
}

func isSelective(resolver Resolver) bool {
	switch resolver.(type) {
	case adapterResolver, Selective:
		return true
	}
	return false
}

// claims reports whether the resolver says that the attempt is its own.
func claims(resolver Resolver, attempt Attempt) bool {
	switch r := resolver.(type) {
	case adapterResolver:
		// Stored permits of releases before 0.5.0 may have no scope, and so no adapter.
		return attempt.Traits.Adapter == r.Adapter() || attempt.VoidScope == "" && attempt.Traits.Adapter == traits.Own
	case Selective:
		return r.Resolves(attempt.VoidScope)
	}
	return false
}

const unselectiveWarning = "this resolver is not guard.Selective, so it can find attempts but not void them; " +
	"give its effects a VoidScope, and the resolver a Resolves method that takes that scope"

var errMayBeAnothers = errors.New("the resolver has not found the attempt, which may be another upstream's; " +
	"make it guard.Selective, or run rootfence permit settle")

// One of these, and then a tag for the node's place, comes just before the KeyScope in the holder of each attempt
// that a node admits. No other guard writes them, and nor did release 0.4.0.
const (
	handlerMark  = "~h"
	embeddedMark = "~e"
)

// NewInNode is NewUnderLock for a service's handler in a node of the cluster. Place names where that acts, or is "".
// The service's nodes all run that handler, so this guard's resolver need not be Selective to void
// the attempts that they made with the same place.
func NewInNode(sink Sink, log *slog.Logger, lock *Lock, place string) *Guard {
	return newUnderLock(sink, log, lock, handlerMark+HolderPrefix(place))
}

// NewEmbedded is NewInNode for the one upstream that a service's nodes embed, which must be the guard's resolver too.
// So that needs no claim for its attempts that have no scope.
func NewEmbedded(sink Sink, log *slog.Logger, lock *Lock, place string) *Guard {
	return newUnderLock(sink, log, lock, embeddedMark+HolderPrefix(place))
}

// isPeers reports whether this guard is a node's, and the holder is of the same guard and place in some node.
func (g *Guard) isPeers(holder string) bool {
	return g.nodeMark != "" && strings.HasSuffix(holder, g.nodeMark+string(scopeOfHolder(holder))+ident.GuardMark)
}

// isEmbeddeds reports whether the attempt has no scope, and went to the upstream that this guard's node embeds.
func (g *Guard) isEmbeddeds(attempt Attempt) bool {
	return strings.HasPrefix(g.nodeMark, embeddedMark) && attempt.VoidScope == "" && g.isPeers(attempt.holder)
}

// isFor reports whether the resolver may be given the attempt.
func (g *Guard) isFor(resolver Resolver, attempt Attempt) bool {
	if isSelective(resolver) {
		return claims(resolver, attempt) || g.isEmbeddeds(attempt)
	}
	return attempt.Traits.Adapter == traits.Own
}

// canVoid reports whether the attempt is known to pass the place where the resolver has looked for it.
func (g *Guard) canVoid(resolver Resolver, attempt Attempt) bool {
	if isSelective(resolver) {
		return g.isFor(resolver, attempt)
	}
	return g.isPeers(attempt.holder)
}

// needsPlace reports whether the resolver may void the attempt only because this node has its holder's place.
func (g *Guard) needsPlace(resolver Resolver, attempt Attempt) bool {
	return g.isPeers(attempt.holder) && g.isFor(resolver, attempt) && !claims(resolver, attempt)
}
