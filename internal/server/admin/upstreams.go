package admin

import (
	"context"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// What an operator says of a proxy is about one upstream. Only the proxy's nodes know the one in their configuration.

// proxyOf returns nil unless this node has a proxy for the service.
func (s *Server) proxyOf(service string) *pb.ConfiguredProxy {
	if s.config.Proxy == nil {
		return nil
	}
	return s.config.Proxy(service)
}

// reportProxies tells the control group what it lacks of this node's proxies. A failure is tried again later.
func (s *Server) reportProxies(ctx context.Context) {
	report := func(request replica.Request[*pb.Empty]) {
		if _, err := control.Ask(ctx, s.config.Host, topology.Control, request, urgent(callTimeout)); err != nil {
			s.config.Log.Debug("the control group has not noted a proxy's configuration yet", "error", err)
		}
	}
	for _, service := range s.hosted.Load().services {
		proxy, state := s.proxyOf(service), s.config.Cache.State()
		if proxy.GetFirst().GetDigest() != "" && control.FindFirstUpstream(state, service) == "" {
			report(proxy.First)
		}
		if proxy != nil && control.LacksHeaders(state, proxy.Headers) {
			report(proxy.Headers)
		}
	}
}

// askProxies has every node try some settings, and describe its proxy. One of the service's own must answer.
func (s *Server) askProxies(
	ctx context.Context, service string, trial *apiv1.ProxySettings,
) (map[topology.NodeID]*pb.Probe, error) {
	m := s.config.Cache.Map()
	for giveUp := time.Now().Add(callTimeout); time.Now().Before(giveUp) && ctx.Err() == nil; {
		answers := s.askAll(ctx, &pb.Probe{Trial: &pb.ServiceSettings{Service: service, Settings: trial}})
		for id := range answers {
			// The control group refuses a service that there is not.
			if m.HasHosted(id, service) || m.Partitions(service) == nil {
				return answers, nil
			}
		}
	}
	return nil, reason.Unavailable.Errorf("nothing was changed, since no node of %s answers, "+
		"and only they know its upstream; start one, and try again", service)
}

// checkNotEdited is for a statement about a service that has no upstream set. It would be taken for one about the first
// upstream, and decide that one's open permits, while the operator means the one that the nodes now have.
func (s *Server) checkNotEdited(service string, answers map[topology.NodeID]*pb.Probe) error {
	for id, answer := range answers {
		if answer.GetProxy().GetEdited() {
			return reason.Invalid.Errorf("nothing was changed, since the upstream of %s was edited in the node.json "+
				"of %s; first say which one is meant, with `rootfence service set %[1]s --upstream URL`",
				service, s.config.Cache.Map().NodeName(id))
		}
	}
	return nil
}

// checkCredentialStays refuses to send one host's credential to another, unless the operator names it again.
func checkCredentialStays(
	state *pb.ControlState, request *apiv1.SetServiceRequest, answers map[topology.NodeID]*pb.Probe,
) error {
	before, first := control.FindSettings(state, request.Service), control.FindFirstUpstream(state, request.Service)
	to := request.Settings.GetUpstream()
	if request.Replace {
		before = nil
	}
	hasHad := func(upstream string) bool {
		isIt := func(former *apiv1.ProxySettings) bool { return former.Upstream == upstream }
		return slices.ContainsFunc(before.GetFormer(), isIt)
	}
	if to == "" || request.Settings.GetCredentialFile() != "" || hasHad(to) {
		return nil
	}
	for _, answer := range answers {
		from := answer.GetProxy().GetHost()
		if from == "" || before.GetCredentialFile() == "" && !answer.Proxy.HasCredentialFile {
			continue
		}
		if hasHad("") && !answer.Proxy.Edited && declared.Digest(to) == first {
			continue // It gets back the credential that it had.
		}
		if before.GetUpstream() != "" {
			from = hostOf(before.Upstream)
		}
		if !strings.EqualFold(from, hostOf(to)) {
			return reason.Invalid.Errorf("nothing was set, since %s would get the credential of %s; "+
				"add --credential-file, which may name the same file", hostOf(to), from)
		}
	}
	return nil
}

func hostOf(address string) string {
	if u, err := url.Parse(address); err == nil {
		return u.Hostname()
	}
	return ""
}
