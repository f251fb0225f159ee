package cli

import (
	"io"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// pflag's own lists keep the space in "a, b", and so make a value that matches nothing.
func TestNoFlagHasAListParserOfItsOwn(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(command *cobra.Command) {
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() == "stringSlice" {
				t.Errorf("%s --%s must use listOf or namesOf", command.CommandPath(), flag.Name)
			}
		})
		for _, child := range command.Commands() {
			visit(child)
		}
	}
	visit(newRootCommand())
}

func TestAMistypedSubcommandFails(t *testing.T) {
	for _, parent := range newRootCommand().Commands() {
		if parent.HasSubCommands() && Main([]string{parent.Name(), "chek"}, nil, io.Discard, io.Discard) != 1 {
			t.Errorf("`%s chek` does not exit 1", parent.Name())
		}
	}
}
