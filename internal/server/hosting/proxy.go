package hosting

import (
	"cmp"
	"errors"

	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/server/config"
)

// Proxy implements a service as a reverse proxy. One without a port of its own is served by the edges alone.
func Proxy(s Service) (Implementation, error) {
	if !s.External {
		return Implementation{}, errors.New(`a proxy is external; set "external" in the cluster's description`)
	}
	settings := cmp.Or(s.Proxy, &config.Proxy{})
	proxy, err := httpguard.New(httpguard.Config{
		Service: s.Name, Settings: s.Settings, Current: s.Current, Edited: s.Edited, Held: s.Held, Peers: s.Peers,
		Store: s.Store, Upstream: s.Upstream, CredentialFile: s.CredentialFile, Resolver: s.Resolver,
		AllowHeaders: settings.AllowHeaders, VaryingHeaders: settings.VaryingHeaders,
		AllowParameters: settings.AllowParameters, PublicURL: settings.PublicURL, Witnesses: s.Witnesses,
	})
	if err != nil {
		return Implementation{}, err
	}
	return Implementation{
		HTTP: proxy.Handler, Resolver: proxy.Resolver, CheckSettings: proxy.Check, Hear: proxy.Hear,
		Ready: proxy.Ready, Problems: proxy.Problems, isProxy: true,
	}, nil
}
