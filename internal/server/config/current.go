package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// CheckCurrent refuses a plan that lacks any of the cluster's keys, as an old copy of its directory does.
// It is for a command that changes every node's files, or makes a trust file for verifiers.
func (p *Plan) CheckCurrent(dir string, health *apiv1.Health) error {
	if err := cmp.Or(p.CheckRevision(dir, health), p.checkServices(dir, health)); err != nil {
		return err
	}
	own := p.Secrets.Fingerprints()
	for _, purpose := range slices.Sorted(maps.Keys(health.Fingerprints.GetLists())) {
		if own.Lists[purpose] == nil {
			return fmt.Errorf("the cluster has a key for %s that %s lacks; %s", purpose, dir, otherCopyAdvice)
		}
	}
	return nil
}

const otherCopyAdvice = "use the directory in which its keys were last changed or, if that is lost, " +
	"see `rootfence rotate reclaim --help`"

// CheckRevision refuses a plan that would give a node older or other keys than the cluster's. The plan may lack
// a service, but none of its own nodes', whose files would then lack it too.
func (p *Plan) CheckRevision(dir string, health *apiv1.Health) error {
	if err := cmp.Or(p.checkNodes(dir, health), p.checkOwnNodes(dir, health)); err != nil {
		return err
	}
	if revision := health.Fingerprints.GetRevision(); revision > p.Secrets.Revision {
		return fmt.Errorf("the cluster has revision %d of the secrets, and %s has revision %d; %s",
			revision, dir, p.Secrets.Revision, otherCopyAdvice)
	}
	if purpose := control.Disagreement(p.Secrets.Fingerprints(), health.Fingerprints); purpose != "" {
		return fmt.Errorf("the cluster has other keys for %s than %s has; %s", purpose, dir, otherCopyAdvice)
	}
	return nil
}

// CheckArchive refuses a plan from before the nodes were given their archive, unless it is about to get that place.
// A node with its files would put the only copy of its history where no other node and no check looks.
func (p *Plan) CheckArchive(dir string, health *apiv1.Health, next ...string) error {
	known := slices.Clone(next)
	if a := p.Description.Archive; a != nil {
		known = append(known, a.Location, a.MovedFrom)
	}
	for _, n := range health.Nodes {
		place := n.Status.GetArchive()
		isKnown := func(location string) bool { return location != "" && objectstore.Same(location, place) }
		if place != "" && !slices.ContainsFunc(known, isKnown) {
			return fmt.Errorf("%s has its archive at %s, of which %s does not know; use the directory in which "+
				"`rootfence archive set` was last run, or run it here with that place", n.Node.Name, place, dir)
		}
	}
	return nil
}

// CheckReclaim refuses to make a plan's keys the cluster's again, unless no node runs with any that it lacks.
func (p *Plan) CheckReclaim(dir string, health *apiv1.Health) error {
	for _, n := range health.Nodes {
		if n.Status == nil {
			return fmt.Errorf("%s does not answer, so it may run with keys that %s lacks; start it, or replace it",
				n.Node.Name, dir)
		}
		// A sink has the key of a service from the moment that it loads it, which is before the map has the service.
		if at := slices.IndexFunc(n.Status.Services, p.lacksService); at >= 0 {
			return fmt.Errorf("%s has loaded the service %q with a key that %s lacks; finish `service add` in the "+
				"directory that has the key, or give the node its files from this one and restart it",
				n.Node.Name, n.Status.Services[at], dir)
		}
	}
	return cmp.Or(p.checkNodes(dir, health), p.checkServices(dir, health))
}

func (p *Plan) lacksService(name string) bool {
	_, known := p.Secrets.Signing[name]
	return !known
}

func (p *Plan) checkOwnNodes(dir string, health *apiv1.Health) error {
	for _, g := range health.Groups {
		for _, member := range g.Members {
			if g.Kind == topology.KindSink && p.lacksService(g.Service) && p.Node(member) != nil {
				return fmt.Errorf("%s runs the service %q, which %s lacks; use the directory in which it was added",
					member, g.Service, dir)
			}
		}
	}
	return nil
}

// checkNodes and checkServices go by what runs. That is all there is to go by until keys are first registered.
func (p *Plan) checkNodes(dir string, health *apiv1.Health) error {
	own := p.Secrets.Fingerprints()
	for _, n := range health.Nodes {
		if n.Status.GetSecretsRevision() > p.Secrets.Revision {
			return fmt.Errorf("%s runs with newer secrets than %s has; "+
				"use the directory in which the last rotation was made", n.Node.Name, dir)
		}
		// A node that disagrees with the registered keys is itself wrong, and gets its keys from this plan.
		theirs := n.Status.GetFingerprints()
		if purpose := control.Disagreement(own, theirs); purpose != "" &&
			control.Disagreement(health.Fingerprints, theirs) == "" {
			return fmt.Errorf("%s runs with other keys for %s than %s has; "+
				"use the directory that its keys came from", n.Node.Name, purpose, dir)
		}
	}
	return nil
}

func (p *Plan) checkServices(dir string, health *apiv1.Health) error {
	for _, g := range health.Groups {
		// A service that does not run may be from an interrupted command, which made no key and must be repeatable.
		runs := g.Leader != "" || len(g.Replicas) > 0
		if p.lacksService(g.Service) && g.Kind == topology.KindSink && runs {
			return fmt.Errorf("the service %q runs with a key that %s lacks; "+
				"use the directory in which it was added", g.Service, dir)
		}
	}
	return nil
}

// ForgetRemoved has dir forget the nodes that were removed from elsewhere, so that they get no new keys.
func (p *Plan) ForgetRemoved(dir string, m *apiv1.ClusterMap) error {
	removed := func(n *Placement) bool {
		entry, _ := control.FindNode(m, n.Name)
		return entry == nil || entry.Removed
	}
	if m.Version <= p.Map.Version || !slices.ContainsFunc(p.Nodes, removed) {
		return nil
	}
	// A client's map has no peer addresses, and an offline move needs them.
	m = proto.CloneOf(m)
	for _, entry := range m.Nodes {
		known, _ := control.FindNode(p.Map, entry.Name)
		entry.PeerAddress = known.GetPeerAddress()
	}
	return p.Follow(dir, m)
}
