// Package rpc says how errors and headers travel, over gRPC and over Connect.
//
// A failure carries its reason twice: in the Rootfence-Reason header, and in an
// apiv1.Error detail. The status code is only for software that knows neither.
// A failure without a reason concludes nothing, unless the request provably
// never left the client.
package rpc

import (
	"context"
	"strings"

	"google.golang.org/grpc/metadata"
)

const (
	// ServiceHeader names the service that a Sink call is for, on a node that hosts several.
	ServiceHeader = "Rootfence-Service"
	// KeyHeader carries "Bearer KEY".
	KeyHeader = "Authorization"
)

// Header returns ServiceHeader or KeyHeader of the request that is being served, under gRPC or Connect.
func Header(ctx context.Context, name string) string {
	if values := metadata.ValueFromIncomingContext(ctx, strings.ToLower(name)); len(values) > 0 {
		return values[0]
	}
	return ""
}

// Key returns the bearer key of the request that is being served, or "".
func Key(ctx context.Context) string { return BearerKey(Header(ctx, KeyHeader)) }

// BearerKey returns the key in the value of an Authorization header, or "".
func BearerKey(authorization string) string {
	scheme, key, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(key)
}
