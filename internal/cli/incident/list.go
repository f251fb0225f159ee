package incident

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/textfile"
)

const (
	// MaxListSize is the largest list, in bytes.
	MaxListSize = 64 << 20
	maxEntries  = 1_000_000
	// headerLines is how far down a header row is looked for.
	headerLines = 20
)

// separatorHint is the first line that some programs write for Excel.
var separatorHint = regexp.MustCompile(`^"?sep=[,;\t|]"?$`)

// cellEnd finds where the first cell would end, if a line were a table's row.
var cellEnd = regexp.MustCompile(`[` + separators + `]| {2}`)

// List is roots as a person named them. Resolve finds what they mean.
type List struct {
	// restored has the epochs that it names in each lost cluster.
	restored map[string][]Ref

	// Notes say which columns were read and, after Resolve, which lines were taken for no root.
	Notes []string
	// source is the file's name, or empty for ids that were given one by one.
	source   string
	entries  []entry
	problems []problem
	// unread has text that is passed over. If it names a root, the list has two meanings.
	unread []unread
	titles []entry
	// meant has each entry with the id that Resolve took it for.
	meant []string
	// unasked has the readings that Resolve could not ask about. Each may name a root that the set lacks.
	unasked []Ref
	// cluster is the id of the one that is asked. leaked has the carriers of the tokens that Resolve has read.
	cluster string
	leaked  []ident.Carrier
	// onlyForCarrier has the epochs that a directory names for the stop of a carrier, and for no revoke of roots.
	onlyForCarrier map[Ref]bool
	// incomplete says which roots the list should have, and lacks.
	incomplete error
}

type entry struct {
	line int
	text string
	// epoch is 0 for the newest.
	epoch uint32
	// exact text is one id, or else tokens. Text that the cluster has given is an id.
	exact, given bool
	// A remark need not name a root. first marks a plain list's first line, which may be meant as a title.
	remark, first bool
}

type unread struct {
	entry
	// cause is the complaint if it does name a root.
	cause string
}

type problem struct {
	line  int
	cause string
}

// Named returns the list of exactly these ids, at an epoch or, with 0, at their newest.
func Named(ids []string, epoch uint32) *List {
	l := &List{}
	for _, id := range ids {
		l.entries = append(l.entries, entry{text: id, epoch: epoch, exact: true})
	}
	return l
}

// ParseList reads decoded text: one root to a line, or a table with a header row. The column, if it is given,
// is the heading of the roots. What is wrong with single lines is kept for Resolve to report.
func ParseList(source string, content []byte, column string) (*List, error) {
	if bytes.IndexByte(content, 0) >= 0 {
		return nil, fmt.Errorf("%s is not plain text: it may be a workbook, or UTF-16 without a byte-order mark; "+
			"save it as CSV UTF-8", source)
	}
	if max(bytes.Count(content, []byte("\n")), bytes.Count(content, []byte("\r"))) > maxEntries {
		return nil, fmt.Errorf("%s has more than %d lines; split it", source, maxEntries)
	}
	l, lines := &List{source: source}, textfile.Lines(content)
	if separatorHint.MatchString(lines[0]) {
		lines[0] = ""
	}
	h, heading := findHeader(lines, column), findLoneHeader(lines, column)
	switch {
	case h != nil && (heading == 0 || h.line <= heading || h.line == heading+1):
		l.readTable(lines, h)
	case column != "" && heading == 0:
		return nil, fmt.Errorf("%s has no column %q in its first %d rows; "+
			"give --column a heading as the file spells it",
			source, column, headerLines)
	default:
		l.readLines(lines, heading, column)
	}
	return l, nil
}

func (l *List) complain(line int, format string, args ...any) {
	l.problems = append(l.problems, problem{line, fmt.Sprintf(format, args...)})
}

