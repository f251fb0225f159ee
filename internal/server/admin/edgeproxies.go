package admin

import (
	"context"

	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// edgesBehind returns the edges that may still serve by settings from before the state, after a short wait for them.
func (s *Server) edgesBehind(ctx context.Context, state *pb.ControlState) (names []string) {
	for _, e := range state.Edges {
		names = append(names, e.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	question := &pb.FindEdgesBehind{Version: state.Version}
	for tries := 0; len(names) > 0 && backoff.Wait(ctx, tries); tries++ {
		if behind, err := control.Ask(ctx, s.config.Host, topology.Control, question, urgent(callTimeout)); err == nil {
			names = behind.Names
		}
	}
	return names
}

// try returns why this node, or an edge that serves its proxy, could not use some settings.
func (s *Server) try(trial *pb.ServiceSettings) string {
	refusal := s.refusalOf(trial.Service, trial.Settings)
	if refusal == "" && trial.Settings.GetCredentialFile() != "" && s.config.TryAtEdges != nil {
		if err := s.config.TryAtEdges(trial.Service, trial.Settings); err != nil {
			return err.Error()
		}
	}
	return refusal
}
