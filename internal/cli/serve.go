package cli

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/hosting"
	"github.com/rootfence/rootfence/internal/server/node"
	"github.com/rootfence/rootfence/sinknode"
)

func newServeCommand() *cobra.Command {
	var configPath string
	var level slog.Level
	command := &cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run one node",
		Long: `Run one node until SIGINT or SIGTERM, logging to standard error.

It never creates a group. A node of a new cluster needs "rootfence bootstrap"
first, and one that has lost its disk catches up from its peers.`,
		Example: "  rootfence serve --config /etc/rootfence/sink-0/node.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			slog.SetDefault(slog.New(slog.NewTextHandler(serverLog(command), &slog.HandlerOptions{Level: level})))
			c, err := config.Load(configPath)
			if err != nil {
				return err
			}
			if err := node.SetTimerSlack(time.Duration(c.Runtime.TimerSlackMicros) * time.Microsecond); err != nil {
				slog.Warn("running with the default timer slack, which costs more CPU", "error", err)
			}
			return sinknode.Run(command.Context(), configPath, implementBuiltIn)
		},
	}
	addConfigFlag(command, &configPath)
	addLogLevelFlag(command, &level)
	return command
}

func addLogLevelFlag(command *cobra.Command, level *slog.Level) {
	command.Flags().TextVar(level, "log-level", slog.LevelInfo,
		"the least `level` that is logged: debug, info, warn or error")
}

func addConfigFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "config", "", "the node's node.json `FILE`")
	requireFlags(command, "config")
	cobra.CheckErr(command.MarkFlagFilename("config", "json"))
}

// implementBuiltIn gives a service the code that its handler names.
func implementBuiltIn(s sinknode.Service) (sinknode.Implementation, error) {
	switch {
	case s.Handler == local.HandlerHTTP:
		return hosting.Proxy(s)
	case s.Handler == "":
		return sinknode.Implementation{}, nil
	case standin.CallsUpstream(s.Handler) && s.Upstream == "":
		return sinknode.Implementation{}, fmt.Errorf("the handler %q has no upstream; set its address", s.Handler)
	case s.Handler == standin.HandlerUpstream:
		return sinknode.Implementation{Upstream: standin.Upstream(s.Upstream)}, nil
	case s.Handler == standin.HandlerUnresolved:
		return sinknode.Implementation{Upstream: standin.UnresolvedUpstream(s.Upstream)}, nil
	}
	if atomic := standin.Atomic(s.Handler); atomic != nil {
		return sinknode.Implementation{Atomic: atomic}, nil
	}
	return sinknode.Implementation{}, fmt.Errorf(
		"this program has no handler %q; use http, payments, tickets, generic or upstream, "+
			"or run the program that embeds it", s.Handler)
}
