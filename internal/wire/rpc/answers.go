package rpc

import "github.com/rootfence/rootfence/api/apiv1"

// AdmitResponse returns a stream's answer to an Admit as the unary call gives it.
func AdmitResponse(a *apiv1.SinkAnswer) *apiv1.AdmitResponse {
	return &apiv1.AdmitResponse{
		Permit: a.Permit, AttemptId: a.AttemptId, Receipt: a.Receipt, Replayed: a.Replayed,
		Declarations: a.Declarations, Proceed: a.Proceed,
	}
}
