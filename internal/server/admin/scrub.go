package admin

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// ScrubRecord is the control group's record of the archive's scrub. It implements generations.ScrubRecord.
type ScrubRecord struct{ config *Config }

// ScrubRecord returns the node's way to that record.
func (s *Server) ScrubRecord() ScrubRecord { return ScrubRecord{&s.config} }

// Leads reports that this node leads the control group.
func (r ScrubRecord) Leads() bool {
	return r.config.Host.LeaderOf(topology.Control) == r.config.Self
}

// Load reads the record.
func (r ScrubRecord) Load(ctx context.Context) (*pb.Scrub, error) {
	scrub, err := control.Ask(ctx, r.config.Host, topology.Control, &pb.GetScrub{}, urgent(statusTimeout))
	return proto.CloneOf(scrub), err // On the leader's own node, the reply is the group's state itself.
}

// Save replaces it.
func (r ScrubRecord) Save(ctx context.Context, next *pb.Scrub) error {
	_, err := control.Ask(ctx, r.config.Host, topology.Control, next, urgent(callTimeout))
	return err
}

// Health returns nil if the control group does not answer.
func (r ScrubRecord) Health(ctx context.Context) *apiv1.ScrubHealth {
	scrub, err := r.Load(ctx)
	if err != nil {
		return nil
	}
	health := &apiv1.ScrubHealth{Passes: scrub.Passes, EndedMs: scrub.EndedMs}
	for _, f := range scrub.Findings {
		health.Findings = append(health.Findings, f.Problem)
	}
	return health
}

func (r ScrubRecord) problems(health *apiv1.ScrubHealth) []string {
	switch {
	case health == nil:
		return []string{"the control group has not said whether the archive is damaged"}
	case len(health.GetFindings()) == 0:
		return nil
	}
	return []string{fmt.Sprintf("the archive is damaged (%s); put good copies back from a backup, "+
		"and see `rootfence archive check`", phrase.SomeOf(health.Findings, strings.Clone))}
}

// CanSpareReplicas reports that the groups of this node would go on while it rebuilds a replica, and could fill that.
func (s *Server) CanSpareReplicas(ctx context.Context) bool {
	m := s.config.Cache.Map()
	return len(s.inspect(ctx, m).restartObstacles(m.NodeName(s.config.Self))) == 0
}
