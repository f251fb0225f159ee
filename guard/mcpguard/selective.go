package mcpguard

import "github.com/rootfence/rootfence/internal/wire/traits"

// callScope is the void scope of an agent's request. By it, resolvers of release 0.5.0 leave the permit alone.
const callScope = "mcp/call"

// Adapter gives the resolver the gateways' permits, and no others.
func (*taskResolver) Adapter() traits.Adapter { return traits.Gateway }
