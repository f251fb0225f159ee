package certificate

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"sync"

	"github.com/go-json-experiment/json"
)

// envelope is a DSSE envelope with exactly one signature, the authority's.
type envelope struct {
	PayloadType string       `json:"payloadType"`
	Payload     []byte       `json:"payload"`
	Signatures  [1]signature `json:"signatures"`
}

type signature struct {
	KeyID string `json:"keyid"`
	Sig   []byte `json:"sig"`
}

const (
	// preAuthRoom precedes a payload in its buffer, so that what is signed need not be put together again.
	preAuthRoom  = 128
	payloadOpens = `"payload":"`
)

var payloads = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// seal encodes and signs content. It refuses to make what unseal would refuse for its size.
func (s Signer) seal(payloadType string, content any, limit int) ([]byte, error) {
	if s.KeyID == "" || len(s.Key) != ed25519.PrivateKeySize {
		return nil, errors.New("the signer lacks an id or an Ed25519 private key")
	}
	buffer := payloads.Get().(*bytes.Buffer)
	defer payloads.Put(buffer)
	buffer.Reset()
	buffer.Write(make([]byte, preAuthRoom))
	if err := json.MarshalWrite(buffer, content, json.Deterministic(true)); err != nil {
		return nil, err
	}
	payload := buffer.Bytes()[preAuthRoom:]
	header := appendPreAuthHeader(nil, payloadType, len(payload))
	signed := buffer.Bytes()[preAuthRoom-len(header):]
	copy(signed, header)
	sig := signature{KeyID: s.KeyID, Sig: ed25519.Sign(s.Key, signed)}
	// The payload goes into an empty envelope, which spares the encoder's two copies of it.
	empty, err := json.Marshal(&envelope{PayloadType: payloadType, Payload: []byte{}, Signatures: [1]signature{sig}})
	if err != nil {
		return nil, err
	}
	size := len(empty) + base64.StdEncoding.EncodedLen(len(payload))
	if size > limit {
		return nil, fmt.Errorf("it would have %d bytes, and the limit is %d", size, limit)
	}
	at := bytes.Index(empty, []byte(payloadOpens)) + len(payloadOpens)
	return append(base64.StdEncoding.AppendEncode(append(make([]byte, 0, size), empty[:at]...), payload), empty[at:]...), nil
}

// unseal decodes an envelope's payload, but only once it is known to be the authority's.
func (t *Trust) unseal(sealed []byte, payloadType string, content any, limit int) error {
	if t == nil {
		return errors.New("no trust file was given")
	}
	var e envelope
	if err := decodeJSON(sealed, limit, &e); err != nil {
		return fmt.Errorf("not a DSSE envelope with one signature: %w", err)
	}
	if e.PayloadType != payloadType {
		return fmt.Errorf("the payload's type is %.160q, not %q", e.PayloadType, payloadType)
	}
	if err := t.verify(Authority, e.Signatures[0].KeyID, payloadType, e.Payload, e.Signatures[0].Sig); err != nil {
		return err
	}
	if err := decodeJSON(e.Payload, limit, content); err != nil {
		return fmt.Errorf("the signed payload is malformed, or is for a newer verifier: %w", err)
	}
	return nil
}

func (t *Trust) checkCluster(cluster string) error {
	if cluster != t.Cluster {
		return fmt.Errorf("it is from cluster %.160q, and the trust file is for %.160q", cluster, t.Cluster)
	}
	return nil
}

// decodeJSON refuses whatever two parsers could read differently: unknown,
// repeated or differently cased names, invalid UTF-8, and data after the value.
func decodeJSON(data []byte, limit int, into any) error {
	if len(data) > limit {
		return fmt.Errorf("it has %d bytes, and the limit is %d", len(data), limit)
	}
	return json.Unmarshal(data, into, json.RejectUnknownMembers(true))
}
