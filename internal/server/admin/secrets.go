package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// Secrets describes the keys that a node started with.
type Secrets struct {
	Revision uint64
	// TokenKey is the id of the key that new tokens use, and Issuer the digest of its certificate's CA.
	TokenKey     uint32
	Issuer       string
	Fingerprints *apiv1.KeyFingerprints
}

// RegisterKeys implements apiv1.ClusterServer.
func (s *Server) RegisterKeys(ctx context.Context, request *apiv1.RegisterKeysRequest) (*apiv1.MapChange, error) {
	return s.changeMap(ctx, &pb.ChangeControl{Change: &pb.ChangeControl_RegisterKeys{RegisterKeys: request}}, nil)
}

// RetireSecrets implements apiv1.ClusterServer.
func (s *Server) RetireSecrets(ctx context.Context, request *apiv1.RetireSecretsRequest) (*apiv1.MapChange, error) {
	change := &pb.ChangeControl{Change: &pb.ChangeControl_RetireSecrets{RetireSecrets: request}}
	return s.changeMap(ctx, change, func(c *cluster) error {
		return c.checkRetire(s.config.Cache.Map(), request.Retire)
	})
}

// checkRetire refuses to retire what a node may still be using, since that cannot be undone.
func (c *cluster) checkRetire(m *topology.Map, retire *apiv1.RetiredSecrets) error {
	var obstacles []string
	for _, n := range m.Proto.Nodes {
		switch status := c.nodes[n.Name]; {
		case n.Removed:
		case status == nil:
			obstacles = append(obstacles, fmt.Sprintf("node %s does not answer", n.Name))
		case status.TokenKey < retire.GetOldestTokenKey() || slices.Contains(retire.GetAuthorities(), status.Issuer):
			return reason.Invalid.Errorf("node %s still uses what would be retired; "+
				"give it its keys.json and restart it", n.Name)
		}
	}
	return notYet(obstacles)
}

// secretsProblems names the nodes that have not been restarted since a step of a rotation.
func secretsProblems(m *topology.Map, nodes []*apiv1.NodeHealth) (problems []string) {
	newest := m.Proto.Retired.GetRevision()
	for _, n := range nodes {
		newest = max(newest, n.Status.GetSecretsRevision())
	}
	for _, n := range nodes {
		if n.Status != nil && n.Status.SecretsRevision < newest {
			problems = append(problems, fmt.Sprintf("node %s runs with revision %d of the secrets, "+
				"and the newest is %d; "+
				"give it its keys.json and restart it", n.Node.Name, n.Status.SecretsRevision, newest))
		}
	}
	return problems
}

// foreignKeysProblems names the nodes that started with keys from a copy of the secrets that is not the cluster's.
// Only a node that had not heard of the registered ones, such as one with an empty disk, does start with those.
func foreignKeysProblems(health *apiv1.Health) (problems []string) {
	for _, n := range health.Nodes {
		if purpose := control.Disagreement(n.Status.GetFingerprints(), health.Fingerprints); purpose != "" {
			problems = append(problems, fmt.Sprintf("node %s runs with other keys for %s than the cluster's; "+
				"give it the keys.json from the directory in which they were last changed, and restart it",
				n.Node.Name, purpose))
		}
	}
	return problems
}
