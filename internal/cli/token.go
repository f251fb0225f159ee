package cli

import (
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/client"
)

const tokenVariable = "ROOTFENCE_TOKEN"

// addTokenFlag gives --token to a command, which then does not run without one.
func addTokenFlag(command *cobra.Command, token *string, whose string) {
	command.Flags().StringVar(token, "token", "",
		whose+" token; other users can see a flag, so prefer the variable (default $"+tokenVariable+")")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		// An empty flag is most likely an unset shell variable. It must not fall back on a token with more rights.
		if !command.Flags().Changed("token") {
			*token = os.Getenv(tokenVariable)
		}
		*token = strings.TrimSpace(*token)
		if *token == "" {
			return errors.New("the token is missing or empty; set " + tokenVariable + ", or give --token")
		}
		return nil
	}
}

func newTokenCommand() *cobra.Command {
	var token string
	var services []string
	narrow := &cobra.Command{
		Use:     "narrow --service NAME",
		Short:   "Print a token that works at fewer services, and cannot spawn",
		Long:    "Print a token that works at fewer services, and cannot spawn. It needs no cluster.",
		Example: "  rootfence token narrow --service mail",
		Args:    cobra.NoArgs,
	}
	output := addOutputFlags(narrow)
	addTokenFlag(narrow, &token, "the carrier's")
	narrow.Flags().Var(namesOf(&services), "service", "where it works; repeat it, or separate `names` by commas")
	requireFlags(narrow, "service")
	narrow.RunE = func(command *cobra.Command, _ []string) error {
		narrowed, err := client.Narrow(token, services...)
		if err != nil {
			return err
		}
		return output.printLine(command, map[string]string{"token": narrowed}, "%s", narrowed)
	}
	command := newParentCommand("token", "Narrow a carrier's token")
	command.AddCommand(narrow)
	return command
}
