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

// takeTraits gives an Admit the traits that its request states.
func takeTraits(version topology.Version, r *apiv1.AdmitRequest, op *sink.Op) error {
	stated, err := traits.Stated(r)
	switch {
	case err != nil || stated.Adapter == 0:
		return err
	case r.Upstream != "" && !declared.IsPlace(r.Upstream):
		return reason.Invalid.Errorf(`the upstream is %.40q; send "@" and 16 hexadecimal digits`, r.Upstream)
	case version >= topology.SixthVersion:
		op.Traits = stated
	case !stated.FitsScope(r.VoidScope):
		return version.Require(topology.SixthVersion, "a permit's adapter, upstream or outlasts")
	}
	return nil
}

// takeOutlasts is takeTraits for a Settle.
func takeOutlasts(version topology.Version, r *apiv1.SettleRequest, op *sink.Op) error {
	stated, err := traits.ParseOutlasts(r.Outlasts)
	switch {
	case err != nil || stated == 0:
		return err
	case version >= topology.SixthVersion:
		op.Traits.Outlasts = stated
	case stated != traits.OfReference(r.ExternalRef):
		return version.Require(topology.SixthVersion, "a settlement's outlasts")
	}
	return nil
}
