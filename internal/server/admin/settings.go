package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// SetService implements apiv1.ClusterServer.
func (s *Server) SetService(ctx context.Context, request *apiv1.SetServiceRequest) (*apiv1.SetServiceResponse, error) {
	if err := s.require(ctx, access.Operator); err != nil {
		return nil, err
	}
	if err := httpguard.CheckSettings(request.Settings); err != nil {
		return nil, reason.Invalid.Errorf("%v", err)
	}
	if err := s.trySettings(ctx, request); err != nil {
		return nil, err
	}
	change := &pb.ChangeControl{Change: &pb.ChangeControl_SetService{SetService: request}}
	state, unconfirmed, err := s.commit(ctx, change)
	if onlyLooks := proto.Size(request.Settings) == 0 && !request.Replace; err == nil && !onlyLooks {
		err = s.outlastLeases(ctx, unconfirmed)
	}
	if err != nil {
		return nil, err
	}
	settings := control.FindSettings(state, request.Service)
	return &apiv1.SetServiceResponse{Settings: settings, Unconfirmed: unconfirmed}, nil
}

// Declare implements apiv1.ClusterServer.
func (s *Server) Declare(ctx context.Context, request *apiv1.DeclareRequest) (*apiv1.MapChange, error) {
	if err := s.require(ctx, access.Operator); err != nil {
		return nil, err
	}
	hasUpstream := control.FindSettings(s.config.Cache.State(), request.Service).GetUpstream() != ""
	if declared.Any(request.Declarations) && !hasUpstream {
		answers, err := s.askProxies(ctx, request.Service, nil)
		if err = cmp.Or(err, s.checkNotEdited(request.Service, answers)); err != nil {
			return nil, err
		}
	}
	change, err := s.changeMap(ctx, &pb.ChangeControl{Change: &pb.ChangeControl_Declare{Declare: request}}, nil)
	// A node that has missed an addition relies on nothing that was withdrawn.
	if err == nil && !request.Add {
		err = s.outlastLeases(ctx, change.Unconfirmed)
	}
	if err != nil {
		return nil, err
	}
	return change, nil
}

// trySettings refuses what only the nodes can find wrong, such as a credential file, before any request depends on it.
func (s *Server) trySettings(ctx context.Context, request *apiv1.SetServiceRequest) error {
	given, before := request.Settings, control.FindSettings(s.config.Cache.State(), request.Service)
	decides := given.GetResolver() != "" || given.GetJobs() != nil
	changesFile := given.GetCredentialFile() != "" || request.Replace
	if !decides && !changesFile && given.GetUpstream() == "" {
		return nil
	}
	trial := &apiv1.ProxySettings{}
	if !request.Replace {
		trial.Upstream = before.GetUpstream()
	}
	proto.Merge(trial, given)
	answers, err := s.askProxies(ctx, request.Service, trial)
	if err != nil {
		return err
	}
	if err := s.checkNotEdited(request.Service, answers); err != nil && trial.Upstream == "" {
		return err
	}
	if err := checkCredentialStays(s.config.Cache.State(), request, answers); err != nil || !changesFile {
		return err
	}
	var nodes []topology.NodeID
	for _, id := range slices.Sorted(maps.Keys(answers)) {
		if answers[id].Refusal != "" {
			nodes = append(nodes, id)
		}
	}
	if nodes == nil {
		return nil
	}
	return reason.Invalid.Errorf("nothing was set, since %s cannot use the credential file: %.1000s",
		strings.Join(names(s.config.Cache.Map(), nodes), ", "), answers[nodes[0]].Refusal)
}

func (s *Server) refusalOf(service string, settings *apiv1.ProxySettings) string {
	if s.config.CheckSettings != nil {
		if err := s.config.CheckSettings(service, settings); err != nil {
			return err.Error()
		}
	}
	return ""
}

// settingsProblems names the node's proxies that refuse every request, or still send a credential that was replaced.
func (s *Server) settingsProblems() (problems []string) {
	for _, service := range s.config.Services {
		if why := s.refusalOf(service, control.FindSettings(s.config.Cache.State(), service)); why != "" {
			problems = append(problems, fmt.Sprintf("node %s cannot use the settings of %s: %s",
				s.config.Cache.Map().NodeName(s.config.Self), service, why))
		}
	}
	return problems
}
