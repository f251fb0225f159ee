package sinkapi

import (
	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/traffic"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// Traffic returns the busiest callers of this node.
func (s *Server) Traffic(request *apiv1.GetTopRequest) *apiv1.Top {
	return s.traffic.Summarize(request)
}

func (s *Server) meterOf(service string) *traffic.Meter {
	if h := s.hosted()[service]; h != nil {
		return h.meter
	}
	return s.traffic.Meter(service) // The authority sends a person's settlement to any service.
}

// noteAnswer counts a new row of the ledger, or a partition's refusal of an effect.
// An external effect is thus counted when it settles, since only that answer names the root that authorized it.
func (r *request) noteAnswer(
	meter *traffic.Meter, now traffic.Time, position int, result *sink.Result, answer *apiv1.SinkAnswer,
) {
	var call traffic.Call
	switch isNew := result.Status == sink.Recorded && result.Row.Amends == 0; {
	case isNew && (result.Row.Outcome == ident.Committed || result.Row.Outcome == ident.Unknown):
		call.Root = result.Root
	case isNew && result.Row.Outcome == ident.Refused:
		call.Root, call.Refusal = result.Root, ident.Refused.String()
	case answer.Error != nil && result.Status != 0 && r.class == classOf(sink.Commit):
		call.Refusal = answer.Error.Reason
	default:
		return
	}
	meter.Note(now, func() traffic.Call {
		if call.Carrier = r.sent(position).Carrier; call.Root == "" {
			call.Root = call.Carrier.Birth
		}
		return call
	})
}

// noteRefusal counts an effect that this node refuses by itself. Its token need not have been verified,
// so it is verified if the call is kept: a forged token must not make a carrier look like a runaway.
func (h *hosted) noteRefusal(t token.Token, refusal error) {
	h.meter.Note(h.server.traffic.Now(), func() traffic.Call {
		if h.server.config.Keyring.Verify(t, h.name) != nil {
			return traffic.Call{}
		}
		return traffic.Call{Root: t.Carrier.Birth, Carrier: t.Carrier, Refusal: string(reason.Of(refusal))}
	})
}
