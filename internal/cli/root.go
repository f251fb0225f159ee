// Package cli holds the commands of the rootfence program, one to a file.
//
// A command's context ends at the first signal that stops it (signals.go), and the command then stops cleanly.
package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/base/logqueue"
	"github.com/rootfence/rootfence/internal/base/release"
	"github.com/rootfence/rootfence/internal/cli/incident"
)

// ExitError sets a command's exit status. With a nil Err, nothing is printed.
type ExitError struct {
	Code int
	Err  error
}

func (e ExitError) Error() string {
	if e.Err == nil {
		return fmt.Sprintf("exit status %d", e.Code)
	}
	return e.Err.Error()
}

func (e ExitError) Unwrap() error { return e.Err }

// Main runs the command that the arguments name, and returns its exit status.
func Main(args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, _, _ := root.Find(args) // ExecuteContext reports an unknown command.
	ctx, release := untilStopped(command)
	defer release()
	err := refuseFlagsAsValues(command, args)
	if err == nil {
		refuseSecondValues(command)
		err = root.ExecuteContext(ctx)
	}
	if queue, ok := root.ErrOrStderr().(*logqueue.Writer); ok {
		defer queue.Flush()
	}
	if err == nil {
		return 0
	}
	status := exitStatus(err)
	if exit, ok := errors.AsType[ExitError](err); ok && exit.Err == nil && exit.Error() == err.Error() {
		return status
	}
	for line := range strings.SplitSeq("rootfence: "+incident.Redact(err.Error()), "\n") {
		root.PrintErrln(certificate.Printable(strings.ReplaceAll(line, "\t", "  ")))
	}
	return status
}

// exitStatus gives 1 to joined errors of which any has no status of its own: an answer must not hide a failure.
func exitStatus(err error) (status int) {
	switch err := err.(type) { //nolint:errorlint // It walks the tree itself.
	case ExitError:
		return err.Code
	case interface{ Unwrap() error }:
		return exitStatus(err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, joined := range err.Unwrap() {
			if status = exitStatus(joined); status == 1 {
				break
			}
		}
		return status
	}
	return 1
}

// serverLog returns the standard error of a command that serves, and must go on whatever becomes of its reader.
func serverLog(command *cobra.Command) io.Writer {
	queue := logqueue.New(command.ErrOrStderr())
	command.Root().SetErr(queue)
	return queue
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "rootfence",
		Short:         "Revoke a fleet of delegated agents, and get a certificate that it has stopped",
		SilenceUsage:  true,
		SilenceErrors: true,
		Version:       release.Version,
	}
	root.PersistentPreRunE = refuseEmptyFlags
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %s --help", err, command.CommandPath())
	})
	addGroup(root, "Revoke, and prove it", newRevokeCommand(), newRevocationCommand(), newIncidentCommand(),
		newCertificateCommand(), newLedgerCommand(), newBundleCommand(), newVerifyCommand())
	addGroup(root, "Pause and block", newSuspendCommand(), newResumeCommand(), newBlocksCommand(), newUnblockCommand())
	addGroup(root, "Roots, carriers and effects", newRootsCommand(), newSpawnCommand(), newFinishCarrierCommand(),
		newRebindCommand(), newTopCommand(),
		newTokenCommand(), newCommitCommand(), newPermitCommand())
	addGroup(root, "Run a cluster",
		newDevCommand(),
		newInitCommand(),
		newBootstrapCommand(),
		newAdoptCommand(),
		newServeCommand(),
		newEdgeCommand(),
		newKubernetesCommand(),
		newMCPCommand(),
		newDemoCommand(),
		newDrillCommand(),
		newStatusCommand(),
		newNodeCommand(),
		newServiceCommand(),
		newKeyCommand(),
		newIdentityCommand(),
		newLoginCommand(),
		newLogoutCommand(),
		newWebhookCommand(),
		newProviderCommand(),
		newAuditCommand(),
		newRotateCommand(),
		newArchiveCommand(),
		newUpstreamCommand(),
	)
	return root
}

// addGroup lists commands under a title in the help.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}
