package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/cli/incident"
)

// exitLacksRows is the status of an export that has all that the cluster has, when a restore may have lost more.
const exitLacksRows = 3

func writeLacks(w io.Writer, lacks []incident.Lack) {
	const shownTimes = 10
	others := 0
	for _, lack := range lacks {
		if len(lack.Missing) == 0 {
			if others++; others > shownTimes {
				continue
			}
		}
		say(w, "%s.", lack)
	}
	if others > shownTimes {
		say(w, "%s more may lack their last rows too.", count(others-shownTimes, "root"))
	}
}

func newLedgerCommand() *cobra.Command {
	export := &cobra.Command{
		Use:   "export [ROOT...]",
		Short: "Export the effects that roots' carriers made, as JSON Lines or CSV",
		Long: `Export the effects that roots' carriers made or may have made (committed, unknown, abandoned), and their
other calls that reached an upstream (refused, read, not_processed). No export has an upstream's answer.

JSON Lines is exact, and ` + "`rootfence verify --ledger`" + ` holds a whole one against a certificate. In CSV,
a cell that a spreadsheet would run as a formula gets an apostrophe in front.

After a restore it exits 3 if rows may be missing, as they may for any root that was live at the loss.`,
		Example: `  rootfence ledger export run-42 > run-42.jsonl
  rootfence ledger export --label team=billing --since 15m --csv
  rootfence ledger export --from incident --csv --out effects.csv`,
	}
	cluster, output := addClusterFlags(export), addOutputFlags(export)
	selection := addSelectionFlags(export, cluster)
	var asCSV bool
	var path string
	var since timeFlag
	export.Flags().Var(&since, "since", "only the rows since "+timeUsage)
	export.Flags().BoolVar(&asCSV, "csv", false, "write CSV; it is the default if --out ends in .csv")
	export.Flags().StringVar(&path, "out", "",
		"write to this `file`, which appears only once it is all written (default standard output)")
	export.RunE = func(command *cobra.Command, ids []string) error {
		format := incident.JSONLines
		if asCSV && output.json {
			return errors.New("give --csv or --json, not both")
		} else if asCSV || !output.json && strings.HasSuffix(strings.ToLower(path), ".csv") {
			format = incident.CSV
		}
		if since != 0 {
			format = format.Since(int64(since))
		}
		c, set, err := selection.find(command, cluster, ids)
		if err != nil {
			return err
		}
		defer runtime.KeepAlive(heapFloor())
		var lacks []incident.Lack
		if path == "" {
			lacks, err = incident.ExportLedger(command.Context(), c, set, format, command.OutOrStdout())
			if err != nil {
				return fmt.Errorf("the export is incomplete: %w", err)
			}
		} else if err = checkOutFile(path); err == nil {
			err = atomicfile.Fill(path, 0o600, func(file *os.File) (err error) {
				lacks, err = incident.ExportLedger(command.Context(), c, set, format, file)
				return err
			})
		}
		if err == nil && len(lacks) > 0 {
			writeLacks(command.ErrOrStderr(), lacks)
			return ExitError{Code: exitLacksRows}
		}
		return err
	}
	command := newParentCommand("ledger", "Export the ledger")
	command.AddCommand(export)
	return command
}

// heapFloor makes collections rare while it is alive. An export keeps little, so each page would
// otherwise start one. The floor is never touched, and counts towards the heap without using memory.
func heapFloor() []byte { return make([]byte, 64<<20) }

// checkOutFile refuses, before the work is done, a path that a finished file must not be renamed over.
func checkOutFile(path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is a directory, a link or a device; give --out the name of a plain file", path)
	}
	return nil
}
