package hosting

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// offers returns the configurations of the wanted proxies, in the order of their names.
func (s *Set) offers(isWanted func(service string) bool) (offers []*pb.ServiceSettings) {
	all := s.All()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if !all[name].isProxy || !isWanted(name) {
			continue
		}
		listed := all[name].upstream.service
		lists := cmp.Or(listed.Proxy, &config.Proxy{})
		offers = append(offers, &pb.ServiceSettings{Service: name, Settings: &apiv1.ProxySettings{
			Upstream: listed.Upstream, CredentialFile: listed.CredentialFile, Resolver: listed.Resolver,
			AllowHeaders: lists.AllowHeaders, VaryingHeaders: lists.VaryingHeaders,
			AllowParameters: lists.AllowParameters, PublicUrl: lists.PublicURL,
		}})
	}
	return offers
}

// Offered returns the service that a node has offered to an edge.
func Offered(offer *pb.ServiceSettings) config.Service {
	s := cmp.Or(offer.Settings, &apiv1.ProxySettings{})
	return config.Service{
		Name: offer.Service, External: true,
		Upstream: s.Upstream, CredentialFile: s.CredentialFile, Resolver: s.Resolver,
		Proxy: &config.Proxy{
			AllowHeaders: s.AllowHeaders, VaryingHeaders: s.VaryingHeaders,
			AllowParameters: s.AllowParameters, PublicURL: s.PublicUrl,
		},
	}
}
