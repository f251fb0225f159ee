package node

import (
	"cmp"
	"time"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/port"
	"github.com/rootfence/rootfence/internal/wire/rpcserver"
	"github.com/rootfence/rootfence/token"
)

// docs/deploy.md states the memory that these add up to.
const (
	defaultClientConnections = 16_384
	defaultClientMemoryMiB   = 1024
	// anonymousPart of that again is for the callers that have shown no token or key.
	anonymousPart = 4

	operatorBytes          = 512 << 20
	operatorAnonymousBytes = 16 << 20
	// operatorKeyWait is how long the operators' port keeps a connection that has shown no valid key.
	operatorKeyWait = 5 * time.Second
)

// pools bound the node's connections. The client port and the services' own ports share one.
type pools struct{ clients, operators *connlimit.Pool }

func newPools(c *config.Node, files fileBudget, memory *memory) pools {
	// Under any memory limit, one request fits. A token is in the body, so its caller is anonymous until that is read.
	share := func(size int64, part int) int64 { return max(memory.within(size, part), rpcserver.LargestRequestBytes) }
	const defaultBytes = defaultClientMemoryMiB << 20
	set := int64(c.ClientMemoryMiB) << 20
	return pools{
		clients: connlimit.New(connlimit.Limits{
			Connections:     connlimit.WithinOpenFiles(cmp.Or(c.ClientConnections, defaultClientConnections)),
			KnownBytes:      cmp.Or(set, share(defaultBytes, clientsPart)),
			AnonymousBytes:  cmp.Or(set/anonymousPart, share(defaultBytes/anonymousPart, clientsPart*anonymousPart)),
			StartsPerSecond: connlimit.StartsForProcessors(),
		}),
		operators: connlimit.New(connlimit.Limits{
			Connections: files.operators, KnownBytes: share(operatorBytes, operatorsPart),
			AnonymousBytes: operatorAnonymousBytes, AnonymousLife: operatorKeyWait,
		}),
	}
}

func (p pools) named() port.Pools { return port.Pools{"client": p.clients, "operator": p.operators} }

// clientCallers knows a caller by a key or a token. That only decides whose share a connection counts towards,
// so the last keys known will do, and a revoked root's token is still that root's.
func clientCallers(cache *control.Cache, keyring *token.Keyring, hosts func(audience string) bool) rpcserver.Callers {
	return rpcserver.Callers{
		ByKey: func(key string) connlimit.Caller {
			if name := cache.KeyName(key); name != "" {
				return connlimit.Caller{Name: name, IsKey: true}
			}
			return connlimit.Caller{}
		},
		ByToken: func(text string) connlimit.Caller {
			t, err := token.Parse(text)
			if err != nil {
				return connlimit.Caller{}
			}
			for audience := range t.Audiences() {
				if !hosts(audience) {
					continue
				}
				if keyring.Verify(t, audience) != nil {
					break
				}
				return connlimit.Caller{Name: t.Carrier.Birth.String()}
			}
			return connlimit.Caller{}
		},
	}
}
