package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/rootfence/rootfence/test/must"
)

func eachCommand(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, child := range command.Commands() {
		eachCommand(child, visit)
	}
}

func TestNoFlagTakesAnotherFlagAsItsValue(t *testing.T) {
	checked := 0
	eachCommand(newRootCommand(), func(command *cobra.Command) {
		check := func(flag *pflag.Flag) {
			if flag.NoOptDefVal != "" {
				return
			}
			if flag.Shorthand != "" {
				t.Errorf("%s -%s takes a value, and awaitingValue sees only long flags", command.Name(), flag.Shorthand)
			}
			// Were --help the value, the unknown flag after it would still keep the command from running.
			args := slices.Concat(strings.Fields(command.CommandPath())[1:],
				[]string{"--" + flag.Name, "--help", "--no-such-flag"})
			var printed strings.Builder
			status := Main(args, nil, &printed, &printed)
			if checked++; status != 1 || !strings.Contains(printed.String(), "--"+flag.Name+" has no value before") {
				t.Errorf("%q exits %d: %s", args, status, &printed)
			}
		}
		command.LocalFlags().VisitAll(check)
		command.InheritedFlags().VisitAll(check)
	})
	if checked < 200 {
		t.Errorf("only %d flags were checked", checked)
	}
}

func TestWhichValuesLookLikeFlags(t *testing.T) {
	for line, refused := range map[string]bool{
		"revoke|a|--yes|--reason|--dry-run":     true,
		"revoke|a|--yes|--reason|--dryrun":      true,
		"revoke|a|--yes|--reason|-dry-run":      true,
		"revoke|a|--yes|--reason|\u2014dry-run": true,
		"revoke|a|--reason|dry-run":             false,
		"revoke|a|--reason|-y":                  true,
		"revoke|a|--reason|--key=hush":          true,
		"revoke|--reason|--|-a":                 true,
		"--reason|--block|revoke|a":             true,
		"mcp|--lock-file|--|server":             true,
		"revoke|a|--reason=--dry-run":           false,
		"revoke|a|--reason|--dry-run misled":    false,
		"revoke|a|--reason|-5|--dry-run":        false,
		"revoke|--from|-|--yes|--dry-run":       false,
		"mcp|--|server|--listen|--verbose":      false,
		"revoke|--reason|reason|--yes|--block":  false,
	} {
		args := strings.Split(line, "|")
		command, _, err := newRootCommand().Find(args)
		must.Do(t, err)
		err = refuseFlagsAsValues(command, args)
		if (err != nil) != refused || refused && strings.Contains(err.Error(), "hush") {
			t.Errorf("%q: %v", args, err)
		}
	}
}
