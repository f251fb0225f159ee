package relay

import (
	"cmp"
	"context"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

const (
	maxKeySet  = 256 << 10
	maxKeys    = 32
	minRSABits = 2048
)

// FetchKeys reads a JSON Web Key Set, and returns the keys to use from now on, even along with an error.
// If no set comes, those are the last keys. A key that a set lacks is withdrawn, whatever else is wrong with the set.
func (o *Outside) FetchKeys(ctx context.Context, url string, last []jose.JSONWebKey) ([]jose.JSONWebKey, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return last, errors.New("its address is not a URL")
	}
	// Kubernetes answers 406 to a request for JSON alone.
	request.Header.Set("Accept", "application/jwk-set+json, application/json")
	var set struct{ Keys []json.RawMessage }
	if err := o.CallForJSON(request, maxKeySet, &set); err != nil {
		return last, err
	}
	var keys []jose.JSONWebKey
	var unreadable error
	for _, text := range set.Keys {
		key, err := signingKey(text)
		if unreadable = cmp.Or(unreadable, err); key.Key != nil {
			keys = append(keys, key)
		}
	}
	if len(keys) > 0 && len(keys) <= maxKeys {
		return keys, unreadable
	}
	kept := slices.DeleteFunc(slices.Clone(last), func(old jose.JSONWebKey) bool {
		isSame := func(key jose.JSONWebKey) bool { return reflect.DeepEqual(key, old) }
		return set.Keys != nil && !slices.ContainsFunc(keys, isSame)
	})
	return kept, cmp.Or(unreadable, fmt.Errorf("its answer has %d public signing keys; it must be a JSON Web Key Set "+
		"with 1 to %d, and an RSA key needs %d bits", len(keys), maxKeys, minRSABits))
}

// signingKey returns the zero key for a member of a set that is of an unknown kind, or may not sign.
func signingKey(text []byte) (none jose.JSONWebKey, _ error) {
	var members map[string]any
	_ = json.Unmarshal(text, &members) // What is no object has no kind.
	isKnown := members["kty"] == "RSA" || slices.Contains([]any{"P-256", "P-384", "P-521", "Ed25519"}, members["crv"])
	if use, _ := members["use"].(string); !isKnown || use != "" && use != "sig" {
		return none, nil
	}
	// go-jose refuses a key for a slip in these, and no check of a signature needs them.
	for _, name := range []string{"x5c", "x5t", "x5t#S256", "x5u"} {
		delete(members, name)
	}
	for _, name := range []string{"n", "e", "x", "y"} {
		if number, ok := members[name].(string); ok {
			members[name] = strings.TrimRight(number, "=")
		}
	}
	var key jose.JSONWebKey
	text, err := json.Marshal(members)
	if err != nil || key.UnmarshalJSON(text) != nil {
		id, _ := members["kid"].(string)
		return none, fmt.Errorf("its signing key %.60q is malformed, so nothing that it signs can be checked", id)
	}
	if public, isRSA := key.Key.(*rsa.PublicKey); !key.IsPublic() || isRSA && public.N.BitLen() < minRSABits {
		return none, nil
	}
	return key, nil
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

// TypeOf returns a token's "typ" in the one spelling by which RFC 7515 has it compared.
func TypeOf(token *jose.JSONWebSignature) string {
	typ, _ := token.Signatures[0].Header.ExtraHeaders[jose.HeaderType].(string)
	return strings.TrimPrefix(strings.ToLower(typ), "application/")
}
