package incident

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/rootfence/rootfence/internal/wire/limits"
)

const (
	// MaxListSize is the largest list, in bytes.
	MaxListSize = 64 << 20
	// maxEntries leaves room for the repeats of a ledger export.
	maxEntries = 20 * limits.RootsPerRevoke
	// headerLines is how far down a header row is looked for.
	headerLines = 20
)

var (
	// separatorHint is the first line that some programs write for Excel.
	separatorHint = regexp.MustCompile(`^"?sep=[,;\t|]"?$`)
	// wholeNumber leaves out "1,000", which is one in some places and a thousand in others.
	wholeNumber = regexp.MustCompile(`^(\d+)(?:[.,]00?|(?:[.,]0+)?[eE][+-]?0+)?$`)
)

// List is roots as a person named them. Resolve finds what they mean.
type List struct {
	// source is the file's name, or empty for ids that were given one by one.
	source  string
	entries []entry
	// loneHeader is the header of a single column. It may just as well be a root.
	loneHeader *entry
	problems   []problem
	// meant has each entry with the id that Resolve took it for.
	meant []string
}

type entry struct {
	line int
	text string
	// epoch is 0 for the newest.
	epoch uint32
	// exact text has no other reading.
	exact bool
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

// ParseList reads decoded text: one root to a line, or a table whose header row
// has a column "root" and perhaps one "epoch". What is wrong with single lines is kept for Resolve to report.
func ParseList(source string, content []byte) (*List, error) {
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))
	if strings.ContainsRune(text, 0) {
		return nil, fmt.Errorf("%s is not plain text: it may be a workbook, or UTF-16 without a byte-order mark; save it as CSV UTF-8", source)
	}
	if strings.Count(text, "\n") > maxEntries {
		return nil, fmt.Errorf("%s has more than %d lines; split it", source, maxEntries)
	}
	l, lines := &List{source: source}, strings.Split(text, "\n")
	if separatorHint.MatchString(lines[0]) {
		lines[0] = ""
	}
	if h := findHeader(lines); h != nil {
		l.readTable(lines, h)
	} else {
		l.readLines(lines)
	}
	if len(l.entries) == 0 && len(l.problems) == 0 {
		if l.loneHeader == nil {
			return nil, fmt.Errorf("%s names no root; write one id on each line", source)
		}
		l.entries, l.loneHeader = []entry{*l.loneHeader}, nil
	}
	return l, nil
}

func (l *List) complain(line int, format string, args ...any) {
	l.problems = append(l.problems, problem{line, fmt.Sprintf(format, args...)})
}

func (l *List) readLines(lines []string) {
	for i, line := range lines {
		switch e := (entry{line: i + 1, text: line}); {
		case isEmptyRow(line):
		case len(l.entries) == 0 && l.loneHeader == nil && isLoneHeader(line):
			l.loneHeader = &e
		default:
			l.entries = append(l.entries, e)
		}
	}
}

// header is the first row of a table of several columns.
type header struct {
	line      int
	separator rune
	// names are as columnName gives them.
	names []string
}

// columnName makes "Root ID", "root_id" and "roots" the same.
func columnName(cell string) string {
	name := strings.Map(func(r rune) rune {
		if isBlankOrQuote(r) || strings.ContainsRune("_-:'“”", r) {
			return -1
		}
		return unicode.ToLower(r)
	}, cell)
	if slices.Contains([]string{"roots", "rootid", "rootids", "rootname"}, name) {
		return "root"
	}
	return name
}

func isLoneHeader(line string) bool {
	name := columnName(trimEmptyCells(line))
	return name == "root" || name == "id"
}

func findHeader(lines []string) *header {
	for i, seen := 0, 0; i < len(lines) && seen < headerLines; i++ {
		if isEmptyRow(lines[i]) {
			continue
		}
		seen++
		for _, separator := range separators {
			cells, _ := newRowReader(lines[i], separator).Read()
			h := &header{line: i + 1, separator: separator, names: columnNames(cells)}
			if strings.ContainsRune(trimEmptyCells(lines[i]), separator) && h.rootColumn() >= 0 {
				return h
			}
		}
	}
	return nil
}

func columnNames(cells []string) []string {
	names := make([]string, len(cells))
	for i, cell := range cells {
		names[i] = columnName(cell)
	}
	return names
}

// rootColumn prefers "root", since a ledger export's "id" is something else.
func (h *header) rootColumn() int {
	if at := slices.Index(h.names, "root"); at >= 0 {
		return at
	}
	return slices.Index(h.names, "id")
}

// newRowReader is strict about quotes: a lenient reader would let an unclosed one swallow the rows below.
func newRowReader(text string, separator rune) *csv.Reader {
	rows := csv.NewReader(strings.NewReader(text))
	rows.Comma, rows.FieldsPerRecord = separator, -1
	return rows
}

func (l *List) readTable(lines []string, h *header) {
	for i, line := range lines[:h.line-1] {
		if !isEmptyRow(line) {
			l.complain(i+1, "%.80q stands above the header row on line %d; delete it, or move it below if it is a root", line, h.line)
		}
	}
	for _, name := range []string{h.names[h.rootColumn()], "epoch"} {
		if first := slices.Index(h.names, name); slices.Contains(h.names[first+1:], name) {
			l.complain(h.line, "two columns are headed %q; rename the one that is not meant", name)
			return
		}
	}
	body := strings.Join(lines[h.line:], "\n")
	rows := newRowReader(body, h.separator)
	unended := !isEmptyRow(lines[len(lines)-1])
	for cells, err := rows.Read(); !errors.Is(err, io.EOF); cells, err = rows.Read() {
		if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			l.complain(h.line+broken.StartLine, "a quote is not closed, or stands inside a cell; put the whole cell in quotes, and double those inside it")
			continue
		}
		line, _ := rows.FieldPos(0)
		if unended && rows.InputOffset() == int64(len(body)) && len(cells) < len(h.names) {
			// What is left of "run-12" may well be another root.
			l.complain(h.line+line, "the file ends inside this row, so it may have been cut short; save it again, or end the row with a line break")
			continue
		}
		l.readRow(h, h.line+line, cells)
	}
}

func (l *List) readRow(h *header, line int, cells []string) {
	for len(cells) > 0 && trimBlanks(cells[len(cells)-1]) == "" {
		cells = cells[:len(cells)-1]
	}
	cell := func(column int) string {
		if column < 0 || column >= len(cells) {
			return ""
		}
		return cells[column]
	}
	root, epochText := cell(h.rootColumn()), trimBlanks(cell(slices.Index(h.names, "epoch")))
	epoch, err := strconv.ParseUint(wholeNumber.ReplaceAllString(epochText, "$1"), 10, 32)
	switch {
	case len(cells) == 0:
	case len(cells) > len(h.names):
		l.complain(line, "it has %d cells, and the header has %d; put a cell that holds %q in quotes", len(cells), len(h.names), h.separator)
	case columnName(root) == h.names[h.rootColumn()] && len(cells) > 1 && slices.Equal(columnNames(cells), h.names[:len(cells)]):
		// Exports that were joined repeat their header.
	case trimBlanks(root) == "":
		l.complain(line, "its root cell is empty; fill it in, or delete the row")
	case epochText != "" && (err != nil || epoch == 0):
		l.complain(line, "the epoch %.40q is not a whole number from 1; correct it, or leave it empty for the newest", epochText)
	default:
		l.entries = append(l.entries, entry{line: line, text: root, epoch: uint32(epoch)})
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
