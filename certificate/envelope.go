package certificate

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"sync"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
	vectorbase64 "github.com/segmentio/asm/base64"
)

// maxSignatures bounds the work that an envelope can ask for before one of its signatures holds.
const maxSignatures = 32

// envelope is a DSSE envelope. The authority writes one signature, and others may add theirs.
type envelope struct {
	PayloadType string      `json:"payloadType"`
	Payload     anyBase64   `json:"payload"`
	Signatures  []signature `json:"signatures"`
}

type signature struct {
	KeyID string    `json:"keyid"`
	Sig   anyBase64 `json:"sig"`
}

// anyBase64 is written as standard base64. It is read in either alphabet, as DSSE requires, padded or not.
type anyBase64 []byte

func (b *anyBase64) UnmarshalText(text []byte) (err error) {
	encoding := base64.RawStdEncoding
	if bytes.IndexByte(text, '-') >= 0 || bytes.IndexByte(text, '_') >= 0 {
		encoding = base64.RawURLEncoding
	}
	*b, err = encoding.AppendDecode(nil, bytes.TrimRight(text, "="))
	return err
}

const (
	// preAuthRoom precedes a payload in its buffer, so that what is signed need not be put together again.
	preAuthRoom  = 128
	payloadOpens = `"payload":"`
)

var payloads = sync.Pool{New: func() any { return new(bytes.Buffer) }}

type signFunc func(message []byte) ([]byte, error)

// encodeEnvelope encodes and signs content. It refuses to make what openEnvelope would refuse for its size.
func encodeEnvelope(payloadType string, content any, limit int, keyID string, sign signFunc) ([]byte, error) {
	buffer := payloads.Get().(*bytes.Buffer)
	defer payloads.Put(buffer)
	buffer.Reset()
	buffer.Write(make([]byte, preAuthRoom))
	if err := writeContent(buffer, content); err != nil {
		return nil, err
	}
	payload := buffer.Bytes()[preAuthRoom:]
	header := appendPreAuthHeader(nil, payloadType, len(payload))
	message := buffer.Bytes()[preAuthRoom-len(header):]
	copy(message, header)
	sig, err := sign(message)
	if err != nil {
		return nil, err
	}
	// The payload goes into an empty envelope, which spares the encoder's two copies of it.
	empty, err := json.Marshal(&envelope{PayloadType: payloadType, Signatures: []signature{{keyID, sig}}})
	if err != nil {
		return nil, err
	}
	size := len(empty) + base64.StdEncoding.EncodedLen(len(payload))
	if size > limit {
		return nil, errTooLarge(size, limit)
	}
	at := bytes.Index(empty, []byte(payloadOpens)) + len(payloadOpens)
	out := make([]byte, size)
	copy(out, empty[:at])
	vectorbase64.StdEncoding.Encode(out[at:], payload)
	copy(out[size-len(empty[at:]):], empty[at:])
	return out, nil
}

func writeContent(buffer *bytes.Buffer, content any) error {
	if s, ok := content.(*statement); ok {
		return writeStatement(buffer, s)
	}
	return json.MarshalWrite(buffer, content, json.Deterministic(true))
}

var errPayloadType = errors.New("the payload's type")

// openEnvelope decodes an envelope's payload, but only once it is known to be the authority's.
func (t *Trust) openEnvelope(data []byte, payloadType string, content any, limit int) error {
	if t == nil {
		return errors.New("no trust file was given")
	}
	if len(data) > limit {
		return errTooLarge(len(data), limit)
	}
	// Unknown fields are ignored. "Payload" beside "payload" counts as repeated, since some parsers would read it.
	var e envelope
	err := json.Unmarshal(data, &e, json.MatchCaseInsensitiveNames(true), jsonv1.MatchCaseSensitiveDelimiter(true))
	switch {
	case err != nil:
		return fmt.Errorf("not a DSSE envelope: %w", err)
	case len(e.Signatures) == 0:
		return errors.New("not a DSSE envelope: it has no signature")
	case len(e.Signatures) > maxSignatures:
		return fmt.Errorf("the envelope has %d signatures, and the limit is %d", len(e.Signatures), maxSignatures)
	case e.PayloadType != payloadType:
		return fmt.Errorf("%w is %.160q, not %q", errPayloadType, e.PayloadType, payloadType)
	}
	if err := t.verifyAuthority(preAuth(payloadType, e.Payload), e.Signatures); err != nil {
		return err
	}
	if err := decodeJSON(e.Payload, limit, content); err != nil {
		return fmt.Errorf("the signed payload is malformed, or is for a newer verifier: %w", err)
	}
	return nil
}

// verifyAuthority looks for one signature by any key of the authority. A keyid is not signed, so it is only a hint.
func (t *Trust) verifyAuthority(message []byte, signatures []signature) error {
	var mismatch error
	for _, hinted := range []bool{true, false} {
		for _, s := range signatures {
			for _, k := range t.Keys {
				if k.Signer != Authority || (k.ID == s.KeyID) != hinted {
					continue
				}
				if k.signed(message, s.Sig) {
					return nil
				}
				if hinted || s.KeyID == "" {
					mismatch = cmp.Or(mismatch, errNoMatch(Authority, k.ID))
				}
			}
		}
	}
	return cmp.Or(mismatch, errNoKey(Authority, signatures[0].KeyID))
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
		return errTooLarge(len(data), limit)
	}
	return json.Unmarshal(data, into, json.RejectUnknownMembers(true))
}

func errTooLarge(size, limit int) error {
	return fmt.Errorf("it has %d bytes, and the limit is %d", size, limit)
}
