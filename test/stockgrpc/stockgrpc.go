// Package stockgrpc is what a program needs to call a node with grpc-go's own client, as docs/api.md describes.
package stockgrpc

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// DialOptions lets a client take the largest reply, as a message or as an error's details. It sets no credentials.
func DialOptions() []grpc.DialOption {
	const maxReply = 256 << 20
	return []grpc.DialOption{
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReply), grpc.MaxCallSendMsgSize(limits.Message)),
		grpc.WithMaxHeaderListSize(maxReply),
	}
}

// Error returns a client's error as a *reason.Error, or nil for nil.
//
// It speaks of the one call or message that failed. When a stream breaks, the
// calls that were already sent on it are OUTCOME_UNKNOWN, whatever this says.
func Error(err error) error {
	if _, has := errors.AsType[*reason.Error](err); has || err == nil {
		return err
	}
	if detail := detailOf(err); detail != nil {
		return reason.FromProto(detail)
	}
	s := status.Convert(err)
	switch {
	case s.Code() == codes.Unavailable && neverConnected(s.Message()):
		return reason.Unavailable.Errorf("the node cannot be reached (%s); try again, or try another node", s.Message())
	case s.Code() == codes.ResourceExhausted && strings.Contains(s.Message(), "trying to send message larger than max"):
		return reason.TooLarge.Errorf("the request was not sent (%s); split it", s.Message())
	case s.Code() == codes.Internal &&
		strings.Contains(s.Message(), "error while marshaling: string field contains invalid UTF-8"):
		return reason.Invalid.Errorf("the request was not sent, because a text field is not UTF-8; send plain text")
	case s.Code() == codes.Unimplemented:
		return reason.NotFound.Errorf("the server does not know this call (%s); check the node's URL and version",
			s.Message())
	case s.Code() == codes.Canceled || errors.Is(err, context.Canceled):
		return reason.OutcomeUnknown.Errorf("the call was canceled before its answer came; try again with the same key")
	}
	return reason.OutcomeUnknown.Errorf("no answer came (%s); try again with the same key", s.Message())
}

func detailOf(err error) *apiv1.Error {
	for _, d := range status.Convert(err).Details() {
		if e, ok := d.(*apiv1.Error); ok && e.Reason != "" {
			return e
		}
	}
	return nil
}

// neverConnected recognizes the ways in which grpc-go fails to open a
// connection. It has no error type for them. If a release rewords one, the
// error becomes OUTCOME_UNKNOWN, which is safe.
func neverConnected(message string) bool {
	return strings.Contains(message, "transport: Error while dialing") ||
		strings.Contains(message, "transport: authentication handshake failed") ||
		strings.Contains(message, "error reading server preface")
}
