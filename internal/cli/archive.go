package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/internal/server/objectstore"
)

var archiveAfterUsage = fmt.Sprintf(
	"how long an ended root, and its upstreams' answers, stay on the nodes (default %v)", config.DefaultArchiveAfter)

func newArchiveCommand() *cobra.Command {
	command := newParentCommand("archive", "Give a cluster an archive, and check one")
	command.AddCommand(newArchiveSetCommand(), newArchiveCheckCommand())
	return command
}

func newArchiveSetCommand() *cobra.Command {
	var dir string
	var after time.Duration
	var acceptLoss bool
	command := &cobra.Command{
		Use:   "set LOCATION --dir DIR",
		Short: "Give a cluster an archive, or change how long roots stay on its nodes",
		Long: `Give a cluster an archive: an s3:// URL, or a directory that this machine and every node share.
It rewrites each node's node.json and keys.json in DIR. Copy those to the nodes, and do a rolling restart.
Without --after, a cluster that has an archive keeps its time.

To move an archive, copy all of it first. This command then leaves a note at the old place, for a restore to find.
The nodes fetch what they have added since the copy when they restart, so keep the old place until
` + "`rootfence archive check`" + ` finds the new one sound.

If the store has lost generation.json, give the same location: the file is written again.`,
		Example: "  rootfence archive set s3://acme-fence/production --after 24h --dir cluster",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			setting, err := config.NewArchive(args[0], after)
			if err != nil {
				return err
			}
			plan, done, err := config.EditPlan(dir)
			if err != nil {
				return err
			}
			var before string
			if plan.Description.Archive != nil {
				before = plan.Description.Archive.Location
				if !command.Flags().Changed("after") {
					setting.AfterMs = plan.Description.Archive.AfterMs
				}
			}
			stays, check := objectstore.Same(setting.Location, before), (*config.Plan).CheckCurrent
			if stays {
				check = (*config.Plan).CheckRevision // It leaves no service behind at another place.
			}
			if !acceptLoss {
				check = planCheck(check).andArchive(setting.Location)
			}
			if err := checkPlanIfUp(command.Context(), command.ErrOrStderr(), check, plan, dir); err != nil {
				return errors.Join(err, done())
			}
			err = generations.SetArchive(command.Context(), plan, dir, setting, acceptLoss)
			if err == nil && acceptLoss {
				err = giveUp(command, plan)
			}
			if err := errors.Join(err, done()); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Ended roots will leave for the archive after %v.\n"+
				"Copy each node.json and keys.json in %s to its node, and do a rolling restart.\n",
				setting.After(), filepath.Dir(config.SettingsPath(dir, "NODE")))
			if setting.MovedFrom != "" && (!acceptLoss || setting.MovedFrom != before && !stays) {
				say(command.OutOrStdout(),
					"Keep %s until `rootfence archive check` finds the new place sound.", setting.MovedFrom)
			}
			return err
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the `DIR` that rootfence init wrote")
	command.Flags().DurationVar(&after, "after", 0, archiveAfterUsage)
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false,
		"give up the archive's place, which is lost, with every root that only it had; the new one may be empty")
	requireFlags(command, "dir")
	cobra.CheckErr(command.MarkFlagDirname("dir"))
	return command
}

func giveUp(command *cobra.Command, plan *config.Plan) error {
	lost, err := generations.GiveUp(command.Context(), plan)
	if err != nil {
		return err
	}
	if lost > 0 {
		say(command.OutOrStdout(), "Gave up the %d objects that the archive lacks so far.", lost)
	}
	// A backup may show a part of the loss, or an earlier one, before the nodes have shown the rest.
	say(command.OutOrStdout(), "If `rootfence archive check` names lost roots once the nodes run with this place, "+
		"run this command again. It then gives those up, so that a check can tell a later loss from them.")
	return nil
}

