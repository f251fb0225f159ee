package outbound

import (
	"bytes"
	"context"
	"slices"

	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
)

// recordAsWitness is for a gateway, which has no peers. Its news is that the cluster has recorded no secret that it
// lacks. A subscription puts one question at a time.
func (k *Keeper) recordAsWitness() Witnesses {
	var hashes register
	return func(ctx context.Context, _ []byte) ([][]byte, error) {
		k.mu.Lock()
		if k.path != "" {
			k.look()
		}
		note, salt, f := k.register.note, k.register.servedSalt, k.current.file
		known := slices.Concat(k.inUse(f), f.public(), k.register.pinned,
			k.recordable(f.marked, k.formerValues, k.heardValues))
		k.mu.Unlock()
		if salt == nil {
			return nil, nil // The cluster records nothing.
		}
		if !bytes.Equal(salt, hashes.salt) {
			hashes = register{salt: salt}
		}
		request := hashes.request(nil, nil, known)
		request.OnlyConfirm = true
		for failures := 1; ; failures++ {
			switch answer, err := note(ctx, request); {
			case err == nil && (answer.Missing > 0 || !bytes.Equal(answer.Salt, salt)):
				return nil, errLacking
			case err == nil || !pause.For(ctx, backoff.Delay(failures)):
				return nil, err
			}
		}
	}
}
