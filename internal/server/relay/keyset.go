package relay

import (
	"cmp"
	"context"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/go-jose/go-jose/v4"
)

const (
	maxKeySet  = 256 << 10
	maxKeys    = 32
	minRSABits = 2048
)

// FetchKeys reads a JSON Web Key Set. It passes over the keys that cannot sign, or that go-jose does not know.
func (o *Outside) FetchKeys(ctx context.Context, url string) (keys []jose.JSONWebKey, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	// Kubernetes answers 406 to a request for JSON alone.
	request.Header.Set("Accept", "application/jwk-set+json, application/json")
	var set struct{ Keys []json.RawMessage }
	if err := o.CallForJSON(request, maxKeySet, &set); err != nil {
		return nil, err
	}
	for _, text := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(text) != nil || !key.IsPublic() || key.Use != "" && key.Use != "sig" {
			continue
		}
		if public, isRSA := key.Key.(*rsa.PublicKey); !isRSA || public.N.BitLen() >= minRSABits {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 || len(keys) > maxKeys {
		return nil, fmt.Errorf("its answer has %d public signing keys; it must be a JSON Web Key Set with 1 to %d, "+
			"and an RSA key needs %d bits", len(keys), maxKeys, minRSABits)
	}
	return keys, nil
}

// CallForJSON decodes an answer of at most limit bytes. Its errors have no word of the answer.
func (o *Outside) CallForJSON(request *http.Request, limit int64, into any) error {
	request.Header.Set("Accept", cmp.Or(request.Header.Get("Accept"), "application/json"))
	answer, err := o.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered with the status %d", answer.StatusCode)
	}
	text, err := io.ReadAll(io.LimitReader(answer.Body, limit))
	if err == nil && json.Unmarshal(text, into) != nil {
		return fmt.Errorf("its answer is not the expected JSON, or has over %d bytes", limit)
	}
	return err
}

// SignedBy returns a token's payload, if one of the keys has signed it.
func SignedBy(keys []jose.JSONWebKey, token *jose.JSONWebSignature) (payload []byte, ok bool) {
	header := token.Signatures[0].Header
	for _, key := range keys {
		if header.KeyID != "" && key.KeyID != header.KeyID || key.Algorithm != "" && key.Algorithm != header.Algorithm {
			continue
		}
		if payload, err := token.Verify(key); err == nil {
			return payload, true
		}
	}
	return nil, false
}
