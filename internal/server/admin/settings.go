package admin

import (
	"cmp"
	"context"
	"crypto/rand"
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
	tried, err := s.trySettings(ctx, request)
	if err != nil {
		return nil, err
	}
	counted, err := s.checkLists(ctx, request)
	if err != nil {
		return nil, err
	}
	change := &pb.ChangeControl{Change: &pb.ChangeControl_SetService{SetService: request}, Tried: tried}
	if counted != "" {
		change.HoldId = rand.Text()
		defer s.endHold(ctx, request.Service, change.HoldId)
		hold := &pb.ServiceHold{Service: request.Service, Id: change.HoldId}
		if err := s.holdUnused(ctx, hold, counted); err != nil {
			return nil, err
		}
	}
	state, unconfirmed, err := s.commit(ctx, change)
	if onlyLooks := proto.Size(request.Settings) == 0 && !request.Replace; err == nil && !onlyLooks {
		unconfirmed = append(unconfirmed, s.edgesBehind(ctx, state)...)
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
// It returns what they have tried, or nil.
func (s *Server) trySettings(ctx context.Context, request *apiv1.SetServiceRequest) (*apiv1.ProxySettings, error) {
	if !changesRoute(request) && request.Settings.GetJobs() == nil {
		return nil, nil //nolint:nilnil // There is nothing to try.
	}
	trial, err := control.RouteAfter(s.config.Cache.State(), request)
	if err != nil {
		return nil, err
	}
	return trial, s.tryRoute(ctx, request, trial)
}

// changesRoute reports a request that may change which host gets which credential.
func changesRoute(request *apiv1.SetServiceRequest) bool {
	given := request.Settings
	return request.Replace || given.GetUpstream() != "" || given.GetResolver() != "" || given.GetCredentialFile() != ""
}

func (s *Server) tryRoute(ctx context.Context, request *apiv1.SetServiceRequest, trial *apiv1.ProxySettings) error {
	answers, err := s.askProxies(ctx, request.Service, trial)
	if err != nil {
		return err
	}
	if err := s.checkNotEdited(request.Service, answers); err != nil && trial.Upstream == "" {
		return err
	}
	if err := checkCredentialStays(s.config.Cache.State(), request, answers); err != nil || !changesRoute(request) {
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

// checkLists refuses lists of headers that would change what a key stands for, in a way that the operator cannot mean.
// It returns a header that the proxy has left out so far and that would count, or "".
func (s *Server) checkLists(ctx context.Context, request *apiv1.SetServiceRequest) (counted string, _ error) {
	if len(request.Settings.GetAllowHeaders())+len(request.Settings.GetVaryingHeaders()) == 0 {
		return "", nil
	}
	before := &apiv1.ProxySettings{}
	proto.Merge(before, control.FindSettings(s.config.Cache.State(), request.Service))
	if len(before.ConfiguredHeaders) == 0 { // The nodes have not reported theirs yet.
		answers, err := s.askProxies(ctx, request.Service, nil)
		if err != nil {
			return "", err
		}
		for _, answer := range answers {
			if lists := answer.GetProxy().GetHeaders(); lists != nil {
				before.ConfiguredHeaders = []*apiv1.ProxySettings{control.ListsOf(lists)}
			}
		}
	}
	if err := httpguard.CheckLists(before, request); err != nil {
		return "", reason.Invalid.Errorf("nothing was set, since %v", err)
	}
	return httpguard.NewlyCounted(before, request.Settings), nil
}

// holdUnused returns nil if the service has had no request, and sends none without the header while the hold lasts.
// A proxy looks for a hold after each admission, so a request either sees it or is counted.
func (s *Server) holdUnused(ctx context.Context, hold *pb.ServiceHold, header string) error {
	// A service that is in use is not held at all.
	if err := s.checkUnused(ctx, hold.Service, header, &pb.GetGauges{}); err != nil {
		s.endHold(ctx, hold.Service, control.FindHold(s.config.Cache.State(), hold.Service))
		return err
	}
	// The proposal goes on if the caller hangs up, and endHold must know of it.
	change := &pb.ChangeControl{Change: &pb.ChangeControl_Hold{Hold: hold}}
	state, unconfirmed, err := s.commit(context.WithoutCancel(ctx), change)
	if err != nil {
		return err
	}
	if s.outlastLeases(ctx, append(unconfirmed, s.edgesBehind(ctx, state)...)) != nil {
		return reason.Unavailable.Errorf("nothing was set, since a node or an edge did not answer; "+
			"try again, and wait %v", control.KeyLease)
	}
	// A deposed leader would not have counted the latest requests.
	return s.checkUnused(ctx, hold.Service, header, &pb.GetGauges{Confirmed: true})
}

// endHold ends one whose change was not made, even if the caller has gone. If it fails, the hold expires.
func (s *Server) endHold(ctx context.Context, service, id string) {
	if id != "" && control.FindHold(s.config.Cache.State(), service) == id {
		ended := &pb.ChangeControl{Change: &pb.ChangeControl_Hold{Hold: &pb.ServiceHold{Service: service}}}
		_, _, _ = s.commit(context.WithoutCancel(ctx), ended)
	}
}

// checkUnused refuses to have a header change the upstream key of a request that may have been sent.
func (s *Server) checkUnused(ctx context.Context, service, header string, question *pb.GetGauges) error {
	m := s.config.Cache.Map()
	for _, partition := range m.Partitions(service) {
		gauges, err := control.Ask(ctx, s.config.Host, partition.ID, question, urgent(callTimeout))
		if err != nil {
			return reason.Unavailable.Errorf("nothing was set, since %s did not say whether it has had a request "+
				"(%v); try again", partition.Name, err)
		}
		// A restored cluster's partitions do not count the requests from before.
		if gauges.LedgerRows+gauges.OpenPermits > 0 || m.Proto.Generation > 1 {
			return reason.Invalid.Errorf("nothing was set, since the proxy has left out %s so far, and if it counted "+
				"now, the repeat of an earlier request could act twice; give it to --varying-headers if it chooses no "+
				"tenant, or to `rootfence service add --allow-headers` for another service", header)
		}
	}
	return nil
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
func (s *Server) settingsProblems() (problems, unusable []string) {
	for _, service := range s.hosted.Load().services {
		if why := s.refusalOf(service, control.FindSettings(s.config.Cache.State(), service)); why != "" {
			problems = append(problems, fmt.Sprintf("node %s cannot use the settings of %s: %s",
				s.config.Cache.Map().NodeName(s.config.Self), service, why))
			unusable = append(unusable, service)
		}
	}
	return problems, unusable
}
