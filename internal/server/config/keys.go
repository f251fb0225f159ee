package config

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/replica/peer"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/token"
)

// secretSize is the size of a token key, and of the seed of a signing key.
const secretSize = ed25519.SeedSize

// KeyList is the keys of one purpose, by id. The active one is used for new
// work, and the others are still honoured, so a key is rotated by adding one
// everywhere and then making it active.
type KeyList[K any] struct {
	Active uint16       `json:"active"`
	Keys   map[uint16]K `json:"keys"`
}

func newKeyList[K any](first K) KeyList[K] {
	return KeyList[K]{Active: 1, Keys: map[uint16]K{1: first}}
}

// SecretList is a list of token keys, or of the seeds of signing keys.
type SecretList = KeyList[[]byte]

func checkSecrets(purpose string, list SecretList) error {
	if list.Keys[list.Active] == nil {
		return fmt.Errorf("there is no active key for %s", purpose)
	}
	for id, key := range list.Keys {
		if len(key) != secretSize {
			return fmt.Errorf("key %d for %s does not have %d bytes", id, purpose, secretSize)
		}
	}
	return nil
}

// Keys is keys.json: one node's share of the cluster's Secrets.
type Keys struct {
	Version int `json:"version"`
	// Revision is that of the Secrets that these came from.
	Revision uint64 `json:"revision"`
	// Identity proves to other nodes which node this is.
	Identity KeyPair `json:"identity"`
	// Authorities is the PEM certificates of every CA that may name a node.
	Authorities string `json:"authorities"`
	// Tokens has the master keys under "authority", and each hosted service's derived keys under its name.
	Tokens map[string]SecretList `json:"tokens"`
	// Signing has the keys of "authority" and of each hosted service.
	Signing map[string]SecretList `json:"signing"`
	// Trust has the cluster's public keys, if the node has an archive.
	Trust *certificate.Trust `json:"trust,omitzero"`
	// Changes has each later key of the authority, signed by the one before it.
	Changes []*pb.KeyChange `json:"changes,omitempty"`
	// Origin is the encoded pb.Origin of a restored cluster.
	Origin []byte `json:"origin,omitempty"`
}

func readKeys(path string) (*Keys, error) {
	keys := new(Keys)
	return keys, readSecretJSON(path, keys)
}

// owners returns whose keys the node needs.
func (s *Settings) owners() []string {
	if s.Authority {
		return append(s.ServiceNames(), certificate.Authority)
	}
	return s.ServiceNames()
}

func (k *Keys) checkFor(n *Node) error {
	for _, owner := range n.owners() {
		err := errors.Join(
			checkSecrets("the tokens of "+owner, k.Tokens[owner]),
			checkSecrets("the signatures of "+owner, k.Signing[owner]),
		)
		if err != nil {
			return err
		}
	}
	if n.Archive != nil && (k.Trust == nil || k.Trust.Cluster != n.Map.Proto.ClusterId) {
		return errors.New("node.json has an archive, and keys.json is not the one that `rootfence archive set` wrote")
	}
	identity, _, err := k.TLS()
	if err != nil {
		return err
	}
	if id, err := peer.Identify(identity.Leaf, n.Map.Proto.ClusterId); err != nil || id != n.ID {
		return fmt.Errorf("the certificate is not for node %d of cluster %s", n.ID, n.Map.Proto.ClusterId)
	}
	return nil
}

// TLS returns the node's certificate, and the CAs that it trusts.
func (k *Keys) TLS() (tls.Certificate, *x509.CertPool, error) {
	identity, err := k.Identity.parse()
	if err != nil {
		return identity, nil, fmt.Errorf("the node's certificate is unusable: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM([]byte(k.Authorities)) {
		return identity, nil, errors.New("there is no usable CA certificate")
	}
	return identity, authorities, nil
}

// Issuer returns the digest of the CA of the node's certificate, and when the first of the two expires.
func (k *Keys) Issuer() (digest string, expiry time.Time, err error) {
	identity, authorities, err := k.TLS()
	if err != nil {
		return "", expiry, err
	}
	// Both were valid when they began, so this also works once they have expired.
	chains, err := identity.Leaf.Verify(x509.VerifyOptions{Roots: authorities, CurrentTime: identity.Leaf.NotBefore})
	if err != nil {
		return "", expiry, fmt.Errorf("the node's certificate is from none of its CAs: %w; copy its keys.json again",
			err)
	}
	chain := chains[0]
	first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return peer.Digest(chain[len(chain)-1]), first.NotAfter, nil
}

// TokenKey returns the id of the key that new tokens use.
func (n *Node) TokenKey() (id uint16) {
	for _, owner := range n.owners() {
		id = n.Keys.Tokens[owner].Active
	}
	return id
}

// Keyring returns the node's token keys. Only an authority node's can mint.
func (n *Node) Keyring() (*token.Keyring, error) {
	masters := n.Keys.Tokens[certificate.Authority]
	ring := &token.Keyring{
		Generation: uint16(n.Map.Proto.Generation),
		Active:     masters.Active,
		Masters:    masters.Keys,
		Derived:    map[string]map[uint16][]byte{},
	}
	id, err := hex.DecodeString(n.Map.Proto.ClusterId)
	if err != nil || len(id) != len(ring.Cluster) {
		return nil, fmt.Errorf("the cluster id %q is not 16 hexadecimal digits", n.Map.Proto.ClusterId)
	}
	copy(ring.Cluster[:], id)
	for _, service := range n.ServiceNames() {
		ring.Derived[service] = n.Keys.Tokens[service].Keys
	}
	return ring, nil
}

// Signers returns the signing keys of "authority" or of a service, by key id, and the id of the active one.
func (k *Keys) Signers(owner string) (signers map[string]certificate.Signer, active string) {
	list := k.Signing[owner]
	signers = map[string]certificate.Signer{}
	for id, seed := range list.Keys {
		signer := newSigner(owner, id, seed)
		signers[signer.KeyID] = signer
		if id == list.Active {
			active = signer.KeyID
		}
	}
	return signers, active
}

func newSigner(owner string, id uint16, seed []byte) certificate.Signer {
	return certificate.Signer{KeyID: fmt.Sprintf("%s-%d", owner, id), Key: ed25519.NewKeyFromSeed(seed)}
}
