package rpc

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

type statuses struct {
	code codes.Code
	http int
}

var statusOf = map[reason.Reason]statuses{
	reason.Revoked:         {codes.PermissionDenied, http.StatusForbidden},
	reason.StaleView:       {codes.Unavailable, http.StatusServiceUnavailable},
	reason.Overloaded:      {codes.ResourceExhausted, http.StatusTooManyRequests},
	reason.Unavailable:     {codes.Unavailable, http.StatusServiceUnavailable},
	reason.Suspended:       {codes.Unavailable, http.StatusServiceUnavailable},
	reason.OutcomeUnknown:  {codes.DeadlineExceeded, http.StatusGatewayTimeout},
	reason.InProgress:      {codes.Aborted, http.StatusConflict},
	reason.Pending:         {codes.DeadlineExceeded, http.StatusGatewayTimeout},
	reason.Forced:          {codes.Aborted, http.StatusConflict},
	reason.Overruled:       {codes.Aborted, http.StatusConflict},
	reason.KeyReused:       {codes.AlreadyExists, http.StatusUnprocessableEntity},
	reason.Invalid:         {codes.InvalidArgument, http.StatusBadRequest},
	reason.TooLarge:        {codes.InvalidArgument, http.StatusRequestEntityTooLarge},
	reason.NotFound:        {codes.NotFound, http.StatusNotFound},
	reason.Unauthenticated: {codes.Unauthenticated, http.StatusUnauthorized},
	reason.Forbidden:       {codes.PermissionDenied, http.StatusForbidden},

	// Clients retry a 5xx or a 409, and take a 410 to mean that the resource is gone.
	reason.AnswerUnavailable: {codes.FailedPrecondition, http.StatusFailedDependency},
}

func statusesOf(r reason.Reason) statuses {
	if s, ok := statusOf[r]; ok {
		return s
	}
	return statusOf[reason.OutcomeUnknown]
}

// Code returns the status for gRPC and Connect.
func Code(r reason.Reason) codes.Code { return statusesOf(r).code }

// HTTPStatus returns the status for plain HTTP, such as the reverse proxy's.
// Connect derives its own from the gRPC code, and so has no 413 or 422.
func HTTPStatus(r reason.Reason) int { return statusesOf(r).http }

// Detail returns err as it travels. Protobuf refuses text that is not UTF-8, which an upstream's error may hold.
func Detail(err error) *apiv1.Error {
	e := reason.ToProto(err)
	e.Message = strings.ToValidUTF8(e.Message, "\uFFFD")
	return e
}

// FromGRPC returns a client's error as a *reason.Error, or nil for nil.
//
// It speaks of the one call or message that failed. When a stream breaks, the
// calls that were already sent on it are OUTCOME_UNKNOWN, whatever this says.
func FromGRPC(err error) error {
	if _, has := errors.AsType[*reason.Error](err); has || err == nil {
		return err
	}
	s := status.Convert(err)
	for _, d := range s.Details() {
		if e, ok := d.(*apiv1.Error); ok && e.Reason != "" {
			return reason.FromProto(e)
		}
	}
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

// neverConnected recognizes the ways in which grpc-go fails to open a
// connection. It has no error type for them. If a release rewords one, the
// error becomes OUTCOME_UNKNOWN, which is safe.
func neverConnected(message string) bool {
	return strings.Contains(message, "transport: Error while dialing") ||
		strings.Contains(message, "transport: authentication handshake failed") ||
		strings.Contains(message, "error reading server preface")
}
