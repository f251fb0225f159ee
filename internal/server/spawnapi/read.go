package spawnapi

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// A spawn is read where it lies, and never becomes a message. These are the fields of a SpawnRequest and a CarrierSpec.
// As in protobuf, they may come in any order, the last of a single field counts, and unknown ones are skipped.
const (
	fieldToken, fieldCarriers                       protowire.Number = 1, rpc.FieldCarriers
	fieldName, fieldKind, fieldServices, fieldAllow protowire.Number = 1, 2, 3, 320
)

// readRequest returns a request's token, and how many children it has.
func readRequest(request []byte) (text string, children int, err error) {
	for len(request) > 0 {
		var f framing.Field
		switch f, request, err = framing.CutField(request); {
		case err != nil, f.Number <= fieldCarriers && f.Type != protowire.BytesType:
			return "", 0, framing.ErrMalformed
		case f.Number == fieldToken:
			text = codec.View(f.Bytes)
		case f.Number == fieldCarriers:
			children++
		}
	}
	return text, children, nil
}

// nextOf returns the first field with that number, and what follows it. The message has one, and is well-formed.
func nextOf(message []byte, number protowire.Number) (value, rest []byte) {
	for len(message) > 0 {
		var f framing.Field
		if f, message, _ = framing.CutField(message); f.Number == number {
			return f.Bytes, message
		}
	}
	panic("spawnapi: a field that was counted is missing")
}

// textsOf returns the strings of a repeated field that has been counted. They share the message's memory.
func textsOf(message []byte, number protowire.Number, count int) []string {
	texts := make([]string, count)
	for i := range texts {
		var text []byte
		text, message = nextOf(message, number)
		texts[i] = codec.View(text)
	}
	return texts
}

// childFields is a CarrierSpec, in the memory of its request.
type childFields struct {
	name, kind string
	services   serviceFields
	// patterns counts those of its scope.
	patterns int
}

// serviceFields is a list of services as it came: that many fields, with their tags.
type serviceFields struct {
	encoded []byte
	count   int
}

// read reuses the memory of the last child's services. It takes the usual ones in one step, where it meets them.
func (c *childFields) read(child []byte, usual serviceFields) error {
	*c = childFields{services: serviceFields{encoded: c.services.encoded[:0]}}
	services := &c.services
	for len(child) > 0 {
		if services.count == 0 && usual.count > 0 && bytes.HasPrefix(child, usual.encoded) {
			*services = serviceFields{append(services.encoded, usual.encoded...), usual.count}
			child = child[len(usual.encoded):]
			continue
		}
		f, rest, err := framing.CutField(child)
		switch {
		case err != nil, (f.Number <= fieldServices || f.Number == fieldAllow) && f.Type != protowire.BytesType:
			return framing.ErrMalformed
		case f.Number == fieldName:
			c.name = codec.View(f.Bytes)
		case f.Number == fieldKind:
			c.kind = codec.View(f.Bytes)
		case f.Number == fieldServices:
			*services = serviceFields{append(services.encoded, child[:len(child)-len(rest)]...), services.count + 1}
		case f.Number == fieldAllow:
			c.patterns++
		}
		child = rest
	}
	return nil
}
