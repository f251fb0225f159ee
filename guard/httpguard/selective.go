package httpguard

import "github.com/rootfence/rootfence/internal/wire/traits"

// Adapter gives the resolver the proxy's permits, and no others.
func (*liveRules) Adapter() traits.Adapter { return traits.Proxy }
