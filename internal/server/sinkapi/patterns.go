package sinkapi

import (
	"cmp"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/token"
)

// applyPatterns marks an Admit whose call the service does not let through, or which has no effects.
// The partition refuses the first kind, and not this node, because its key may have an answer from before.
func (h *hosted) applyPatterns(r *apiv1.AdmitRequest, op *sink.Op) {
	m, call := h.server.config.Caller.Map(), cmp.Or(r.Call, r.Operation)
	if op.Kind != sink.Admit || call == token.NoCall {
		return
	}
	if allowed := m.Allowed(h.name); len(allowed) > 0 {
		op.Forbidden = callpattern.Find(allowed, call) == ""
	}
	op.Declaration = codec.BytesOf(declared.NoEffects(declared.At(m.Declarations(h.name), r.VoidScope), call))
}
