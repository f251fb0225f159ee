package config

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// CheckCurrent refuses a plan that lacks keys with which nodes run, as an old copy of its directory does.
func (p *Plan) CheckCurrent(dir string, health *apiv1.Health) error {
	for _, n := range health.Nodes {
		if n.Status.GetSecretsRevision() > p.Secrets.Revision {
			return fmt.Errorf("%s runs with newer secrets than %s has; "+
				"use the directory in which the last rotation was made", n.Node.Name, dir)
		}
	}
	for _, g := range health.Groups {
		// A service that does not run may be from an interrupted command, which made no key and must be repeatable.
		if _, known := p.Secrets.Signing[g.Service]; !known && g.Kind == topology.KindSink && g.Leader != "" {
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

// trustToSave leaves out the retired keys that the operator has removed from dir's trust file, since they leaked.
func (p *Plan) trustToSave(dir string) *certificate.Trust {
	trust := p.Trust()
	saved, err := certificate.ReadTrust(filepath.Join(dir, trustFile))
	if err != nil || saved.Cluster != trust.Cluster {
		return trust
	}
	trust.Keys = slices.DeleteFunc(trust.Keys, func(key certificate.TrustedKey) bool {
		same := func(other certificate.TrustedKey) bool { return other.PublicKey.Equal(key.PublicKey) }
		return slices.ContainsFunc(p.Secrets.RetiredSigning, same) && !slices.ContainsFunc(saved.Keys, same)
	})
	return trust
}
