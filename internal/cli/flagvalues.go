package cli

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// longFlag matches "--", and what has the form of a long flag, even a misspelt one. Its group is the flag's name.
var longFlag = regexp.MustCompile(`^(--[\w-]*)(=|$)`)

// refuseFlagsAsValues catches `--reason $WHY --dry-run` when WHY is unset. The parser takes the next word for the
// value, whatever it is, so the command would run without the flag that makes it safe.
func refuseFlagsAsValues(command *cobra.Command, args []string) error {
	command.InitDefaultHelpFlag()
	flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(command.LocalFlags())
	flags.AddFlagSet(command.InheritedFlags())
	for i := 0; i+1 < len(args) && args[i] != "--"; i++ {
		flag := awaitingValue(flags, args[i])
		if flag == nil {
			continue
		}
		i++
		if next := asFlag(flags, args[i]); next != "" {
			return fmt.Errorf("--%s has no value before %s, so nothing was done; give it one, "+
				"and write a value that looks like a flag as --%[1]s=VALUE", flag.Name, next)
		}
	}
	return nil
}

// awaitingValue returns the flag that takes the word after this one as its value, or nil.
// No flag with a value has a shorthand.
func awaitingValue(flags *pflag.FlagSet, word string) *pflag.Flag {
	name, isLong := strings.CutPrefix(word, "--")
	if flag := flags.Lookup(name); isLong && flag != nil && flag.NoOptDefVal == "" {
		return flag
	}
	return nil
}

// asFlag returns the flag that the word spells, without its value, which may be a secret. Other text gives "".
func asFlag(flags *pflag.FlagSet, word string) string {
	if match := longFlag.FindStringSubmatch(word); match != nil {
		return match[1]
	}
	name, _, _ := strings.Cut(word, "=")
	// One dash, or the long dash that an editor makes of two, still shows that a flag was meant.
	if bare := strings.TrimLeft(name, "-\u2013\u2014"); bare != name && flags.Lookup(bare) != nil {
		return name
	}
	if len(name) < 2 || name[0] != '-' {
		return ""
	}
	for i := 1; i < len(name); i++ {
		if flags.ShorthandLookup(name[i:i+1]) == nil {
			return ""
		}
	}
	return name
}
