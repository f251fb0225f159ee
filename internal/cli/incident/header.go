package incident

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// aligned is the separator of a table whose columns are lined up with spaces.
const aligned = ' '

var (
	dashes = regexp.MustCompile(`-+`)
	// alignedHeading is words with single spaces between them.
	alignedHeading = regexp.MustCompile(`[^ ]+(?: [^ ]+)*`)
)

// header is the first row of a table of several columns.
type header struct {
	line      int
	separator rune
	// starts has the position, in characters, at which each column of an aligned table begins.
	starts []int
	// cells are the headings as they are written, and names as columnName gives them.
	cells, names []string
	// roots has the columns that may hold the roots. A table can be read if there is one.
	roots []int
	// weak says that only the heading "id" speaks for that column.
	weak bool
}

// columnName makes "Root ID" and "root_id" the same.
func columnName(cell string) string {
	return strings.Map(func(r rune) rune {
		if isBlankOrQuote(r) || strings.ContainsRune("_-.:'“”", r) {
			return -1
		}
		return unicode.ToLower(r)
	}, cell)
}

func columnNames(cells []string) []string {
	names := make([]string, len(cells))
	for i, cell := range cells {
		names[i] = columnName(cell)
	}
	return names
}

func isRootName(name string) bool {
	return slices.Contains([]string{"root", "roots", "rootid", "rootids", "rootname"}, name)
}

// findHeader returns the first row that has the column or, if none is given, one headed like a root's.
func findHeader(lines []string, column string) *header {
	for i, seen := 0, 0; i < len(lines) && seen < headerLines; i++ {
		// A first column may be headed "#".
		if isEmptyRow(lines[i]) || isRemark(lines[i]) && !numberColumn.MatchString(lines[i]) {
			continue
		}
		seen++
		for _, separator := range separators + string(aligned) {
			h := &header{line: i + 1, separator: separator}
			if separator == aligned {
				h.starts = columnStarts(lines[i:])
			}
			h.cells = h.split(lines[i])
			h.names = columnNames(h.cells)
			h.findRoots(column)
			if len(h.roots) > 0 && len(slices.DeleteFunc(slices.Clone(h.cells), isEmptyRow)) > 1 {
				return h
			}
		}
	}
	return nil
}

var numberColumn = regexp.MustCompile(`^"?#"?[,;\t|]`)

// columnStarts finds the columns of an aligned table from the rule under its header, or else from the header's gaps.
func columnStarts(lines []string) (starts []int) {
	line, columns := plainSpaces(lines[0]), alignedHeading
	if len(lines) > 1 && isRule(lines[1]) {
		line, columns = lines[1], dashes
	}
	for _, span := range columns.FindAllStringIndex(line, -1) {
		starts = append(starts, utf8.RuneCountInString(line[:span[0]]))
	}
	return starts
}

func (h *header) columnsWhere(test func(i int) bool) (columns []int) {
	for i := range h.names {
		if test(i) {
			columns = append(columns, i)
		}
	}
	return columns
}

// findRoots prefers "root" to "id", since a ledger export's "id" is something else.
func (h *header) findRoots(column string) {
	if column != "" {
		h.roots = h.columnsWhere(func(i int) bool { return h.heading(i) == column })
		if len(h.roots) == 0 {
			h.roots = h.columnsWhere(func(i int) bool { return h.names[i] == columnName(column) })
		}
		return
	}
	h.roots = h.columnsWhere(func(i int) bool { return isRootName(h.names[i]) })
	if len(h.roots) == 0 {
		h.roots, h.weak = h.columnsWhere(func(i int) bool { return h.names[i] == "id" }), true
	}
}

func (h *header) heading(column int) string { return cleanest(h.cells[column]) }

// columns returns the column of the roots, and that of their epochs or -1. It does not guess between two.
func (h *header) columns() (root, epoch int, err error) {
	if len(h.roots) > 1 {
		return 0, 0, fmt.Errorf("two columns, %q and %q, may hold the roots; choose with --column, or rename one",
			h.heading(h.roots[0]), h.heading(h.roots[1]))
	}
	root = h.roots[0]
	stem := strings.TrimSuffix(h.names[root], "id")
	epochNames := []string{"epoch", "epochs", "epochnumber", "rootepoch", stem + "epoch"}
	epochs := h.columnsWhere(func(i int) bool { return slices.Contains(epochNames, h.names[i]) })
	unclear := h.columnsWhere(func(i int) bool { return i != root && strings.Contains(h.names[i], "epoch") })
	switch {
	case len(epochs) == 1:
		return root, epochs[0], nil
	case len(epochs) > 1:
		return 0, 0, fmt.Errorf("two columns, %q and %q, may hold the epochs; rename the one that is not meant",
			h.heading(epochs[0]), h.heading(epochs[1]))
	case len(unclear) > 0:
		return 0, 0, fmt.Errorf(`the column %q may hold the epochs; `+
			`head it "epoch" if it does, or else without that word`,
			h.heading(unclear[0]))
	}
	return root, -1, nil
}

// split returns the cells of one line. Quotes count only around a whole cell, and never hide a tab.
func (h *header) split(line string) (cells []string) {
	if h.separator == aligned {
		return splitAt(line, h.starts)
	}
	for more := true; more; {
		var cell string
		cell, line, more = cutCell(line, string(h.separator))
		cells = append(cells, cell)
	}
	return cells
}

var quotedCell = regexp.MustCompile(`^ *"((?:[^"\t]|"")*)" *`)

func cutCell(line, separator string) (cell, rest string, more bool) {
	if quoted := quotedCell.FindStringSubmatch(line); quoted != nil {
		rest, more = strings.CutPrefix(line[len(quoted[0]):], separator)
		if more || rest == "" {
			return strings.ReplaceAll(quoted[1], `""`, `"`), rest, more
		}
	}
	return strings.Cut(line, separator)
}

// splitAt cuts a line where each column starts, or before the word that is there, since numbers are set to the right.
func splitAt(line string, starts []int) (cells []string) {
	text, from := []rune(line), 0
	for _, start := range starts[min(1, len(starts)):] {
		to := min(start, len(text))
		for to > from && to < len(text) && !unicode.IsSpace(text[to]) && !unicode.IsSpace(text[to-1]) {
			to--
		}
		cells, from = append(cells, strings.TrimSpace(string(text[from:to]))), to
	}
	return append(cells, strings.TrimSpace(string(text[from:])))
}
