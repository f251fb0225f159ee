package rpcserver

import (
	"errors"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"

	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

func toConnect(err error) *connect.Error {
	e := rpc.Detail(err)
	plain := connect.NewError(connect.Code(rpc.Code(reason.Reason(e.Reason))), e.Message)
	if packed, err := connectproto.NewErrorDetail(e); err == nil {
		return plain.WithDetail(packed)
	}
	return plain
}

// unknownMethod is what an Observer hears for a call that does not exist, whose name the caller chose.
const unknownMethod = "unknown"

var errEvicted = reason.Overloaded.Errorf("the connection was closed to make room; send less at once")

var errTooLarge = reason.TooLarge.Errorf("the request has more than %d bytes; split it", limits.Message)

var errCompressed = reason.Invalid.Errorf("a gRPC message is marked as compressed; send it with no compression")

var errCutShort = reason.Invalid.Errorf("the stream ended in the middle of a message; send that again, whole")

// unreadable gives a reason to a decoder's error.
func unreadable(cause error) error {
	if refusal, ok := errors.AsType[*reason.Error](cause); ok {
		return refusal
	}
	return reason.Invalid.Errorf("the request cannot be read (%.300s); "+
		"check its syntax, and its fields' names and types", cause.Error())
}

func errNoSuchCall(path string) error {
	return reason.NotFound.Errorf("there is no call %.100q; "+
		"use /rootfence.v1.SERVICE/METHOD, such as /rootfence.v1.Sink/Commit", path)
}
