package config

import (
	"crypto/rand"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/token"
)

// Secrets is every secret of a cluster. No node needs all of them.
type Secrets struct {
	Version int `json:"version"`
	// Revision rises with every change, so that a node can say which one it runs with.
	Revision    uint64 `json:"revision"`
	OperatorKey string `json:"operatorKey"`
	// EdgeKeys has the edges' API keys, by the edges' names.
	EdgeKeys map[string]string `json:"edgeKeys,omitempty"`
	// Tokens has the master keys, from which each service's are derived.
	Tokens SecretList `json:"tokens"`
	// Signing has the keys of "authority" and of each service.
	Signing map[string]SecretList `json:"signing"`
	// RetiredSigning has the public halves of the signing keys that were destroyed.
	RetiredSigning []certificate.TrustedKey `json:"retiredSigning,omitempty"`
	// Authorities has the CAs. The active one issues the nodes' certificates.
	Authorities KeyList[KeyPair] `json:"authorities"`
	// Earlier has the public keys of the cluster that this one was restored from.
	Earlier *certificate.Trust `json:"earlier,omitzero"`
	// Changes and Origin are as in Keys.
	Changes []*pb.KeyChange `json:"changes,omitempty"`
	Origin  []byte          `json:"origin,omitempty"`
}

func newSecrets(clusterID string) (*Secrets, error) {
	ca, err := newAuthority(clusterID)
	if err != nil {
		return nil, err
	}
	return &Secrets{
		Version:     Version,
		Revision:    1,
		OperatorKey: access.NewKey(),
		Tokens:      newKeyList(random(secretSize)),
		Signing:     map[string]SecretList{certificate.Authority: newKeyList(random(secretSize))},
		Authorities: newKeyList(ca),
	}, nil
}

func random(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

// keysFor returns what one node may know, with a new certificate for it.
func (s *Secrets) keysFor(clusterID string, node *Placement) (*Keys, error) {
	identity, err := issue(s.Authorities.Keys[s.Authorities.Active], clusterID, node)
	if err != nil {
		return nil, err
	}
	keys := &Keys{
		Version:     Version,
		Revision:    s.Revision,
		Identity:    identity,
		Authorities: s.authorityCertificates(),
		Tokens:      map[string]SecretList{},
		Signing:     map[string]SecretList{},
	}
	if node.Archive != nil {
		keys.Trust, keys.Changes, keys.Origin = s.trust(clusterID), s.Changes, s.Origin
	}
	for _, owner := range node.owners() {
		keys.Tokens[owner], keys.Signing[owner] = s.tokenKeys(owner), s.Signing[owner]
	}
	return keys, nil
}

func (s *Secrets) tokenKeys(owner string) SecretList {
	if owner == certificate.Authority {
		return s.Tokens
	}
	derived := SecretList{Active: s.Tokens.Active, Keys: map[uint16][]byte{}}
	for id, master := range s.Tokens.Keys {
		derived.Keys[id] = token.DeriveKey(master, owner)
	}
	return derived
}

func (s *Secrets) authorityCertificates() string {
	var pool strings.Builder
	for _, id := range slices.Sorted(maps.Keys(s.Authorities.Keys)) {
		pool.WriteString(s.Authorities.Keys[id].Certificate)
	}
	return pool.String()
}

// trust lists every signing key, active or not, so that old certificates still verify.
func (s *Secrets) trust(clusterID string) *certificate.Trust {
	trust := &certificate.Trust{Version: certificate.TrustVersion, Cluster: clusterID, Earlier: s.Earlier}
	trust.Keys = slices.Clone(s.RetiredSigning)
	for _, owner := range slices.Sorted(maps.Keys(s.Signing)) {
		seeds := s.Signing[owner].Keys
		for _, id := range slices.Sorted(maps.Keys(seeds)) {
			trust.Keys = append(trust.Keys, newSigner(owner, id, seeds[id]).Trusted(owner))
		}
	}
	return trust
}
