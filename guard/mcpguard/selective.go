package mcpguard

import "github.com/rootfence/rootfence/guard/internal/adapters"

// Resolves implements guard.Selective. Only pgguard's attempts cannot be taken for the gateway's, whose scopes may be
// empty or name a place as the proxy's do. Resolve leaves open whatever is neither a task, a check nor a hold.
func (*taskResolver) Resolves(voidScope string) bool {
	return adapters.Of(voidScope) != adapters.Postgres
}
