package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/internal/dev/standin"
)

func newUpstreamCommand() *cobra.Command {
	var listen, dir string
	var allowRemote bool
	command := &cobra.Command{
		Use:   "upstream --dir DIR",
		Short: "Run the outside world of the mail and jobs stand-ins",
		Long: `Run the process that a stand-in with the handler "upstream" acts on. It keeps its own
record of what really happened, which the drill holds against the ledger and the certificates.

dev, demo and drill start it for you. It is for tests: it has no keys and no TLS.`,
		Example: "  rootfence upstream --listen 127.0.0.1:7500 --dir /tmp/mail",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if dir == "" {
				return fmt.Errorf("--dir is missing; name a directory for the record")
			}
			listener, err := standin.ListenUpstream(listen, allowRemote)
			if err != nil {
				return err
			}
			// Many stand-ins share a machine with the product, and with more threads each spends its time waking them.
			runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 4))
			fmt.Fprintln(command.OutOrStdout(), "listening on", listener.Addr())
			return standin.ServeUpstream(command.Context(), listener, dir)
		},
	}
	command.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "the `address` to listen on")
	command.Flags().StringVar(&dir, "dir", "", "the `directory` of the record, which is created or continued")
	command.Flags().BoolVar(&allowRemote, "allow-remote", false, "allow an address that other machines can reach")
	return command
}
