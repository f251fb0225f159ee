package certificate

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/rootfence/rootfence/internal/base/textfile"
)

const (
	// Authority is the signer of certificates and bundle indexes. Any other signer is a service.
	Authority = "authority"
	// TrustVersion is the version of the trust file's format.
	TrustVersion = 1
	// MaxTrustSize is the largest trust file, in bytes.
	MaxTrustSize = 4 << 20
)

// Signer is a private key, and the id that the trust file lists it under.
type Signer struct {
	KeyID string
	Key   ed25519.PrivateKey
}

func (s Signer) sign(message []byte) ([]byte, error) {
	if s.KeyID == "" || len(s.Key) != ed25519.PrivateKeySize {
		return nil, errors.New("the signer lacks an id or an Ed25519 private key")
	}
	return ed25519.Sign(s.Key, message), nil
}

// Trusted returns the trust file's entry for this key, signing as Authority or as a service.
func (s Signer) Trusted(signer string) TrustedKey {
	return TrustedKey{ID: s.KeyID, Signer: signer, PublicKey: s.Key.Public().(ed25519.PublicKey)}
}

// preAuth returns what DSSE signs. The type is part of it, so that a signature
// on one kind of message is worthless on another.
func preAuth(payloadType string, payload []byte) []byte {
	b := make([]byte, 0, len(payloadType)+len(payload)+32)
	return append(appendPreAuthHeader(b, payloadType, len(payload)), payload...)
}

func appendPreAuthHeader(b []byte, payloadType string, payloadBytes int) []byte {
	return fmt.Appendf(b, "DSSEv1 %d %s %d ", len(payloadType), payloadType, payloadBytes)
}

// Trust is a cluster's public keys, past and present. It is stored as trust.json.
type Trust struct {
	Version int          `json:"version"`
	Cluster string       `json:"cluster"`
	Keys    []TrustedKey `json:"keys"`
	// Earlier is the cluster that this one was restored from. Its keys speak only for that cluster.
	Earlier *Trust `json:"earlier,omitzero"`
}

// TrustedKey is a public key, and the one signer that it may speak for.
type TrustedKey struct {
	// ID is unique among the signer's keys.
	ID string `json:"id"`
	// Signer is Authority, or the name of a service.
	Signer    string            `json:"signer"`
	PublicKey ed25519.PublicKey `json:"publicKey"`
}

// ReadTrust reads a trust file.
func ReadTrust(path string) (*Trust, error) {
	text, err := textfile.Read(path, MaxTrustSize)
	if err != nil {
		return nil, err
	}
	t, err := ParseTrust(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

// ParseTrust reads the content of a trust file.
func ParseTrust(data []byte) (*Trust, error) {
	t := new(Trust)
	err := decodeJSON(data, MaxTrustSize, t)
	if err == nil {
		err = t.check()
	}
	if err != nil {
		return nil, fmt.Errorf("not a usable trust file: %w; use the cluster's trust.json", err)
	}
	return t, nil
}

func (t *Trust) check() error {
	if t.Version != TrustVersion {
		return fmt.Errorf("its version is %d, and this program reads version %d", t.Version, TrustVersion)
	}
	if t.Cluster == "" || len(t.Keys) == 0 {
		return errors.New("it names no cluster or no keys")
	}
	listed, signers := map[[2]string]bool{}, map[string]string{}
	for _, k := range t.Keys {
		if k.ID == "" || k.Signer == "" || len(k.PublicKey) != ed25519.PublicKeySize {
			return fmt.Errorf("key %.160q lacks an id, a signer or a %d-byte public key", k.ID, ed25519.PublicKeySize)
		}
		if listed[[2]string{k.Signer, k.ID}] {
			return fmt.Errorf("key %.160q of %.160q is listed twice", k.ID, k.Signer)
		}
		if other, ok := signers[string(k.PublicKey)]; ok && other != k.Signer {
			return fmt.Errorf("%.160q and %.160q share a key, so each could sign as the other", other, k.Signer)
		}
		listed[[2]string{k.Signer, k.ID}], signers[string(k.PublicKey)] = true, k.Signer
	}
	if t.Earlier != nil {
		return t.Earlier.check()
	}
	return nil
}

// verify checks that the signature was made by that key of that signer.
func (t *Trust) verify(signer, keyID string, message, signature []byte) error {
	for _, k := range t.Keys {
		if k.ID != keyID || k.Signer != signer {
			continue
		}
		if !k.signed(message, signature) {
			return errNoMatch(signer, keyID)
		}
		return nil
	}
	return errNoKey(signer, keyID)
}

func (k *TrustedKey) signed(message, signature []byte) bool {
	return len(k.PublicKey) == ed25519.PublicKeySize && ed25519.Verify(k.PublicKey, message, signature)
}

func errNoMatch(signer, keyID string) error {
	return fmt.Errorf("the signature does not match key %.160q of %.160q: "+
		"the content was changed, or the trust file is another cluster's", keyID, signer)
}

func errNoKey(signer, keyID string) error {
	return fmt.Errorf("the trust file has no key %.160q for %.160q; check that it is this cluster's, and current",
		keyID, signer)
}
