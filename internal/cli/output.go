package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/cli/incident"
	"github.com/rootfence/rootfence/internal/wire/selector"
)

// say prints one line for people. Its arguments may be users' text.
func say(w io.Writer, format string, args ...any) {
	fmt.Fprintln(w, certificate.Printable(fmt.Sprintf(format, args...)))
}

// table aligns rows for people. Nothing is written until flush.
type table struct{ aligned *tabwriter.Writer }

func newTable(w io.Writer, headings ...any) *table {
	t := &table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	t.row(headings...)
	return t
}

// indented is a cell whose first spaces are layout, and no part of its text.
type indented struct{ indent, text string }

// row adds cells, which may be users' text. A []string is joined by commas, and an empty cell shows as a dash.
func (t *table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		indent := ""
		if nested, ok := cell.(indented); ok {
			indent, cell = nested.indent, nested.text
		}
		if list, ok := cell.([]string); ok {
			cell = selector.SpellList(list)
		}
		texts[i] = indent + incident.ShowEnds(certificate.Printable(fmt.Sprint(cell)))
		if texts[i] == "" {
			texts[i] = "-"
		}
	}
	fmt.Fprintln(t.aligned, strings.Join(texts, "\t"))
}

func (t *table) flush() error { return t.aligned.Flush() }

// timeText shows Unix milliseconds in UTC, and 0 as nothing.
func timeText(ms int64) string {
	if ms == 0 {
		return ""
	}
	return time.UnixMilli(ms).UTC().Format(time.RFC3339)
}

func ageText(ms uint64) string {
	age := time.Duration(ms) * time.Millisecond
	if age > 10*time.Second {
		age = age.Round(time.Second)
	}
	return age.String()
}

// count writes a number with its noun.
func count(n int, noun string) string { return phrase.Count(n, noun) }

var apiSpelling = protojson.MarshalOptions{EmitDefaultValues: true}

// messages is a list that is spelled as the API spells it, inside a value that is no message.
type messages[M proto.Message] []M

func (m messages[M]) MarshalJSON() (_ []byte, err error) {
	spelled := make([]json.RawMessage, len(m))
	for i := 0; i < len(m) && err == nil; i++ {
		spelled[i], err = apiSpelling.Marshal(m[i])
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(spelled)
}

// writeJSON writes a value as one line. A message is spelled as the API spells it, with its zero fields too.
func writeJSON(w io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		data, err := apiSpelling.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(data)
	}
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	// JSON lets C1 controls and direction marks through, and a terminal acts on them.
	_, err = fmt.Fprintln(w, certificate.Printable(string(data)))
	return err
}

// outputFlags chooses between people and scripts.
type outputFlags struct{ json bool }

// addOutputFlags gives --json to a command and its subcommands.
func addOutputFlags(command *cobra.Command) *outputFlags {
	f := &outputFlags{}
	command.PersistentFlags().BoolVar(&f.json, "json", false, "print JSON, for scripts")
	return f
}

// print writes the value as JSON, or has forPeople write it.
func (f *outputFlags) print(command *cobra.Command, value any, forPeople func(w io.Writer) error) error {
	if f.json {
		return writeJSON(command.OutOrStdout(), value)
	}
	// A table is written cell by cell, and a failed write must not pass for output.
	out := bufio.NewWriter(command.OutOrStdout())
	return cmp.Or(forPeople(out), out.Flush())
}

// printLine is print for a result that is one sentence to people.
func (f *outputFlags) printLine(command *cobra.Command, value any, format string, args ...any) error {
	return f.print(command, value, func(w io.Writer) error {
		say(w, format, args...)
		return nil
	})
}

// printList writes one item to a line: as JSON, or as the row of a table.
func printList[M proto.Message](
	command *cobra.Command, f *outputFlags, items []M, addRow func(*table, M), headings ...any,
) error {
	out := bufio.NewWriter(command.OutOrStdout())
	if f.json {
		for _, item := range items {
			if err := writeJSON(out, item); err != nil {
				return err
			}
		}
		return out.Flush()
	}
	rows := newTable(out, headings...)
	for _, item := range items {
		addRow(rows, item)
	}
	return cmp.Or(rows.flush(), out.Flush())
}

func yesOrBlank(yes bool) string {
	if yes {
		return "yes"
	}
	return ""
}
