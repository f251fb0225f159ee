package sinkapi

import (
	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
)

// takeTraits gives an Admit the traits that its request states.
func takeTraits(r *apiv1.AdmitRequest, op *sink.Op) error {
	stated, err := traits.Stated(r)
	switch {
	case err != nil || stated.Adapter == 0:
		return err
	case r.Upstream != "" && !declared.IsPlace(r.Upstream):
		return reason.Invalid.Errorf(`the upstream is %.40q; send "@" and 16 hexadecimal digits`, r.Upstream)
	}
	op.Traits = stated
	return nil
}

// takeOutlasts is takeTraits for a Settle.
func takeOutlasts(r *apiv1.SettleRequest, op *sink.Op) error {
	stated, err := traits.ParseOutlasts(r.Outlasts)
	if err != nil || stated == 0 {
		return err
	}
	op.Traits.Outlasts = stated
	return nil
}
