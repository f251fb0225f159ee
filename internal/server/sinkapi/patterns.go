package sinkapi

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/callpattern"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/token"
)

// applyPatterns marks an Admit whose call the service does not let through, or which has no effects.
// The partition refuses the first kind, and not this node, because its key may have an answer from before.
// A node that may have missed a change of the service lets no call through.
func (h *hosted) applyPatterns(r *apiv1.AdmitRequest, op *sink.Op) {
	if op.Kind != sink.Admit {
		return
	}
	m, leased := h.server.config.Leased()
	call := cmp.Or(r.Call, r.Operation)
	op.SetCall(call)
	switch {
	case string(r.PayloadDigest) == permitid.AnyPayload:
		op.Forbidden = true
		return
	case !leased:
		op.Forbidden, op.Unleased = true, true
		return
	case call == token.NoCall:
		return
	}
	if allowed := m.Allowed(h.name); len(allowed) > 0 {
		op.Forbidden = callpattern.Find(allowed, call) == ""
	}
	op.Declaration = codec.BytesOf(declared.NoEffects(declared.At(m.Declarations(h.name), op.Upstream()), call))
}

// forHolder returns the declarations that go with an Admit's permit. A read keeps even its failure for replays, and a
// call with no effects must not, so the holder of one is not told about reads. The partition makes it a read.
func forHolder(all *apiv1.Declarations, admit *sink.Op) *apiv1.Declarations {
	own := declared.At(all, admit.Upstream())
	if len(admit.Declaration) == 0 || !admit.Read || !own.GetReadsHaveNoEffects() {
		return all
	}
	own = proto.CloneOf(own)
	own.ReadsHaveNoEffects, own.ReadsStartNoHelpers = false, false
	return own
}