// addTitle passes over a line that seems to be a title, unless it names a root.
func (l *List) addTitle(e entry) {
	l.titles = append(l.titles, e)
	cause := fmt.Sprintf("%.80q seems to be a title, yet names a root; "+
		`move the root below the header, or put "# " before the line`, e.text)
	cells := strings.FieldsFunc(e.text, func(r rune) bool { return strings.ContainsRune(separators+":", r) })
	for _, text := range append(cells, e.text) {
		l.unread = append(l.unread, unread{entry{line: e.line, text: text}, cause})
	}
}

// checkFirstCell refuses a line that is passed over as a comment, if its first cell names a root.
func (l *List) checkFirstCell(line int, cell string) {
	cause := fmt.Sprintf("it begins with the root %.160q, but is not a row that can be read; "+
		`check its epoch and the list's header, or put "# " before the line`, cell)
	l.unread = append(l.unread, unread{entry{line: line, text: cell}, cause})
}

// isRemark reports that a line looks like a comment, the rule under a heading, or Markdown's fence around text.
func isRemark(line string) bool {
	return strings.HasPrefix(strings.TrimLeftFunc(line, isBlankOrQuote), "#") || isRule(line) ||
		strings.HasPrefix(line, "```")
}

func isRule(line string) bool {
	return (strings.Contains(line, "--") || strings.Contains(line, "==")) && strings.Trim(line, "-=+|:,; \t") == ""
}

// findLoneHeader returns the number of the line that heads a single column, or 0.
func findLoneHeader(lines []string, column string) int {
	for i := range topLines(lines) {
		name := columnName(trimEmptyCells(lines[i]))
		if column != "" && name == columnName(column) || column == "" && (isRootName(name) || name == "id") {
			return i + 1
		}
	}
	return 0
}

// topLines yields the places of the first lines that are neither empty nor remarks.
func topLines(lines []string) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, seen := 0, 0; i < len(lines) && seen < headerLines; i++ {
			if isEmptyRow(lines[i]) || isRemark(lines[i]) {
				continue
			}
			seen++
			if !yield(i) {
				return
			}
		}
	}
}

// readLines reads one root to a line. heading is the number of the header's line, or 0.
func (l *List) readLines(lines []string, heading int, column string) {
	first := true
	for i, line := range lines {
		e := entry{line: i + 1, text: line}
		underlined := i+1 < len(lines) && isRule(lines[i+1]) && len(trimBlanks(lines[i+1])) == len(trimBlanks(line))
		switch {
		case isEmptyRow(line):
			continue
		case isRemark(line):
			e.remark = true
			l.entries = append(l.entries, e)
			if end := cellEnd.FindStringIndex(trimBlanks(line)); end != nil {
				l.checkFirstCell(e.line, trimBlanks(line)[:end[0]])
			}
			continue
		case e.line == heading && column != "":
			l.Notes = append(l.Notes, fmt.Sprintf("%s: the roots are in the column %q.", l.source, column))
		case e.line == heading && isEmptyRow(strings.Join(lines[heading:], "")):
			l.entries = append(l.entries, e)
		case e.line == heading:
			l.unread = append(l.unread, unread{e, fmt.Sprintf(
				`%q may be a header, or the root of that name; `+
					`make the header "root,epoch", with every root below it`, line)})
		case e.line < heading, first && (underlined || strings.HasSuffix(trimEmptyCells(line), ":")):
			l.addTitle(e)
		default:
			e.first = first
			l.entries = append(l.entries, e)
		}
		first = false
	}
}

// refusal returns an error that names every problem, or nil if there is none.
func (l *List) refusal(more []problem) error {
	problems := slices.Concat(l.problems, more)
	if len(problems) == 0 {
		return nil
	}
	slices.SortStableFunc(problems, func(a, b problem) int { return cmp.Compare(a.line, b.line) })
	lines := []string{cmp.Or(l.source, "the list of roots") + " needs correcting:"}
	for _, p := range problems {
		if p.line > 0 {
			p.cause = fmt.Sprintf("line %d: %s", p.line, p.cause)
		}
		lines = append(lines, "  "+p.cause)
	}
	return errors.New(strings.Join(lines, "\n"))
}
