package local

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// SetRestore sets the fields that say what to restore.
func (s *Spec) SetRestore(r generations.Restore) {
	s.RestoreFrom, s.RestoreAlso, s.RestoreTrust = r.Location, r.Also, r.TrustFile
	s.RestoreFollowKeys, s.RestoreOlder, s.RestoreWithoutClaim = r.FollowKeys, r.Older, r.WithoutClaim
	s.RestoreStopped = r.OldNodes == generations.SilenceVouchedFor
	s.RestoreRehearsal = r.OldNodes == generations.SilenceIgnored
}

// findSource reads the archive that a new cluster is restored from, if there is one. The spec gets the
// services that it does not describe itself.
func (s *Spec) findSource(ctx context.Context) (*generations.Source, error) {
	if s.RestoreFrom == "" {
		return nil, nil
	}
	r := generations.Restore{
		Location: s.RestoreFrom, Also: s.RestoreAlso, TrustFile: s.RestoreTrust, FollowKeys: s.RestoreFollowKeys,
		Older: s.RestoreOlder, WithoutClaim: s.RestoreWithoutClaim, OldNodes: generations.SilenceOnThisMachine,
	}
	if s.RestoreStopped {
		r.OldNodes = generations.SilenceVouchedFor
	} else if s.RestoreRehearsal {
		r.OldNodes = generations.SilenceIgnored
	}
	source, err := generations.FindSource(ctx, r)
	if err != nil {
		return nil, err
	}
	s.RestoreFrom = source.Location
	for _, old := range source.Map.Services {
		if s.service(old.Name).Name == "" {
			service := serviceOf(old, source.Services)
			// Only a service's own nodes are named after it.
			first := source.Layout.Node(source.Layout.Partitions(old.Name)[0].Members[0])
			service.Isolated = strings.HasPrefix(first.GetName(), old.Name+"-")
			s.Services = append(s.Services, service)
		}
	}
	authority := source.Layout.Shards[0].Members[0]
	s.Colocate = s.Colocate || slices.ContainsFunc(source.Layout.Groups, func(g *topology.Group) bool {
		return g.Kind == topology.KindSink && slices.Contains(g.Members, authority)
	})
	return source, nil
}

// noUpstream refuses every connection. A restored proxy has it until an operator names the real one.
const noUpstream = "http://" + loopback + ":0"

// serviceOf takes only the kind of a lost cluster's service. A forged upstream would get the credential.
func serviceOf(old *apiv1.Service, setups []*pb.ServiceSetup) Service {
	// An archive without restore points does not say what runs a service that was added.
	service := StandIn(old.Name)
	if service.External != old.External {
		service = Service{Name: old.Name, External: old.External}
	}
	if !service.External && service.Handler == "" {
		service.Handler = standin.HandlerGeneric
	}
	for _, setup := range setups {
		if setup.Service == old.Name {
			service = Service{Name: old.Name, External: old.External, Handler: setup.Handler, Listener: setup.Listener}
		}
	}
	if service.Handler == HandlerHTTP {
		service.Upstream = noUpstream
	}
	return service
}

// firstPointWait bounds how long a start waits for a restore point. The first copy of a large cluster takes longer.
const firstPointWait = 3 * time.Second

// awaitRestorePoint lets a cluster that is called ready be healthy too, if its archive keeps up.
func (c *Cluster) awaitRestorePoint(ctx context.Context) error {
	operator, err := c.File.Connect(ctx)
	if err != nil && c.spec.Release != "" {
		return nil //nolint:nilerr // A release before 0.6.0 has no frames, and the wait is only a courtesy.
	} else if err != nil {
		return err
	}
	defer operator.Close()
	since := time.Now()
	ctx, cancel := context.WithTimeout(ctx, firstPointWait)
	defer cancel()
	_ = poll(ctx, func() (bool, error) {
		health, err := operator.Cluster(client.Options{}).GetHealth(ctx, &apiv1.GetHealthRequest{})
		if err != nil {
			return true, err
		}
		p := health.GetRestorePoint()
		return p.GetNumber() > 0 && p.AgeMs < uint64((time.Since(since)+firstPointWait).Milliseconds()), nil
	})
	return nil
}

// archiveSetting returns what the spec asks for, given what the cluster has, or nil for no archive.
func (s *Spec) archiveSetting(have *config.Archive) (*config.Archive, error) {
	location, after := s.Archive, s.ArchiveAfter
	if have != nil && location == "" {
		location = have.Location
	}
	if location == "" {
		location = s.RestoreFrom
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
	if err != nil || want == nil || have != nil && want.Location == have.Location && want.AfterMs == have.AfterMs {
		return err
	}
	return generations.SetArchive(ctx, plan, c.spec.Dir, want, false)
}