func newArchiveCheckCommand() *cobra.Command {
	var trustFile string
	var followKeys bool
	command := &cobra.Command{
		Use:   "check LOCATION --trust FILE",
		Short: "Check a whole archive offline",
		Long: `Read a whole archive, and check it with nothing but the cluster's public keys: that no batch is
missing or changed, that every certificate verifies, and that each archived ledger is the one that its
certificate signs. It needs no running cluster, and changes nothing. What a retired key has signed is
counted apart if the file lacks that key, and is a problem only if it is damaged or a restore needs it.

It exits 0 if all is well, 3 if it lists problems, and 1 if it could not check.`,
		Example: "  rootfence archive check /mnt/fence --trust trust.json",
		Args:    cobra.ExactArgs(1),
	}
	output := addOutputFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		report, err := checkArchive(command.Context(), args[0], trustFile, followKeys)
		if err != nil {
			return err
		}
		err = output.print(command, report, func(w io.Writer) error { return writeArchiveReport(w, report) })
		if err == nil && report.ProblemCount > 0 {
			return ExitError{Code: exitNotWell}
		}
		return err
	}
	command.Flags().StringVar(&trustFile, "trust", "", "the cluster's newest trust.json `FILE`")
	command.Flags().BoolVar(&followKeys, "follow-keys", false, followKeysUsage)
	requireFlags(command, "trust")
	return command
}

func checkArchive(ctx context.Context, location, trustFile string, followKeys bool) (*generations.Report, error) {
	trust, trustErr := certificate.ReadTrust(trustFile)
	store, err := objectstore.Open(ctx, location)
	if err := errors.Join(trustErr, err); err != nil {
		return nil, err
	}
	return generations.Check(ctx, store, trust, followKeys)
}

func writeArchiveReport(w io.Writer, r *generations.Report) error {
	say(w, "generations:   %d", r.Generations)
	say(w, "batches:       %d, with %d rows", r.Batches, r.Rows)
	say(w, "certificates:  %d, of which %d with their whole ledger", r.Certificates, r.Ledgers)
	say(w, "audit blocks:  %d", r.AuditBlocks)
	if r.Replaced > 0 {
		say(w, "lost batches:  %d, whose content has been uploaded again", r.Replaced)
	}
	if r.GivenUp > 0 {
		say(w, "given up:      %d objects, whose loss was accepted", r.GivenUp)
	}
	if r.Retired > 0 {
		say(w, "retired:       %d objects, %d of them certificates, are whole and need keys that the trust file lacks",
			r.Retired, r.RetiredCertificates)
	}
	if r.ProblemCount == 0 {
		say(w, "The archive is sound, and has the cluster's history until %s.", timeText(r.KnownUntilMs))
		return nil
	}
	say(w, "The archive has %d problems:", r.ProblemCount)
	writeList(w, r.Problems)
	if r.Advice != "" {
		say(w, "%s", r.Advice)
	}
	if len(r.UnlistedKeys) > 0 {
		say(w, "The trust file lacks the keys %s; %s.", strings.Join(r.UnlistedKeys, ", "), archive.UnlistedAdvice)
	}
	return nil
}

// writeStorage says how long the disks would last, and how the archive keeps up.
func writeStorage(w io.Writer, health *apiv1.Health) {
	var first *apiv1.NodeStatus
	archives := false
	for _, n := range health.Nodes {
		archives = archives || n.Status.GetArchives()
		if n.Status != nil && n.Status.DiskDaysLeft != nil &&
			(first == nil || n.Status.GetDiskDaysLeft() < first.GetDiskDaysLeft()) {
			first = n.Status
		}
	}
	left := "Days of disk left: no limit in sight, since no disk is filling."
	if first != nil {
		left = fmt.Sprintf("At the recent rate, %s has %.1f days of disk left.", first.Name, first.GetDiskDaysLeft())
	}
	if !archives {
		say(w, "There is no archive, so nothing is ever deleted. %s", left)
		return
	}
	if p := health.RestorePoint; p.GetNumber() > 0 {
		say(w, "The newest restore point is %s old, and has been read back.", cmp.Or(ageText(p.AgeMs), "0s"))
	}
	if scrub := health.Scrub; scrub.GetPasses() > 0 {
		say(w, "The archive was last read through at %s.", timeText(scrub.EndedMs))
	}
	var lagMs, waiting uint64
	for _, g := range health.Groups {
		lagMs, waiting = max(lagMs, g.Archive.GetLagMs()), max(waiting, g.Archive.GetWaitingRoots())
	}
	say(w, "The archive's uploads are %s behind, and up to %d ended roots wait in a group. %s",
		cmp.Or(ageText(lagMs), "0s"), waiting, left)
}
