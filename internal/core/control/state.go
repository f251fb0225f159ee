// Package control replicates the cluster map and the API keys, and caches them on every node.
//
// Invariants:
//   - Every state has a valid map and a working operator key.
//   - Versions only rise. Groups are only added and keep their slots; the ids and names
//     of nodes and keys are never reused; a removed node or revoked key stays so.
//   - A change that is already in the state succeeds and changes nothing, so a retry is safe.
//   - A node uses its keys only for KeyLease after it asked the group's leader about them.
package control

import (
	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// format is the version of states and log entries.
const format = 1

// InitialState returns the state of a new cluster, whose one key is named "operator".
func InitialState(m *apiv1.ClusterMap, operatorKey string) *pb.ControlState {
	hash := access.Hash(operatorKey)
	key := &apiv1.Key{Name: "operator", Roles: []string{string(access.Operator)}, CreatedBy: "init"}
	return &pb.ControlState{Format: format, Version: 1, Map: m, Keys: []*pb.StoredKey{{Key: key, Hash: hash[:]}}}
}

// JoiningState returns the state that a node added later starts from.
// It knows no key until it has heard from the cluster.
func JoiningState(m *apiv1.ClusterMap) *pb.ControlState {
	return &pb.ControlState{Format: format, Map: m}
}
