package cli

import (
	"errors"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

// millisecondsFlag is a duration for a field of the API in which 0 means that none was given.
type millisecondsFlag uint32

func (f *millisecondsFlag) Type() string { return "duration" }

func (f *millisecondsFlag) String() string {
	if *f == 0 {
		return "0"
	}
	return (time.Duration(*f) * time.Millisecond).String()
}

func (f *millisecondsFlag) Set(text string) error {
	d, err := time.ParseDuration(text)
	if err != nil || d < time.Millisecond || d.Milliseconds() > math.MaxUint32 {
		return errors.New("give a time from 1ms to 1193h, such as 30s or 5m")
	}
	*f = millisecondsFlag(d.Milliseconds())
	return nil
}

// addWaitFlag adds --wait to a command that makes one call, and returns its value.
func addWaitFlag(command *cobra.Command) *uint32 {
	waitMs := uint32(time.Minute.Milliseconds())
	command.Flags().Var((*millisecondsFlag)(&waitMs), "wait",
		"stop waiting after this long, at most 5m; the cluster goes on")
	return &waitMs
}

// notAcknowledged gives PENDING and FORCED the exit status that they have after a revoke.
func notAcknowledged(err error) error {
	if errors.Is(err, reason.Pending) || errors.Is(err, reason.Forced) {
		return ExitError{Code: exitNotAcknowledged, Err: err}
	}
	return err
}

func newRenewCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "renew ROOT",
		Short:   "Put off the expiry of a root that was created with --ttl",
		Example: "  rootfence root renew run-42 --epoch 1 --ttl 5m",
	}
	var ttlMs uint32
	command.Flags().Var((*millisecondsFlag)(&ttlMs), "ttl", "how long from now it lives (default as at its creation)")
	return newEpochCommand(command, cluster, func(command *cobra.Command, epoch *apiv1.RootEpoch) error {
		request := &apiv1.RenewRequest{Root: epoch.Root, Epoch: epoch.Epoch, TtlMs: ttlMs}
		renewed, err := call(command.Context(), cluster, (*client.Client).Renew, request)
		if err != nil {
			return err
		}
		return output.printLine(command, renewed, "%s/%d expires at %s", renewed.Root, renewed.Epoch, renewed.ExpiresAt)
	})
}

func newFinishCommand(cluster *clusterFlags, output *outputFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "finish",
		Short: "End a run with its root's own token, and no key",
		Long: `End a run with its root's own token, and no key. It is a revoke, with the reason "finished".

Exit status: 0 if it is acknowledged; 3 if it is cut, but pending or forced; 1 otherwise.`,
		Example: `  rootfence root finish --token "$ROOT_TOKEN"`,
		Args:    cobra.NoArgs,
	}
	request := &apiv1.FinishRequest{WaitMs: addWaitFlag(command)}
	addTokenFlag(command, &request.Token, "the root's")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, err := cluster.connect(command.Context())
		if err != nil {
			return err
		}
		ended, err := c.Finish(command.Context(), request)
		if err != nil {
			return notAcknowledged(err)
		}
		state := ended.Revocations[0]
		return output.printLine(command, ended, "%s is %s", incident.Name(state), revocation.Describe(state))
	}
	return command
}
