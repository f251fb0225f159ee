package outbound

import (
	"bytes"
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
)

// standIn is recorded for a credential that has nothing else to record, such as one with a short unmarked header.
// So a service whose record is empty has sent no secret. It is a header in doubt, which proxies of release 0.6.0 need
// not know, and every later one offers it. Clusters store its first 16 bytes, so it must never change.
var standIn = entry{"Rootfence-Stand-In", "rootfencestandinforasecret", unmarked}

// recordIsEmpty reports that the service had sent no secret when it was called, which is all the news that a proxy
// without witnesses needs. A secret is sent as soon as it is recorded, so the answer cannot be kept for later.
func (k *Keeper) recordIsEmpty() bool {
	k.mu.Lock()
	r := &k.register
	note, salt, mayBeEmpty := r.note, r.servedSalt, len(r.pinned) == 0
	k.mu.Unlock()
	if !mayBeEmpty || salt == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), newsTimeout)
	defer cancel()
	answer, err := note(ctx, &apiv1.NoteSecretsRequest{Salt: salt, OnlyConfirm: true, OffersDoubtful: true})
	return err == nil && answer.Missing == 0 && bytes.Equal(answer.Salt, salt)
}
