package config

import (
	"fmt"
	"slices"
	"strings"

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
	name := fmt.Sprintf("%s%.*x", edgeKeyPrefix(e.Name), edgeKeyTagSize, access.Hash(secret))
	return &apiv1.CreateKeyRequest{Name: name, Roles: []string{string(role)}, Secret: secret}
}

// edgeKeyTagSize is how much of its hash is in a key's name. An edge's name may be used again, and a key's never is.
const edgeKeyTagSize = 4

func edgeKeyPrefix(edge string) string {
	return edge[:min(len(edge), limits.NameSize-1-2*edgeKeyTagSize)] + "."
}

// CheckEdgeKeys refuses a plan that lacks a working key of the edge's, as a copy from before the edge was added again
// does. The keys are the cluster's.
func (p *Plan) CheckEdgeKeys(dir, edge string, keys []*apiv1.Key) error {
	isEdgeRole := func(role string) bool {
		_, isServices := access.Role(role).EdgeFor()
		return isServices || access.Role(role) == access.Edge
	}
	for _, key := range keys {
		tag, named := strings.CutPrefix(key.Name, edgeKeyPrefix(edge))
		isOwner := func(e *EdgePlacement) bool { return p.EdgeKey(e).Name == key.Name }
		if named && len(tag) == 2*edgeKeyTagSize && key.RevokedBy == "" &&
			slices.ContainsFunc(key.Roles, isEdgeRole) && !slices.ContainsFunc(p.Edges, isOwner) {
			return fmt.Errorf("%s has the key %s, which %s lacks, so nothing was removed; use the directory in "+
				"which the edge was last added, or first run `rootfence key revoke %[2]s`", edge, key.Name, dir)
		}
	}
	return nil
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
