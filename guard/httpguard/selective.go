package httpguard

import "github.com/rootfence/rootfence/guard/internal/adapters"

// Resolves implements guard.Selective. Releases before 0.4.0 gave most of the proxy's permits no scope.
func (*liveRules) Resolves(voidScope string) bool {
	return voidScope == "" || adapters.Of(voidScope) == adapters.Proxy
}
