package config

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
)

// A revision alone cannot tell two copies of the secrets apart, since each counts on by itself. Fingerprints can.

// fingerprintBytes is ample, since every key is random.
const fingerprintBytes = 16

// Fingerprints identifies every key of the cluster.
func (s *Secrets) Fingerprints() *apiv1.KeyFingerprints {
	all := &Keys{
		Revision: s.Revision, Authorities: s.authorityCertificates(), Signing: s.Signing,
		Tokens: map[string]SecretList{},
	}
	for owner := range s.Signing {
		all.Tokens[owner] = s.tokenKeys(owner)
	}
	return all.Fingerprints()
}

// Fingerprints identifies the node's share of the keys. Its own certificate is left out, since that is often made anew.
func (k *Keys) Fingerprints() *apiv1.KeyFingerprints {
	lists := map[string]*apiv1.KeyListFingerprints{"TLS": {Whole: fingerprint([]byte(k.Authorities))}}
	for owner, list := range k.Tokens {
		lists["the tokens of "+owner] = fingerprintsOf(list)
	}
	for owner, list := range k.Signing {
		lists["the signatures of "+owner] = fingerprintsOf(list)
	}
	return &apiv1.KeyFingerprints{Revision: k.Revision, Lists: lists}
}

// Follows reports that the keys may replace the old ones: they are of a later revision, or have all of the same one.
func (k *Keys) Follows(old *Keys) bool {
	if k.Revision != old.Revision {
		return k.Revision > old.Revision
	}
	own := k.Fingerprints()
	for purpose, list := range old.Fingerprints().Lists {
		if !slices.Equal(own.Lists[purpose].GetWhole(), list.Whole) {
			return false
		}
	}
	return true
}

func fingerprintsOf(list SecretList) *apiv1.KeyListFingerprints {
	each, whole := map[uint32][]byte{}, binary.BigEndian.AppendUint16(nil, list.Active)
	for _, id := range slices.Sorted(maps.Keys(list.Keys)) {
		each[uint32(id)] = fingerprint(list.Keys[id])
		whole = append(binary.BigEndian.AppendUint16(whole, id), each[uint32(id)]...)
	}
	return &apiv1.KeyListFingerprints{Whole: fingerprint(whole), Keys: each}
}

func fingerprint(secret []byte) []byte {
	sum := sha256.Sum256(append([]byte("rootfence key fingerprint v1\x00"), secret...))
	return sum[:fingerprintBytes]
}
