package local

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// findSource reads the archive that a new cluster is restored from, if there is one. The spec gets the
// services that it does not describe itself.
func (s *Spec) findSource(ctx context.Context) (*generations.Source, error) {
	if s.RestoreFrom == "" {
		return nil, nil
	}
	source, err := generations.FindSource(ctx, s.RestoreFrom)
	if err != nil {
		return nil, err
	}
	for _, old := range source.Map.Proto.Services {
		if s.service(old.Name).Name != "" {
			continue
		}
		service := StandIn(old.Name)
		named := func(d config.ServiceDescription) bool { return d.Name == old.Name }
		if at := slices.IndexFunc(source.Services, named); at >= 0 {
			service = serviceOf(source.Services[at])
		}
		if service.Handler == HandlerHTTP && service.Upstream == "" {
			return nil, fmt.Errorf("the archive does not keep the address of %[1]s, which had secrets; "+
				"give --protect %[1]s=URL again", old.Name)
		}
		s.Services = append(s.Services, service)
	}
	authority := source.Map.Shards[0].Members[0]
	s.Colocate = s.Colocate || slices.ContainsFunc(source.Map.Groups, func(g *topology.Group) bool {
		return g.Kind == topology.KindSink && slices.Contains(g.Members, authority)
	})
	return source, nil
}

func serviceOf(d config.ServiceDescription) Service {
	if d.Handler == standin.HandlerUpstream {
		d.Upstream = "" // It is started with the cluster, on a new port.
	}
	return Service{
		Name: d.Name, External: d.External, Handler: d.Handler, Upstream: d.Upstream, Listener: d.Listener,
		CredentialFile: d.CredentialFile, Resolver: d.Resolver, Proxy: d.Proxy, Isolated: !d.Shared(),
	}
}

// archiveSetting returns what the spec asks for, given what the cluster has, or nil for no archive.
func (s *Spec) archiveSetting(have *config.Archive) (*config.Archive, error) {
	location, after := s.Archive, s.ArchiveAfter
	if location == "" {
		location = s.RestoreFrom
	}
	if have != nil && location == "" {
		location = have.Location
	}
	if have != nil && after == 0 && have.AfterMs != 0 {
		after = have.After()
	}
	switch {
	case location != "":
		return config.NewArchive(location, after)
	case after != 0:
		return nil, errors.New("there is a time after which to archive, and no archive; add --archive")
	}
	return nil, nil
}

// updateArchive gives a cluster that is brought back the archive that the spec asks for.
func (c *Cluster) updateArchive(ctx context.Context, plan *config.Plan) error {
	have := plan.Description.Archive
	if c.spec.RestoreFrom != "" && plan.Map.Generation == 1 {
		return fmt.Errorf("%s has a cluster already; restore into a new directory", c.spec.Dir)
	}
	want, err := c.spec.archiveSetting(have)
	if err != nil || want == nil || have != nil && *want == *have {
		return err
	}
	return generations.SetArchive(ctx, plan, c.spec.Dir, want)
}
