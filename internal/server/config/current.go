package config

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// CheckCurrent refuses a plan that lacks keys with which nodes run, as an old copy of its directory does.
// It is for a command that changes every node's files, or makes a trust file for verifiers.
func (p *Plan) CheckCurrent(dir string, health *apiv1.Health) error {
	return cmp.Or(p.CheckRevision(dir, health), p.checkServices(dir, health))
}

// CheckRevision refuses a plan that would give a node keys from before a rotation. The plan may lack a service.
func (p *Plan) CheckRevision(dir string, health *apiv1.Health) error {
	for _, n := range health.Nodes {
		if n.Status.GetSecretsRevision() > p.Secrets.Revision {
			return fmt.Errorf("%s runs with newer secrets than %s has; "+
				"use the directory in which the last rotation was made", n.Node.Name, dir)
		}
	}
	return nil
}

func (p *Plan) checkServices(dir string, health *apiv1.Health) error {
	for _, g := range health.Groups {
		// A service that does not run may be from an interrupted command, which made no key and must be repeatable.
		runs := g.Leader != "" || len(g.Replicas) > 0
		if _, known := p.Secrets.Signing[g.Service]; !known && g.Kind == topology.KindSink && runs {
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
	if m.Version > p.Map.Version && slices.ContainsFunc(p.Nodes, removed) {
		return p.Follow(dir, m)
	}
	return nil
}

// trustToSave leaves out the former keys that the operator has removed from dir's trust file, since they leaked.
func (p *Plan) trustToSave(dir string) *certificate.Trust {
	trust := p.Trust()
	saved, err := certificate.ReadTrust(filepath.Join(dir, trustFile))
	if err != nil || saved.Cluster != trust.Cluster {
		return trust
	}
	trust.Earlier = saved.Earlier // No command changes it after a restore.
	former := p.Secrets.formerSigningKeys()
	trust.Keys = slices.DeleteFunc(trust.Keys, func(key certificate.TrustedKey) bool {
		same := func(other certificate.TrustedKey) bool { return other.PublicKey.Equal(key.PublicKey) }
		return slices.ContainsFunc(former, same) && !slices.ContainsFunc(saved.Keys, same)
	})
	return trust
}

// formerSigningKeys returns the keys that a newer one has replaced, retired or not.
func (s *Secrets) formerSigningKeys() []certificate.TrustedKey {
	former := slices.Clone(s.RetiredSigning)
	for owner, list := range s.Signing {
		for id, seed := range list.Keys {
			if id < list.Active {
				former = append(former, newSigner(owner, id, seed).Trusted(owner))
			}
		}
	}
	return former
}
