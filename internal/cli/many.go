package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
)

// changesAtOnce bounds the calls of a command that changes many things, one to a call.
const changesAtOnce = 16

// confirmFlags are those of a command that shows what it will change, and asks.
type confirmFlags struct{ yes, dryRun bool }

func addConfirmFlags(command *cobra.Command) *confirmFlags {
	f := &confirmFlags{}
	command.Flags().BoolVarP(&f.yes, "yes", "y", false, "do not ask")
	command.Flags().BoolVar(&f.dryRun, "dry-run", false, "list all that would be changed, and stop")
	return f
}

// confirmRows shows the first items and asks or, in a dry run, prints them all.
func confirmRows[M proto.Message](
	command *cobra.Command, output *outputFlags, f *confirmFlags, question string,
	items []M, addRow func(*table, M), headings ...any,
) (proceed bool, err error) {
	if f.dryRun {
		return false, printList(command, output, items, addRow, headings...)
	}
	rows := newTable(command.ErrOrStderr(), headings...)
	for _, item := range items[:min(len(items), previewRows)] {
		addRow(rows, item)
	}
	if err = rows.flush(); len(items) > previewRows {
		say(command.ErrOrStderr(), "and %d more; --dry-run lists them all", len(items)-previewRows)
	}
	if err == nil && !f.yes {
		err = confirm(command, question)
	}
	if err != nil {
		return false, fmt.Errorf("%w\nnothing was changed", err)
	}
	return true, nil
}

// doEach returns the results of those that succeed, in order.
// One that fails stops no other, and is named among several.
func doEach[Item, Result any](items []Item, name func(Item) string, do func(Item) (Result, error)) ([]Result, error) {
	results, failures := make([]Result, len(items)), make([]error, len(items))
	var calls errgroup.Group
	calls.SetLimit(changesAtOnce)
	for i, item := range items {
		calls.Go(func() error {
			if results[i], failures[i] = do(item); failures[i] != nil && len(items) > 1 {
				failures[i] = fmt.Errorf("%s: %w", name(item), failures[i])
			}
			return nil
		})
	}
	_ = calls.Wait()
	var succeeded []Result
	for i, result := range results {
		if failures[i] == nil {
			succeeded = append(succeeded, result)
		}
	}
	return succeeded, errors.Join(failures...)
}
