package config

import (
	"fmt"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func (p *Plan) drawEdgeKey(edge string) {
	if p.Secrets.EdgeKeys == nil {
		p.Secrets.EdgeKeys = map[string]string{}
	}
	p.Secrets.EdgeKeys[edge] = access.NewKey()
}

// EdgeKey returns the request that gives a running cluster an edge's API key. It is safe to repeat.
func (p *Plan) EdgeKey(e *EdgePlacement) *apiv1.CreateKeyRequest {
	secret, role := p.Secrets.EdgeKeys[e.Name], access.Edge
	if e.Only != "" {
		role = access.EdgeFor(e.Only)
	}
	// An edge's name may be used again, and a key's never is.
	suffix := fmt.Sprintf(".%.4x", access.Hash(secret))
	name := e.Name[:min(len(e.Name), limits.NameSize-len(suffix))] + suffix
	return &apiv1.CreateKeyRequest{Name: name, Roles: []string{string(role)}, Secret: secret}
}

// addEdgeKeysTo is for a new cluster's first state.
func (p *Plan) addEdgeKeysTo(state *pb.ControlState) {
	for _, e := range p.Edges {
		key := p.EdgeKey(e)
		state.Keys = append(state.Keys, &pb.StoredKey{
			Key:  &apiv1.Key{Name: key.Name, Roles: key.Roles, CreatedBy: state.Keys[0].Key.CreatedBy},
			Hash: new(access.Hash(key.Secret))[:],
		})
	}
}
