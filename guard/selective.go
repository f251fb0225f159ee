package guard

import (
	"errors"
	"log/slog"
	"strings"

	"github.com/rootfence/rootfence/guard/internal/adapters"
	"github.com/rootfence/rootfence/ident"
)

// Selective is a Resolver that says which attempts are its own. Any other Resolver is given all of the service's,
// except those of pgguard, the proxy and the gateway. Voiding another upstream's attempt does not stop it,
// so from such a Resolver the outcomes ident.Failed and ident.Unknown decide nothing.
type Selective interface {
	// Resolves reports whether all attempts with this Effect.VoidScope pass the place where the resolver voids them.
	Resolves(voidScope string) bool
}

const unselectiveWarning = "this resolver is not guard.Selective, so it can find attempts but not void them; " +
	"give its effects a VoidScope, and the resolver a Resolves method that takes that scope"

var errMayBeAnothers = errors.New("the resolver has not found the attempt, which may be another upstream's; " +
	"make it guard.Selective, or run rootfence permit settle")

// One of these comes just before the KeyScope in the holder of each attempt that a node admits.
// No other guard writes them.
const (
	handlerMark  = "~h"
	embeddedMark = "~e"
)

// NewInNode is NewUnderLock for a service's handler in a node of the cluster. The service's nodes all run
// that handler, so this guard's resolver need not be Selective to void its attempts.
func NewInNode(sink Sink, log *slog.Logger, lock *Lock) *Guard {
	g := NewUnderLock(sink, log, lock)
	g.nodeMark = handlerMark
	return g
}

// NewEmbedded is NewInNode for the one upstream that a service's nodes embed, which must be the guard's resolver too.
// So that needs no claim for its attempts that have no scope. Alone says that the nodes have no handler beside it.
func NewEmbedded(sink Sink, log *slog.Logger, lock *Lock, alone bool) *Guard {
	g := NewUnderLock(sink, log, lock)
	g.nodeMark, g.alone = embeddedMark, alone
	return g
}

// isPeers reports whether this guard is a node's, and the holder is known to be of the same guard in some node.
func (g *Guard) isPeers(holder string) bool {
	return g.nodeMark != "" && hasMark(holder, g.nodeMark) || g.isOnlyKnownHere(holder)
}

func hasMark(holder, mark string) bool {
	return strings.HasSuffix(holder, mark+string(scopeOfHolder(holder))+ident.GuardMark)
}

// isOnlyKnownHere reports whether the holder is of this node's embedded upstream under release 0.4.0.
// That wrote no mark, so only the node that now has their lock knows its attempts.
func (g *Guard) isOnlyKnownHere(holder string) bool {
	return g.alone && g.lock != nil && g.lock.isEarlier(holder) &&
		!hasMark(holder, handlerMark) && !hasMark(holder, embeddedMark)
}

// isEmbeddeds reports whether the attempt has no scope, and went to the upstream that this guard's node embeds.
func (g *Guard) isEmbeddeds(voidScope, holder string) bool {
	return g.nodeMark == embeddedMark && voidScope == "" && g.isPeers(holder)
}

// isFor reports whether the resolver may be given a permit with the scope and the holder.
func (g *Guard) isFor(resolver Resolver, voidScope, holder string) bool {
	if selective, ok := resolver.(Selective); ok {
		return selective.Resolves(voidScope) || g.isEmbeddeds(voidScope, holder)
	}
	return adapters.Of(voidScope) == adapters.None
}

// canVoid reports whether the attempt is known to pass the place where the resolver has looked for it.
func (g *Guard) canVoid(resolver Resolver, attempt Attempt) bool {
	if _, ok := resolver.(Selective); ok {
		return g.isFor(resolver, attempt.VoidScope, attempt.holder)
	}
	return g.isPeers(attempt.holder)
}
