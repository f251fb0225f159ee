//go:build !linux

package readloop

import (
	"context"
	"net"
	"time"
)

// Listener returns its argument, since only Linux has loops.
func Listener(_ context.Context, inner net.Listener, _ func(Loop) Worker) (net.Listener, error) {
	return inner, nil
}

// Delay returns 0.
func Delay(net.Listener) time.Duration { return 0 }
