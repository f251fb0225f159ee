// Package diskreserve tells a request's handler how much disk its server must keep free.
package diskreserve

import "context"

type key struct{}

// NewContext returns a context for the requests of a server that needs so many free bytes.
func NewContext(ctx context.Context, bytes func() int64) context.Context {
	return context.WithValue(ctx, key{}, bytes)
}

// Bytes returns what the request's server needs now, or 0.
func Bytes(ctx context.Context) int64 {
	if bytes, _ := ctx.Value(key{}).(func() int64); bytes != nil {
		return bytes()
	}
	return 0
}
