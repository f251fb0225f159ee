package sink

import (
	"encoding/binary"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// OpKind is what an operation asks for. The numbers are stored, and never change.
type OpKind uint8

// The kinds of operation.
const (
	// Commit applies Payload to an atomic service.
	Commit OpKind = 1
	// Admit opens a permit for Holder, with PayloadDigest and Operation.
	Admit OpKind = 2
	// GiveUp takes Admit's fields. It fails the holder's attempt, or bars it from opening one.
	GiveUp OpKind = 3
	// Check asks whether the holder of Attempt should still act.
	Check OpKind = 4
	// Settle ends Attempt with Outcome, ExternalRef and, in Payload, the result.
	// With ident.Abandoned, Holder names the operator and ExternalRef is the note.
	Settle OpKind = 5
)

// Op is one operation on one (carrier, key). Its sender has verified the token,
// the caller's role and the size of each field.
type Op struct {
	Kind    OpKind
	Carrier ident.Carrier
	Key     []byte
	Payload []byte

	PayloadDigest []byte
	Holder        []byte
	Operation     []byte
	Attempt       uint64
	Outcome       ident.Outcome
	ExternalRef   []byte
}

// Append encodes the operation. The same bytes travel to the leader and into its log.
func (o *Op) Append(b []byte) []byte {
	b = codec.AppendBytes(append(b, byte(o.Kind)), o.Carrier.Birth)
	b = binary.AppendUvarint(b, uint64(o.Carrier.Ordinal))
	b = codec.AppendBytes(codec.AppendBytes(b, o.Key), o.Payload)
	if o.Kind == Commit {
		return b
	}
	b = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(b, o.PayloadDigest), o.Holder), o.Operation)
	return codec.AppendBytes(append(binary.AppendUvarint(b, o.Attempt), byte(o.Outcome)), o.ExternalRef)
}

// decode reads one operation, and reports whether it is well formed. Every
// field, the birth root too, points into the buffer: clone what is kept.
func (o *Op) decode(r *codec.Reader) bool {
	*o = Op{Kind: OpKind(r.Byte())}
	o.Carrier.Birth = viewRoot(r.Bytes())
	o.Carrier.Ordinal = uint32(r.Uvarint())
	o.Key, o.Payload = r.Bytes(), r.Bytes()
	if o.Kind != Commit {
		o.PayloadDigest, o.Holder, o.Operation = r.Bytes(), r.Bytes(), r.Bytes()
		o.Attempt, o.Outcome, o.ExternalRef = r.Uvarint(), ident.Outcome(r.Byte()), r.Bytes()
	}
	if n := ident.RootLen(o.Carrier.Birth); r.Failed || n == 0 || n != len(o.Carrier.Birth) || o.Carrier.Ordinal == 0 {
		return false
	}
	switch o.Kind {
	case Commit, Check:
		return true
	case Admit, GiveUp:
		return len(o.PayloadDigest) == 32 && len(o.Holder) > 0
	case Settle:
		return o.Attempt != 0 && (o.Outcome.Accepted() || o.Outcome == ident.Failed)
	}
	return false
}

// viewRoot avoids a copy for each effect. Requests and log entries never change.
func viewRoot(b []byte) ident.Root { return ident.Root(codec.View(b)) }
