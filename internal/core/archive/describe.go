package archive

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/secreturl"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// describeCluster returns a restore point's share of the control state, without the secrets of its URLs.
func describeCluster(state *pb.ControlState) *pb.RestorePoint {
	p := &pb.RestorePoint{Map: proto.CloneOf(state.Map), ControlVersion: state.Version}
	p.UpstreamSecrets, p.Suspensions = state.UpstreamSecrets, state.Suspensions.GetStanding()
	if namesRevokedKeys(p) {
		p.RevokedKeys = revokedKeys(state)
	}
	for _, s := range p.Map.Services {
		if d := s.Declarations; d != nil {
			d.Upstream, d.Former = "", nil
		}
	}
	for _, s := range state.Settings {
		p.Changes = append(p.Changes, withoutSecrets(&pb.ServiceSetup{Service: s.Service, Settings: s.Settings}))
	}
	for _, first := range state.FirstUpstreams {
		p.Changes = append(p.Changes, &pb.ServiceSetup{Service: first.Service, UpstreamDigest: first.Digest})
	}
	for _, w := range state.Webhooks {
		p.Webhooks = append(p.Webhooks, &apiv1.Webhook{Name: w.Name, Id: w.Id, Url: secreturl.Hide(w.Url)})
	}
	for _, provider := range state.Providers {
		provider = proto.CloneOf(provider)
		provider.KeysUrl, provider.PollUrl = secreturl.Hide(provider.KeysUrl), secreturl.Hide(provider.PollUrl)
		p.Providers = append(p.Providers, provider)
	}
	for _, trust := range state.Trusts {
		trust = proto.CloneOf(trust)
		trust.KeysUrl = secreturl.Hide(trust.KeysUrl)
		if trust.CaPem != "" {
			trust.CaPem = secreturl.Hidden // They could add a megabyte to every point.
		}
		p.Trusts = append(p.Trusts, trust)
	}
	return p
}

func withoutSecrets(setup *pb.ServiceSetup) *pb.ServiceSetup {
	setup = proto.CloneOf(setup)
	s := setup.GetSettings()
	if s == nil {
		return setup
	}
	s.Former = nil
	for _, address := range []*string{&s.Upstream, &s.Resolver, &s.PublicUrl} {
		*address = secreturl.Hide(*address)
	}
	// A job's URL may also be a header's name, or a path with fields in it.
	if strings.Contains(s.Jobs.GetUrl(), "://") {
		s.Jobs.Url = secreturl.Hide(s.Jobs.Url)
	} else if s.Jobs != nil {
		s.Jobs.Url = secreturl.HideQuery(s.Jobs.Url)
	}
	return setup
}
