package cli

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/cli/incident"
)

func newBundleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bundle [ROOT...] --out FILE",
		Short: "Write an incident's certificates, ledger rows and signed index into one file",
		Long: `Write an incident's certificates, their ledger rows and a signed index into one zip file.

Every revoke must be final. The file appears only once it has been verified. An auditor
checks it offline with ` + "`rootfence verify FILE --trust TRUSTFILE`" + `.

Exit status: 0 if all are quiescent; 3 if it was written, and any is not; 1 if nothing was written.`,
		Example: `  rootfence bundle --from incident --out incident.zip
  rootfence bundle --issuer ci-bot --incident "INC-2291" --out INC-2291.zip`,
	}
	cluster, output, trustFile := addClusterFlags(command), addOutputFlags(command), addTrustFlag(command)
	selection := addSelectionFlags(command, cluster)
	var path, title string
	command.Flags().StringVar(&path, "out", "", "the zip `file` to write")
	command.Flags().StringVar(&title, "incident", "",
		"what the set is, for the signed index (default the revokes' reason, if they share one)")
	requireFlags(command, "out")
	command.RunE = func(command *cobra.Command, ids []string) error {
		trust, err := cluster.trust(command.Context(), *trustFile)
		if err != nil {
			return err
		}
		for lost := trust.Earlier; lost != nil; lost = lost.Earlier {
			selection.lost = append(selection.lost, lost.Cluster)
		}
		named, err := selection.read(command, cluster, ids)
		if err != nil {
			return err
		}
		c, set, err := findSelection(command, cluster, named, incident.CutStates...)
		if err := cmp.Or(err, checkOutFile(path)); err != nil {
			return err
		}
		if err := named.List.CheckRestored(command.Context(), c, trust); err != nil {
			return err
		}
		defer runtime.KeepAlive(heapFloor())
		say(command.ErrOrStderr(), "Gathering the evidence of %s.", count(len(set), "root"))
		bundle, err := incident.WriteBundle(command.Context(), c, trust, set, cmp.Or(title, sharedReason(set)), path)
		if err != nil {
			return fmt.Errorf("%w\nnothing was written", err)
		}
		err = output.print(command, bundle, func(w io.Writer) error {
			writeVerifyLine(w, "wrote", "%s", path)
			writeBundleSummary(w, bundle)
			return nil
		})
		return withVerdict(err, !slices.ContainsFunc(bundle.Summaries, func(s certificate.Summary) bool {
			return s.Verdict != certificate.VerdictQuiescent
		}))
	}
	return command
}

func sharedReason(set incident.Epochs) string {
	if slices.ContainsFunc(set, func(r *apiv1.Revocation) bool { return r.Reason != set[0].Reason }) {
		return ""
	}
	return set[0].Reason
}
