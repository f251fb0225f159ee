package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/cli/incident"
)

func newCertificateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "certificate [ROOT...]",
		Short: "Fetch and verify the certificates of revoked roots",
		Long: `Fetch and verify the certificates of revoked roots.

With --out it writes them as ` + "`rootfence revoke`" + ` does. Without, it shows one as a delegation
tree or, with --json, prints its signed envelope. After ` + "`rootfence permit amend`" + ` it fetches the
amended certificate, and --revision the ones that it follows.

Exit status: 0 if all are quiescent; 3 if any is not; 1 otherwise.`,
		Example: `  rootfence certificate run-42
  rootfence certificate run-42 --epoch 1 --json > run-42.dsse.json
  rootfence certificate --issuer ci-bot --out incident`,
	}
	cluster, output, trustFile := addClusterFlags(command), addOutputFlags(command), addTrustFlag(command)
	selection, folder := addSelectionFlags(command, cluster), &incident.Folder{}
	command.Flags().StringVar(&folder.Dir, "out", "", "write the certificates into this `directory`")
	seals := command.Flags().Bool("seals", false, "with --out, also write the certificates of their seals")
	revision := command.Flags().Uint32("revision", 0,
		"show the final certificate with this `number`; 0 has no amendments")
	command.Flags().Lookup("revision").DefValue = "the newest"
	command.MarkFlagsMutuallyExclusive("out", "revision")
	command.RunE = func(command *cobra.Command, ids []string) error {
		c, set, err := selection.find(command, cluster, ids, incident.CutStates...)
		if err == nil {
			err = set.CheckCut()
		}
		if err == nil {
			folder.Trust, err = cluster.trust(command.Context(), *trustFile)
		}
		var lacks []incident.Lack
		if err == nil {
			lacks, err = incident.FindLacks(command.Context(), c, set)
		}
		defer writeLacks(command.ErrOrStderr(), lacks)
		switch {
		case err != nil:
			return err
		case folder.Dir != "":
			return saveCertificates(command, output, c, set, folder, *seals)
		case *seals:
			return errors.New("give --out a directory for the certificates of the seals")
		case len(set) > 1:
			return fmt.Errorf("that is %d certificates; give --out a directory for them", len(set))
		}
		fetch := incident.Fetch
		if command.Flags().Changed("revision") {
			fetch = incident.Revision(*revision).Fetch
		}
		envelope, verified, err := fetch(command.Context(), c, folder.Trust, set[0])
		if err != nil {
			return err
		}
		err = output.print(command, json.RawMessage(envelope), verified.WriteTree)
		return withVerdict(err, verified.Verdict == certificate.VerdictQuiescent)
	}
	return command
}

func saveCertificates(
	command *cobra.Command, output *outputFlags, c *client.Client, set incident.Epochs, folder *incident.Folder,
	withSeals bool,
) error {
	if err := folder.Save(command.Context(), c, set); err != nil {
		return err
	}
	var seals []*incident.Saved
	if withSeals {
		found, err := folder.SaveSeals(command.Context(), c, set)
		if err != nil {
			return err
		}
		seals = folder.Saved(found)
	}
	saved := append(folder.Saved(set), seals...)
	err := output.print(command, map[string]any{"certificates": saved}, func(w io.Writer) error {
		writeSaved(w, folder.Dir, folder.Saved(set), seals...)
		return nil
	})
	return withVerdict(err, !slices.ContainsFunc(saved, func(s *incident.Saved) bool {
		return s.Verdict != certificate.VerdictQuiescent
	}))
}

// withVerdict returns err or, without one, the exit status of valid evidence.
func withVerdict(err error, quiescent bool) error {
	if err == nil && !quiescent {
		return ExitError{Code: exitNotQuiescent}
	}
	return err
}
