package plainjson

import (
	"encoding/base64"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Append appends the message as protojson's EmitDefaultValues spells it, unless it declines the message.
func Append(to []byte, m protoreflect.Message) (_ []byte, ok bool) {
	to, ok = append(to, '{'), true
	fields, start := m.Descriptor().Fields(), len(to)
	for i := 0; i < fields.Len() && ok; i++ {
		d := fields.Get(i)
		if d.HasPresence() && !m.Has(d) {
			continue
		}
		if !isPlain(d) {
			return to, false
		}
		if len(to) > start {
			to = append(to, ',')
		}
		if to = append(append(append(to, '"'), d.JSONName()...), `":`...); d.IsList() {
			to, ok = appendList(to, d.Kind(), m.Get(d).List())
		} else {
			to, ok = appendValue(to, d.Kind(), m.Get(d))
		}
	}
	return append(to, '}'), ok
}

func appendList(to []byte, kind protoreflect.Kind, list protoreflect.List) (_ []byte, ok bool) {
	to, ok = append(to, '['), true
	for i := 0; i < list.Len() && ok; i++ {
		if i > 0 {
			to = append(to, ',')
		}
		to, ok = appendValue(to, kind, list.Get(i))
	}
	return append(to, ']'), ok
}

func appendValue(to []byte, kind protoreflect.Kind, value protoreflect.Value) (_ []byte, ok bool) {
	switch kind { //nolint:exhaustive // The others are declined.
	case protoreflect.StringKind:
		quoted, err := jsontext.AppendQuote(to, value.String())
		return quoted, err == nil
	case protoreflect.BytesKind:
		return append(base64.StdEncoding.AppendEncode(append(to, '"'), value.Bytes()), '"'), true
	case protoreflect.BoolKind:
		return strconv.AppendBool(to, value.Bool()), true
	case protoreflect.Uint32Kind:
		return strconv.AppendUint(to, value.Uint(), 10), true
	case protoreflect.Sint32Kind:
		return strconv.AppendInt(to, value.Int(), 10), true
	case protoreflect.Int64Kind:
		return append(strconv.AppendInt(append(to, '"'), value.Int(), 10), '"'), true
	case protoreflect.MessageKind:
		return Append(to, value.Message())
	}
	return to, false
}
