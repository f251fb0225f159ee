package certificate

import (
	"bytes"
	"cmp"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// noCarriers cannot occur inside a string, where its quotes would be escaped. As a label it has no brackets.
const noCarriers = `"carriers":[]`

// writeStatement writes the bytes that package json would. Unless they are packed, it spells the carriers itself,
// since they are nearly all of a certificate, and reflection would take as long as the signature.
func writeStatement(buffer *bytes.Buffer, s *statement) error {
	rest, start := *s, buffer.Len()
	if s.Predicate.Manifest != nil {
		rest.Predicate.Scopes, rest.Predicate.Carriers = nil, nil
		return json.MarshalWrite(buffer, &rest, json.Deterministic(true))
	}
	rest.Predicate.Carriers = []Carrier{}
	if err := json.MarshalWrite(buffer, &rest, json.Deterministic(true)); err != nil {
		return err
	}
	at := start + bytes.Index(buffer.Bytes()[start:], []byte(noCarriers)) + len(noCarriers) - 1
	tail := payloads.Get().(*bytes.Buffer)
	defer payloads.Put(tail)
	tail.Reset()
	tail.Write(buffer.Bytes()[at:])
	buffer.Truncate(at)
	var w carrierWriter
	for i := range s.Predicate.Carriers {
		w.text = buffer.AvailableBuffer()
		if i > 0 {
			w.text = append(w.text, ',')
		}
		w.carrier(&s.Predicate.Carriers[i])
		buffer.Write(w.text)
	}
	buffer.Write(tail.Bytes())
	return w.err
}

type carrierWriter struct {
	text []byte
	err  error
}

func (w *carrierWriter) carrier(c *Carrier) {
	w.string(`{"id":`, c.ID)
	w.string(`,"name":`, c.Name)
	w.string(`,"parent":`, c.Parent)
	w.string(`,"kind":`, c.Kind)
	w.text = strconv.AppendInt(append(w.text, `,"scope":`...), int64(c.Scope), 10)
	if c.Shared {
		w.text = append(w.text, `,"shared":true`...)
	}
	w.string(`,"bucket":`, string(c.Bucket))
	if c.Ended != "" {
		w.string(`,"ended":`, string(c.Ended))
	}
	w.text = strconv.AppendUint(append(w.text, `,"accepted":`...), c.Accepted, 10)
	w.unlessZero(`,"refused":`, c.Refused)
	w.unlessZero(`,"read":`, c.Read)
	w.unlessZero(`,"notProcessed":`, c.NotProcessed)
	w.unlessZero(`,"unknown":`, c.Unknown)
	w.unlessZero(`,"abandoned":`, c.Abandoned)
	w.string(`,"reboundTo":`, c.ReboundTo)
	w.unlessZero(`,"reboundToEpoch":`, uint64(c.ReboundToEpoch))
	w.string(`,"why":`, c.Why)
	w.text = append(w.text, '}')
}

func (w *carrierWriter) string(name, value string) {
	w.text = append(w.text, name...)
	for i := range len(value) {
		if c := value[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			var err error
			w.text, err = jsontext.AppendQuote(w.text, value)
			w.err = cmp.Or(w.err, err)
			return
		}
	}
	w.text = append(append(append(w.text, '"'), value...), '"')
}

func (w *carrierWriter) unlessZero(name string, n uint64) {
	if n != 0 {
		w.text = strconv.AppendUint(append(w.text, name...), n, 10)
	}
}
