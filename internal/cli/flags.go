package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/rootfence/rootfence/internal/wire/selector"
)

// neverEmpty names the text flags without which a command still succeeds, but skips a step, does more, or takes
// another cluster or key. An unset shell variable must not pass for leaving one out.
var neverEmpty = []string{
	"action", "actor", "archive", "cluster", "host", "key", "out", "payload-file", "report", "restore-from", "service",
	"suspended-by", "trust", "zone",
}

func refuseEmptyFlags(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() == "string" && flag.Value.String() == "" && slices.Contains(neverEmpty, flag.Name) {
			err = fmt.Errorf("--%s is empty, so nothing was done; give it a value, or leave it out", flag.Name)
		}
	})
	return err
}

// neverReplaced names the flags that choose what a command reads, changes or trusts, and that take one value.
// Whoever gives two means both. For any other flag the last value counts, so that a wrapper's can be overridden.
var neverReplaced = []string{
	"action", "actor", "after-epoch", "ca-file", "epoch", "from", "holder", "keys-url", "operation", "outcome",
	"poll-url", "revision", "service", "since", "suspension", "to", "to-epoch", "to-root", "until", "webhook",
}

// refuseSecondValues must be called before the command's flags are parsed.
func refuseSecondValues(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		isList := slices.Contains([]string{"strings", "stringArray"}, flag.Value.Type())
		if slices.Contains(neverReplaced, flag.Name) && !isList {
			flag.Value = &oneValue{Value: flag.Value}
		}
	})
}

// oneValue refuses a value that would replace another.
type oneValue struct {
	pflag.Value
	given *string
}

func (o *oneValue) Set(text string) error {
	if o.given != nil && *o.given != text {
		return errors.New("give it once, since it takes one value")
	}
	o.given = &text
	return o.Value.Set(text)
}

// trustPairsFlag is labelsFlag for a trust, which a second command would replace.
type trustPairsFlag struct{ labelsFlag }

func (t trustPairsFlag) Set(text string) error {
	err := t.labelsFlag.Set(text)
	if name, repeated := errors.AsType[selector.RepeatedLabelError](err); repeated {
		return fmt.Errorf("a trust can name %q only once; to require two groups, have the issuer make one "+
			"of those who are in both", string(name))
	}
	return err
}

// labelsFlag collects NAME=VALUE pairs.
type labelsFlag map[string]string

func (l labelsFlag) String() string        { return selector.Spell(l) }
func (l labelsFlag) Type() string          { return "NAME=VALUE" }
func (l labelsFlag) Set(text string) error { return selector.ParseLabels(text, l) }

// listFlag collects values. Its first use replaces the default, and each later one adds to the list.
type listFlag struct {
	values *[]string
	parse  func(string) ([]string, error)
	given  bool
}

// listOf is the flag for values that may have spaces inside them.
func listOf(values *[]string) pflag.Value {
	return &listFlag{values: values, parse: selector.ParseList}
}

// namesOf is the flag for values that never have.
func namesOf(values *[]string) pflag.Value {
	return &listFlag{values: values, parse: selector.ParseNames}
}

func (l *listFlag) String() string { return selector.SpellList(*l.values) }
func (l *listFlag) Type() string   { return "strings" }

func (l *listFlag) Set(text string) error {
	if !l.given {
		*l.values, l.given = nil, true
	}
	if text == "" {
		return nil
	}
	values, err := l.parse(text)
	*l.values = append(*l.values, values...)
	return err
}

// onceFlag is text that may be given once, and not empty. With a plain flag, a second list would
// replace the first without a word, and an unset shell variable would widen a selection.
type onceFlag string

func (o *onceFlag) String() string { return string(*o) }
func (o *onceFlag) Type() string   { return "string" }

func (o *onceFlag) Set(value string) error {
	if *o != "" || value == "" {
		return errors.New("give it once, and not empty")
	}
	*o = onceFlag(value)
	return nil
}

// singleFlag is a onceFlag that a person may take for a list. Several values, read as one, would match nothing.
type singleFlag struct{ *onceFlag }

func single(value *string) pflag.Value { return singleFlag{(*onceFlag)(value)} }

func (o singleFlag) Set(text string) error {
	if text == "" {
		return o.onceFlag.Set(text)
	}
	values, err := selector.ParseList(text)
	if err != nil {
		return err
	}
	if len(values) > 1 {
		return fmt.Errorf("it takes one value, not %d", len(values))
	}
	return o.onceFlag.Set(values[0])
}
