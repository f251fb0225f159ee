package mcpguard

import "github.com/rootfence/rootfence/guard/internal/adapters"

// callScope marks the permit of a tool's call, so that the service's other resolvers leave it alone.
const callScope = "mcp/call"

// Resolves implements guard.Selective. Releases before 0.5.0 gave a tool's call no scope.
// Resolve leaves such a permit open unless it names a task.
func (*taskResolver) Resolves(voidScope string) bool {
	return voidScope == "" || adapters.Of(voidScope) == adapters.Gateway
}
