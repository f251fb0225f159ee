package guard

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// SecretsSink is a Sink that records which secrets an upstream has been sent. The client's and a node's own are.
type SecretsSink interface {
	NoteSecrets(context.Context, *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error)
}

// NoteSecrets is for httpguard and mcpguard. It records the fingerprints of their secrets, and says how many
// recorded ones they lack. The answer has no salt if the sink, or the cluster's version, records none.
func (g *Guard) NoteSecrets(ctx context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
	sink, ok := g.sink.(SecretsSink)
	if !ok {
		return &apiv1.NoteSecretsResponse{}, nil
	}
	answer, err := sink.NoteSecrets(ctx, r)
	// A node of version 5 does not know the call. Any node takes one with no salt, if it knows it.
	if why := reason.Of(err); len(r.Salt) == 0 && (why == reason.Invalid || why == reason.NotFound) {
		return &apiv1.NoteSecretsResponse{}, nil
	}
	return answer, err
}
