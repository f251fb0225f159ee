//go:build !linux

package readloop

import (
	"context"
	"net"
)

// Listener returns its argument, since only Linux has loops.
func Listener(_ context.Context, inner net.Listener, _ func(Loop) Worker) (net.Listener, error) {
	return inner, nil
}
