package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/cli/incident"
)

type bundleFlags struct {
	cluster     *clusterFlags
	selection   *selectionFlags
	since       timeFlag
	until       timeFlag
	path, title string
}

func newBundleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bundle (--incident-id ID | --since TIME | ROOT...) --out FILE",
		Short: "Write an incident's certificates, ledger rows and signed index into one file",
		Long: `Write certificates, their ledger rows and a signed index into one zip file. The file appears only
once it has been verified. An auditor checks it offline with ` + "`rootfence verify FILE --trust TRUSTFILE`" + `.

For --incident-id, or a period, the authority lists the epochs itself. The index says that the list is
whole, and names the epochs that are still pending. Roots that you name in another way must all be final.
Unless they are exactly one incident, the index says that you chose them, and "verify" exits 3.

Exit status: 0 if all are quiescent; 3 if it was written, and any is not, or a restore may have lost
some; 1 if nothing was written.`,
		Example: `  rootfence bundle --incident-id 20260131T090000Z-5f0c1d2e3a4b --out incident.zip
  rootfence bundle --since 2026-01-31T00:00:00Z --until 2026-02-01T00:00:00Z --out day.zip
  rootfence bundle --issuer ci-bot --incident "INC-2291" --out INC-2291.zip`,
	}
	f := &bundleFlags{cluster: addClusterFlags(command)}
	output, trustFile, flags := addOutputFlags(command), addTrustFlag(command), command.Flags()
	f.selection = addSelectionFlags(command, f.cluster)
	flags.Var(&f.since, "since", "every epoch that was revoked since "+timeUsage)
	flags.Var(&f.until, "until", "every epoch that was revoked before "+timeUsage)
	flags.StringVar(&f.path, "out", "", "the zip `file` to write")
	flags.StringVar(&f.title, "incident", "",
		"a title for the signed index (default the revokes' reason, if they share one)")
	requireFlags(command, "out")
	command.RunE = func(command *cobra.Command, ids []string) error {
		trust, err := f.cluster.trust(command.Context(), *trustFile)
		if err := cmp.Or(err, checkOutFile(f.path)); err != nil {
			return err
		}
		defer runtime.KeepAlive(heapFloor())
		bundle, err := f.write(command, trust, ids)
		if err != nil {
			return fmt.Errorf("%w\nnothing was written", err)
		}
		err = output.print(command, bundle, func(w io.Writer) error {
			writeVerifyLine(w, "wrote", "%s", f.path)
			writeBundleSummary(w, bundle)
			return nil
		})
		return withVerdict(err, isQuiescent(bundle) && bundle.Completeness != certificate.CompletenessGaps)
	}
	return command
}

func (f *bundleFlags) write(
	command *cobra.Command, trust *certificate.Trust, ids []string,
) (*certificate.Bundle, error) {
	ways, isPeriod := f.selection.ways(ids), command.Flags().Changed("since") || command.Flags().Changed("until")
	hasDetails := f.selection.column != "" || *f.selection.epoch != 0
	if isPeriod && (ways > 0 || hasDetails) {
		return nil, errors.New("a period has every epoch that was revoked in it, so name no roots beside it")
	}
	if !isPeriod && (f.selection.incidentID == "" || ways > 1 || hasDetails) {
		return f.writeList(command, trust, ids)
	}
	c, err := f.cluster.connect(command.Context())
	if err != nil {
		return nil, err
	}
	request := &apiv1.SignIndexRequest{Incident: f.title, IncidentId: string(f.selection.incidentID)}
	if isPeriod {
		request.SinceMs, request.UntilMs = max(int64(f.since), 1), int64(f.until)
	}
	say(command.ErrOrStderr(), "Gathering the evidence.")
	return incident.WriteWholeBundle(command.Context(), c, trust, request, f.path)
}

func (f *bundleFlags) writeList(
	command *cobra.Command, trust *certificate.Trust, ids []string,
) (*certificate.Bundle, error) {
	for lost := trust.Earlier; lost != nil; lost = lost.Earlier {
		f.selection.lost = append(f.selection.lost, lost.Cluster)
	}
	named, err := f.selection.read(command, f.cluster, ids)
	if err != nil {
		return nil, err
	}
	c, set, err := findSelection(command, f.cluster, named, incident.CutStates...)
	if err != nil {
		return nil, err
	}
	if err := named.List.CheckRestored(command.Context(), c, trust); err != nil {
		return nil, err
	}
	say(command.ErrOrStderr(), "Gathering the evidence of %s.", count(len(set), "root"))
	return incident.WriteBundle(command.Context(), c, trust, set, cmp.Or(f.title, sharedReason(set)), f.path)
}

func sharedReason(set incident.Epochs) string {
	if slices.ContainsFunc(set, func(r *apiv1.Revocation) bool { return r.Reason != set[0].Reason }) {
		return ""
	}
	return set[0].Reason
}
