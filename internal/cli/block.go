package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/reason"
)

// setBlock blocks the labels, and returns the epochs that this has cut.
func (r *revokeCommand) setBlock(command *cobra.Command, c *client.Client) (incident.Epochs, error) {
	request := &apiv1.RevokeRequest{Labels: r.selection.labels, Reason: r.reason, Block: true, WaitMs: new(uint32)}
	done, err := incident.Patiently(command.Context(), c.Revoke, request)
	cut := done.GetRevocations()
	if errors.Is(err, reason.Pending) || errors.Is(err, reason.Forced) {
		cut, err = reason.ToProto(err).Revocations, nil
	}
	if err != nil {
		return nil, fmt.Errorf("the labels may not be blocked, so run this again: %w", err)
	}
	r.blocked = r.selection.labels
	return cut, nil
}

// blockAndExtend carries out --block, and adds to the plan the roots that were created since it was made.
func (r *revokeCommand) blockAndExtend(command *cobra.Command, c *client.Client, plan *incident.Plan) error {
	if !r.block {
		return nil
	}
	// A block waits for every shard, which these cuts must not. If this fails, the revoke's next round says why.
	_ = incident.Revoke(command.Context(), c, plan.Epochs, r.reason, 0)
	cut, err := r.setBlock(command, c)
	known := len(plan.Epochs)
	if plan.Include(cut); len(plan.Epochs) > known {
		return plan.Confirm()
	}
	return err
}

// blockAhead is a revoke with --block of labels that no root has yet.
func (r *revokeCommand) blockAhead(command *cobra.Command, c *client.Client) error {
	say(command.ErrOrStderr(), "No root with these labels is still to be revoked.")
	if !r.dryRun {
		if !r.yes {
			if err := confirm(command, "Block "+selector.Spell(r.selection.labels)+"?"); err != nil {
				return fmt.Errorf("%w\nnothing was blocked", err)
			}
		}
		cut, err := r.setBlock(command, c)
		if err != nil {
			return err
		}
		if len(cut) > 0 { // They were created in the meantime, and are followed like any others.
			r.yes, r.block, r.cutByBlock = true, false, cut.List("the block")
			return r.run(command, nil)
		}
	}
	report := r.cluster.report(command.Context(), nil)
	report.Blocked = r.blocked
	return errors.Join(r.output.print(command, report, report.writeText), r.checkResemblance(command, c))
}

// checkResemblance is for a block, which succeeds although no root matches. It fails if live roots have
// nearly the same labels.
func (r *revokeCommand) checkResemblance(command *cobra.Command, c *client.Client) error {
	similar, err := incident.Resembling(command.Context(), c, r.selection.labels)
	if err != nil {
		return fmt.Errorf("no live root has these labels, and those with similar ones could not be looked for: %w", err)
	}
	if len(similar) == 0 {
		return nil
	}
	return fmt.Errorf("these labels stop nothing, and %s with similar ones can still act: %s has %s\n"+
		"if you meant those, give the labels as they are spelled here, "+
		"and lift the other block with `rootfence unblock`",
		count(len(similar), "root"), revocation.Name(similar[0]), selector.Spell(similar[0].Labels))
}

func newBlocksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "blocks",
		Short:   "List the labels with which no root can be created",
		Long:    "List the labels with which no root can be created, newest first. `revoke --block` adds to them.",
		Example: "  rootfence blocks",
		Args:    cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		list, err := call(command.Context(), cluster, (*client.Client).ListBlocks, &apiv1.ListBlocksRequest{})
		if err != nil {
			return err
		}
		return printList(command, output, list.Blocks, func(rows *table, b *apiv1.Block) {
			rows.row(selector.Spell(b.Labels), b.BlockedAt, b.BlockedBy, b.Reason)
		}, "LABELS", "BLOCKED", "BY", "REASON")
	}
	return command
}

func newUnblockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "unblock --label NAME=VALUE",
		Short:   "Lift a block, so that roots with its labels can be created again",
		Long:    "Lift a block, so that roots with its labels can be created again. What it revoked stays revoked.",
		Example: "  rootfence unblock --label user=ada",
		Args:    cobra.NoArgs,
	}
	cluster, output := addClusterFlags(command), addOutputFlags(command)
	request := &apiv1.UnblockRequest{Labels: map[string]string{}}
	command.Flags().Var(labelsFlag(request.Labels), "label", "a label of the block; give each that it has")
	requireFlags(command, "label")
	command.RunE = func(command *cobra.Command, _ []string) error {
		lifted, err := call(command.Context(), cluster, (*client.Client).Unblock, request)
		if err != nil {
			return err
		}
		return output.print(command, lifted, func(w io.Writer) error {
			say(w, "Lifted the block of %s.", selector.Spell(request.Labels))
			for _, b := range lifted.Remaining {
				say(w, "Such roots are still refused by the block of %s.", selector.Spell(b.Labels))
			}
			return nil
		})
	}
	return command
}
