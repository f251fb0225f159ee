package archive

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Nodes, and a restore that is told to, believe the keys that their own lead to. A key of the authority leads to the
// one after it by a KeyChange, and to the services' keys by the restore point that it signs.

const changeSignedAs = "rootfence key change v1\x00"

func changeMessage(cluster string, c *pb.KeyChange) []byte {
	return fmt.Appendf(nil, "%q %q %x", cluster, c.KeyId, c.PublicKey)
}

// SignKeyChange has one key of the authority vouch for the next.
func SignKeyChange(cluster string, before certificate.Signer, next certificate.TrustedKey) *pb.KeyChange {
	c := &pb.KeyChange{KeyId: next.ID, PublicKey: next.PublicKey, SignedBy: before.KeyID}
	c.Signature = ed25519.Sign(before.Key, append([]byte(changeSignedAs), changeMessage(cluster, c)...))
	return c
}

func hasKey(trust *certificate.Trust, signer, id string) bool {
	return slices.ContainsFunc(trust.Keys, func(k certificate.TrustedKey) bool {
		return k.Signer == signer && k.ID == id
	})
}

// WithKeys returns a copy that also has these keys, but for any that would make it no valid trust file.
func WithKeys(trust *certificate.Trust, keys ...certificate.TrustedKey) *certificate.Trust {
	more := *trust
	more.Keys = slices.Clone(trust.Keys)
	for _, key := range keys {
		same := func(k certificate.TrustedKey) bool { return k.PublicKey.Equal(key.PublicKey) }
		if key.ID != "" && len(key.PublicKey) == ed25519.PublicKeySize &&
			!hasKey(&more, key.Signer, key.ID) && !slices.ContainsFunc(more.Keys, same) {
			more.Keys = append(more.Keys, key)
		}
	}
	return &more
}

// follow returns the trust with the keys that it leads to. The changes are oldest first.
func follow(trust *certificate.Trust, changes []*pb.KeyChange) *certificate.Trust {
	for _, c := range changes {
		if !hasKey(trust, certificate.Authority, c.KeyId) && isSigned(trust.Keys, certificate.Authority, c.SignedBy,
			changeSignedAs, changeMessage(trust.Cluster, c), c.Signature) {
			trust = WithKeys(trust,
				certificate.TrustedKey{ID: c.KeyId, Signer: certificate.Authority, PublicKey: c.PublicKey})
		}
	}
	return trust
}

const givenUpSignedAs = "rootfence accepted loss v1\x00"

// SignGivenUp signs a list of lost objects, or whoever can write to the store could hide what they delete.
func SignGivenUp(signer certificate.Signer, list []byte) []byte {
	return ed25519.Sign(signer.Key, append([]byte(givenUpSignedAs), list...))
}

// HasGivenUp reports that a key of the authority has signed the list.
func HasGivenUp(trust *certificate.Trust, keyID string, list, signature []byte) bool {
	return isSigned(trust.Keys, certificate.Authority, keyID, givenUpSignedAs, list, signature)
}
