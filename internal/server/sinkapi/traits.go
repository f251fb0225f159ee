package sinkapi

import (
	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
)

// No log may hold traits before cluster version 6. Until then they are dropped if the request's text says the same,
// as that of rootfence's own adapters does. Any other request that states them is refused.

// leasedMap is Config.Leased. The replicas' map lags behind it after a start on an empty disk.
type leasedMap func() (*topology.Map, bool)

func (newest leasedMap) checkTraits(what string) error {
	m, leased := newest()
	return m.ClusterVersion().RequireIfLeased(leased, topology.SixthVersion, what)
}

// takeTraits gives an Admit the traits that its request states.
func takeTraits(newest leasedMap, r *apiv1.AdmitRequest, op *sink.Op) error {
	stated, err := traits.Stated(r)
	switch {
	case err != nil || stated.Adapter == 0:
		return err
	case r.Upstream != "" && !declared.IsPlace(r.Upstream):
		return reason.Invalid.Errorf(`the upstream is %.40q; send "@" and 16 hexadecimal digits`, r.Upstream)
	}
	if err := newest.checkTraits("a permit's adapter, upstream or outlasts"); err == nil {
		op.Traits = stated
	} else if !stated.FitsScope(r.VoidScope) {
		return err
	}
	return nil
}

// takeOutlasts is takeTraits for a Settle.
func takeOutlasts(newest leasedMap, r *apiv1.SettleRequest, op *sink.Op) error {
	stated, err := traits.ParseOutlasts(r.Outlasts)
	if err != nil || stated == 0 {
		return err
	}
	if err := newest.checkTraits("a settlement's outlasts"); err == nil {
		op.Traits.Outlasts = stated
	} else if stated != traits.OfReference(r.ExternalRef) {
		return err
	}
	return nil
}
