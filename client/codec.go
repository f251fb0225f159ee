package client

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

func encode(request proto.Message, limit int) ([]byte, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, errNotText(err.Error())
	}
	return body, limits.Count("bytes of request", len(body), limit)
}

func errNotText(cause string) error {
	return reason.Invalid.Errorf("the request cannot be sent (%s); send plain text", cause)
}

// decode may leave the message pointing into the encoded bytes.
func decode(encoded []byte, into proto.Message) (err error) {
	if fast, ok := into.(interface{ UnmarshalVTUnsafe([]byte) error }); ok {
		proto.Reset(into)
		err = fast.UnmarshalVTUnsafe(encoded)
	} else {
		err = proto.Unmarshal(encoded, into)
	}
	if err != nil {
		return reason.OutcomeUnknown.Errorf(
			"the node's answer cannot be read (%v); check the versions of client and cluster", err)
	}
	return nil
}

func sinkAnswer(encoded []byte, err error) (*apiv1.SinkAnswer, error) {
	if err != nil {
		return nil, err
	}
	a := &apiv1.SinkAnswer{}
	if err := decode(bytes.Clone(encoded), a); err != nil {
		return nil, err
	}
	return a, nil
}

func decodeError(encoded []byte) error {
	var e apiv1.Error
	if err := decode(bytes.Clone(encoded), &e); err != nil {
		return err
	}
	e.Reason = cmp.Or(e.Reason, string(reason.OutcomeUnknown))
	return reason.FromProto(&e)
}

// errorField returns the place of the error in each answer to that kind of batch.
func errorField(batch framing.Kind) protowire.Number {
	const inSinkAnswer, inSpawnAnswer = 2, 3
	if batch == framing.SpawnBatch {
		return inSpawnAnswer
	}
	return inSinkAnswer
}

// errorIn returns an answer's error, or nil.
func errorIn(batch framing.Kind, answer []byte) error {
	if f := framing.Peek(answer, errorField(batch)); f.Number != 0 {
		return decodeError(f.Bytes)
	}
	return nil
}

func messageOf(err error) string { return reason.ToProto(err).GetMessage() }
