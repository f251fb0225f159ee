package incident

import (
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// sampledRows is how many rows are searched for roots in other columns than "id".
const sampledRows = 20

var (
	// wholeNumber leaves out "1,000", which is one in some places and a thousand in others.
	wholeNumber = regexp.MustCompile(`^(\d+)(?:[.,]00?|(?:[.,]0+)?[eE][+-]?0+)?$`)
	rowNumber   = regexp.MustCompile(`^#\d+$`)
)

// tableReader adds the rows of a table to a list.
type tableReader struct {
	*header
	list *List
	// root and epoch are columns. epoch is -1 if there is none.
	root, epoch int
	rows        int
}

func (l *List) readTable(lines []string, h *header) {
	root, epoch, err := h.columns()
	if err != nil {
		l.complain(h.line, "%v", err)
		return
	}
	epochs := "each at its newest epoch unless it is written ROOT/EPOCH"
	if epoch >= 0 {
		epochs = fmt.Sprintf("and their epochs in %q", h.heading(epoch))
	}
	l.Notes = append(l.Notes, fmt.Sprintf("%s: the roots are in the column %q, %s.", l.source, h.heading(root), epochs))

	t := &tableReader{header: h, list: l, root: root, epoch: epoch}
	// Sorting a file can put rows above its header.
	for i, line := range lines[:h.line-1] {
		if isRemark(line) {
			t.readComment(i+1, line, t.split(line))
		} else if !isEmptyRow(line) {
			l.addTitle(entry{line: i + 1, text: line})
		}
	}
	rest := strings.Join(lines[h.line:], "\n")
	for at := h.line; at < len(lines); {
		taken := t.readRecord(at+1, lines[at:], rest)
		for _, line := range lines[at : at+taken] {
			rest = rest[min(len(line)+1, len(rest)):]
		}
		at += taken
	}
}

// readRecord reads the row that starts the lines, which are also given joined. It returns how many lines it took.
func (t *tableReader) readRecord(number int, lines []string, joined string) (taken int) {
	line, cells := lines[0], t.split(lines[0])
	switch {
	case isEmptyRow(line):
		return 1
	case isRemark(line) && (t.root == 0 || !rowNumber.MatchString(cells[0])):
		t.readComment(number, line, cells)
		return 1
	}
	taken = 1
	if t.separator != aligned && slices.ContainsFunc(cells, opensQuote) {
		whole, spanned, err := readQuoted(joined, t.separator)
		switch {
		case err == nil && spanned > 1:
			cells, taken = whole, spanned
			t.checkQuotedLines(number, lines[:spanned], whole)
		case err == nil && len(cells) != len(t.names): // The quotes are around a tab.
			cells = whole
		case err != nil && t.separator != '\t':
			t.list.complain(number, "a quote is not closed; put the whole cell in quotes, and double those inside it")
			return 1
		}
	}
	if taken == len(lines) && len(cells) < len(t.names) {
		// What is left of "run-12" may well be another root.
		t.list.complain(number, "the file ends inside this row, so it may have been cut short; "+
			"save it again, or end the row with a line break")
		return taken
	}
	t.readRow(number, cells)
	return taken
}

// readComment passes over a line that begins like a comment, unless it may be a row.
func (t *tableReader) readComment(number int, line string, cells []string) {
	comment := entry{line: number, text: line, remark: true}
	epoch, isEpoch := parseEpoch(cellAt(cells, t.epoch))
	switch {
	case t.root == 0:
		// The mark may be the start of a root's id.
		if isEpoch {
			comment.text, comment.epoch = cells[0], epoch
		}
		t.list.checkFirstCell(number, cells[0])
	case !strings.HasPrefix(trimBlanks(line), "# "):
		cause := `it names a root, and may be a row or a comment; delete the "#", or put a space after it`
		t.list.unread = append(t.list.unread, unread{entry{line: number, text: cellAt(cells, t.root)}, cause})
	}
	t.list.entries = append(t.list.entries, comment)
}

// parseEpoch returns 0, which means the newest, for an empty cell.
func parseEpoch(cell string) (epoch uint32, ok bool) {
	cell = trimBlanks(cell)
	number, err := strconv.ParseUint(wholeNumber.ReplaceAllString(cell, "$1"), 10, 32)
	return uint32(number), cell == "" || err == nil && number > 0
}

func opensQuote(cell string) bool {
	return strings.HasPrefix(cell, `"`) && strings.Count(cell, `"`)%2 == 1
}

// readQuoted reads one record by the rules of CSV, in which a quoted cell may span lines.
func readQuoted(text string, separator rune) (cells []string, lines int, err error) {
	records := csv.NewReader(strings.NewReader(text))
	records.Comma = separator
	cells, err = records.Read()
	return cells, 1 + strings.Count(strings.TrimSuffix(text[:records.InputOffset()], "\n"), "\n"), err
}

// checkQuotedLines guards against two stray quotes, which make the rows between them look like one cell.
func (t *tableReader) checkQuotedLines(number int, lines, cells []string) {
	const fix = "if these lines are rows, delete the quotes; if they are one cell, join them"
	if t.separator == '\t' && strings.Contains(strings.Join(cells, ""), "\t") {
		t.list.complain(number, "a quote opens a cell that runs on to line %d and holds tabs; %s", number+len(lines)-1,
			fix)
		return
	}
	cause := fmt.Sprintf("it names a root, inside the quotes that line %d opens; %s", number, fix)
	for i, line := range lines[1:] {
		root := strings.TrimSuffix(cellAt(t.split(line), t.root), `"`)
		t.list.unread = append(t.list.unread, unread{entry{line: number + 1 + i, text: root}, cause})
	}
}

func cellAt(cells []string, column int) string {
	if column < 0 || column >= len(cells) {
		return ""
	}
	return cells[column]
}

func (t *tableReader) readRow(line int, cells []string) {
	for len(cells) > 0 && trimBlanks(cells[len(cells)-1]) == "" {
		cells = cells[:len(cells)-1]
	}
	root, epochText := cellAt(cells, t.root), trimBlanks(cellAt(cells, t.epoch))
	epoch, isEpoch := parseEpoch(epochText)
	switch l := t.list; {
	case len(cells) == 0:
	case len(cells) > len(t.names):
		l.complain(line, "it has %d cells, and the header has %d; put a cell that holds %q in quotes",
			len(cells), len(t.names), t.separator)
	case len(cells) > max(1, t.root) && slices.Equal(columnNames(cells), t.names[:len(cells)]):
		// Exports that were joined repeat their header.
	case trimBlanks(root) == "":
		l.complain(line, "its root cell is empty; fill it in, or delete the row")
	case !isEpoch:
		l.complain(line, "the epoch %.40q is not a whole number from 1; correct it, or leave it empty for the newest",
			epochText)
	default:
		l.entries = append(l.entries, entry{line: line, text: root, epoch: epoch})
		t.sampleOtherColumns(line, cells)
	}
}

// sampleOtherColumns catches a table whose "id" numbers its rows, while another column has the roots.
func (t *tableReader) sampleOtherColumns(line int, cells []string) {
	t.rows++
	if !t.weak || t.rows > sampledRows {
		return
	}
	for column, cell := range cells {
		if column != t.root && column != t.epoch {
			cause := fmt.Sprintf("either of the columns %q and %q may hold the roots; choose with --column",
				t.heading(t.root), t.heading(column))
			t.list.unread = append(t.list.unread, unread{entry{line: line, text: cell}, cause})
		}
	}
}
