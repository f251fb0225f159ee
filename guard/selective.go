package guard

import "github.com/rootfence/rootfence/guard/internal/adapters"

// Selective is a Resolver that says which attempts are its own. Any other Resolver is given all of the service's,
// except those of pgguard, the proxy and the gateway. A resolver that voids another's attempt does not stop it,
// so two resolvers of one service must both be Selective, and their effects need different void scopes.
type Selective interface {
	// Resolves reports whether attempts with this Effect.VoidScope pass the place where the resolver voids them.
	Resolves(voidScope string) bool
}

// isFor reports whether the resolver may be given a permit with the scope.
func isFor(resolver Resolver, voidScope string) bool {
	if selective, ok := resolver.(Selective); ok {
		return selective.Resolves(voidScope)
	}
	return adapters.Of(voidScope) == adapters.None
}
