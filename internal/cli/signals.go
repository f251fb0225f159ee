package cli

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/internal/base/hangup"
)

// servers ignore SIGHUP. Log rotation signals every machine at about the same time, so a clean stop would be an outage.
var servers = []string{"rootfence serve", "rootfence edge", "rootfence mcp"}

// untilStopped returns a context that ends at the first signal that stops the command. After that, SIGINT or SIGTERM
// ends the process at once. SIGHUP never does, since a terminal that closes sends it more than once.
func untilStopped(command *cobra.Command) (_ context.Context, release func()) {
	stops := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !slices.Contains(servers, command.CommandPath()) && !signal.Ignored(syscall.SIGHUP) {
		stops = append(stops, syscall.SIGHUP)
	}
	releaseHangup := hangup.Survive()
	ctx, stop := signal.NotifyContext(context.Background(), stops...)
	context.AfterFunc(ctx, stop)
	var exit sync.RWMutex
	return context.WithValue(ctx, exitKey{}, &exit), func() {
		stop()
		exit.Lock()
		releaseHangup()
	}
}

// exitKey has a lock in a command's context. The process takes it for good before it exits.
type exitKey struct{}

// finishBeforeExit runs work that must not be cut off by the end of the command, and so needs a timeout of its own.
// It does nothing if the process is already about to exit.
func finishBeforeExit(ctx context.Context, work func(context.Context)) {
	if exit, ok := ctx.Value(exitKey{}).(*sync.RWMutex); ok {
		if !exit.TryRLock() {
			return
		}
		defer exit.RUnlock()
	}
	work(context.WithoutCancel(ctx))
}
