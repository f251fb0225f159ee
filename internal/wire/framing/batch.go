package framing

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// This file puts batches and answers together from encoded parts, and takes them apart, without decoding the parts.

// Op is the method of a batched call. The zero value is a call with no request, or with several.
type Op uint8

// The first four are the numbers of their fields in a SinkCall.
const (
	Commit = Op(rpc.FieldCommit)
	Admit  = Op(rpc.FieldAdmit)
	Check  = Op(rpc.FieldCheck)
	Settle = Op(rpc.FieldSettle)
	Spawn  = Settle + 1
)

const fieldAnswers, fieldLeaders protowire.Number = 1, 2

// Batch returns the kind of frame that carries such calls.
func (op Op) Batch() Kind {
	if op == Spawn {
		return SpawnBatch
	}
	return SinkBatch
}

// Answers returns the kind of frame that answers this kind of batch.
func (k Kind) Answers() Kind { return k - SinkBatch + SinkAnswers }

// Field is one field of an encoded message. It has Value if it is a varint, and Bytes if it has a length.
type Field struct {
	Number protowire.Number
	Type   protowire.Type
	Value  uint64
	Bytes  []byte
}

// CutField returns a message's first field, and the others.
func CutField(message []byte) (f Field, rest []byte, err error) {
	var size int
	if f.Number, f.Type, size = protowire.ConsumeTag(message); size < 0 {
		return Field{}, nil, ErrMalformed
	}
	switch rest = message[size:]; f.Type {
	case protowire.VarintType:
		f.Value, size = protowire.ConsumeVarint(rest)
	case protowire.BytesType:
		f.Bytes, size = protowire.ConsumeBytes(rest)
	default:
		size = protowire.ConsumeFieldValue(f.Number, f.Type, rest)
	}
	if size < 0 {
		return Field{}, nil, ErrMalformed
	}
	return f, rest[size:], nil
}

// CountFields fails unless the whole message is valid fields. The generated decoders also take numbers and lengths
// that overflow, so only after this check do they find the same fields as Peek and CutField.
func CountFields(message []byte) (fields int, err error) {
	for ; len(message) > 0; fields++ {
		_, message, err = CutField(message)
	}
	return fields, err
}

// Peek returns the last field with that number, which is the one that a decoder keeps, or the zero value.
func Peek(message []byte, number protowire.Number) (found Field) {
	for len(message) > 0 {
		var f Field
		if f, message, _ = CutField(message); f.Number == number {
			found = f
		}
	}
	return found
}

// AppendService appends a SinkBatch's service to its body.
func AppendService(body []byte, service string) []byte {
	return protowire.AppendString(protowire.AppendTag(body, rpc.FieldSinkService, protowire.BytesType), service)
}

// AppendBatched appends a call to the body of a batch, given its encoded request.
func AppendBatched(body []byte, op Op, id uint64, request []byte) []byte {
	calls, field := rpc.FieldSinkCalls, protowire.Number(op)
	if op == Spawn {
		calls, field = rpc.FieldSpawnCalls, rpc.FieldSpawn
	}
	body = appendWithID(body, calls, id, 1+protowire.SizeBytes(len(request)))
	return protowire.AppendBytes(protowire.AppendTag(body, field, protowire.BytesType), request)
}

// AppendAnswer appends to the body of either kind of answers. The answer is encoded without its id.
func AppendAnswer(body []byte, id uint64, answer []byte) []byte {
	return append(appendWithID(body, fieldAnswers, id, len(answer)), answer...)
}

// appendWithID starts a message in that field, which has an id and then so many bytes more.
func appendWithID(body []byte, field protowire.Number, id uint64, more int) []byte {
	body = protowire.AppendTag(body, field, protowire.BytesType)
	body = protowire.AppendVarint(body, uint64(1+protowire.SizeVarint(id)+more))
	return protowire.AppendVarint(protowire.AppendTag(body, rpc.FieldID, protowire.VarintType), id)
}

// AppendLeader appends an entry of the map of leaders to the body of either kind of answers.
func AppendLeader(body []byte, group uint32, node uint64) []byte {
	const fieldValue = 2
	body = appendWithID(body, fieldLeaders, uint64(group), 1+protowire.SizeVarint(node))
	return protowire.AppendVarint(protowire.AppendTag(body, fieldValue, protowire.VarintType), node)
}

// EachAnswer passes on each answer in the body of either kind of answers, encoded without its id.
// It relies on the id coming first, as the protocol requires. leader may be nil.
func EachAnswer(body []byte, answer func(id uint64, answer []byte), leader func(group uint32, node uint64)) error {
	for len(body) > 0 {
		f, rest, err := CutField(body)
		if err != nil {
			return err
		}
		switch body = rest; {
		case f.Number == fieldAnswers:
			id, others, err := CutField(f.Bytes)
			if err != nil || id.Number != rpc.FieldID {
				return ErrMalformed
			}
			answer(id.Value, others)
		case f.Number == fieldLeaders && leader != nil:
			leader(uint32(Peek(f.Bytes, 1).Value), Peek(f.Bytes, 2).Value)
		}
	}
	return nil
}
