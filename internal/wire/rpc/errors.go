package rpc

import (
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"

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
