package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// GetNodeStatus implements apiv1.ClusterServer.
func (s *Server) GetNodeStatus(ctx context.Context, _ *apiv1.GetNodeStatusRequest) (*apiv1.NodeStatus, error) {
	if err := s.mayLook(ctx); err != nil {
		return nil, err
	}
	return s.status(), nil
}

func (s *Server) status() *apiv1.NodeStatus {
	m := s.config.Cache.Map()
	status := &apiv1.NodeStatus{
		Id: uint64(s.config.Self), Name: name(m, s.config.Self), MapVersion: m.Proto.Version, KeysCurrent: s.config.Cache.Current(),
		Authority: s.config.Authority, Services: s.config.Services, SecretsRevision: s.config.SecretsRevision,
	}
	for _, r := range s.config.Host.Status() {
		status.LowOnDisk = status.LowOnDisk || r.LowOnDisk
		status.Replicas = append(status.Replicas, &apiv1.ReplicaStatus{
			Group: uint32(r.Group), Node: status.Name, Role: r.Role,
			Term: r.Term, Applied: r.Applied, Commit: r.Commit, Ready: r.Ready,
			WaitingFor: names(m, r.WaitingFor), Voters: names(m, r.Voters), Learners: names(m, r.Learners),
		})
	}
	return status
}

// name also has a word for a node that is newer than the map.
func name(m *topology.Map, id topology.NodeID) string {
	if n := m.Node(id); n != nil {
		return n.Name
	}
	return fmt.Sprintf("#%d", id)
}

// names returns the nodes' names, sorted.
func names(m *topology.Map, ids []topology.NodeID) []string {
	var sorted []string
	for _, id := range ids {
		sorted = append(sorted, name(m, id))
	}
	slices.Sort(sorted)
	return sorted
}
