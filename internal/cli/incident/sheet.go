package incident

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/wire/jsonrows"
)

// formulaStarts are the characters that make a spreadsheet run a cell, with their full-width forms.
const formulaStarts = "=+-@＝＋－＠"

// A spreadsheet that splits at semicolons starts a cell after each, whatever the quotes say.
var (
	formula        = regexp.MustCompile(`(^|;)([\pZ"]*[=+\-@＝＋－＠])`)
	defusedFormula = regexp.MustCompile(`(^|;)'([\pZ"]*[=+\-@＝＋－＠])`)
	outerSpace     = regexp.MustCompile(`^\pZ|\pZ$`)
	spelledOut     = regexp.MustCompile(`(\\u[0-9a-f]{4})+`)
)

// Sheet writes CSV whose cells act neither as formulas nor on a terminal. A List reads such cells back.
type Sheet struct {
	// out keeps its first error, for Flush. quoting writes straight into it.
	out     *bufio.Writer
	quoting *csv.Writer
}

// NewSheet starts a sheet. Call Flush after the last row.
func NewSheet(w io.Writer) *Sheet {
	out := bufio.NewWriter(w)
	return &Sheet{out, csv.NewWriter(out)}
}

// Row adds cells, which may be users' text.
func (s *Sheet) Row(cells ...string) {
	line := s.out.AvailableBuffer()
	for i, cell := range cells {
		if !jsonrows.IsPlain(cell) || cell != "" && strings.IndexByte(formulaStarts, cell[0]) >= 0 {
			s.carefully(cells)
			return
		}
		if i > 0 {
			line = append(line, ',')
		}
		line = append(line, cell...)
	}
	_, _ = s.out.Write(append(line, '\n'))
}

func (s *Sheet) carefully(cells []string) {
	safe := make([]string, len(cells))
	for i, cell := range cells {
		safe[i] = defuse(cell)
	}
	_ = s.quoting.Write(safe)
}

// Flush writes what is buffered, and returns the first error of any row.
func (s *Sheet) Flush() error { return s.out.Flush() }

func defuse(cell string) string {
	cell = certificate.Printable(cell)
	// The expression is slow, and nearly every cell is an id that it cannot match.
	start := strings.TrimLeftFunc(cell, isBlankOrQuote)
	if !strings.Contains(cell, ";") && strings.IndexAny(start, formulaStarts) != 0 {
		return cell
	}
	return formula.ReplaceAllString(cell, "$1'$2")
}

func isBlankOrQuote(r rune) bool { return r == '"' || isBlank(r) }

// ShowEnds spells out a space at either end of a cell. An aligned table would hide it, and so name another root.
func ShowEnds(cell string) string {
	if strings.TrimSpace(cell) == cell {
		return cell
	}
	return outerSpace.ReplaceAllStringFunc(cell, func(space string) string {
		return fmt.Sprintf(`\u%04x`, []rune(space)[0])
	})
}

// restore undoes defuse and ShowEnds.
func restore(cell string) string {
	if !strings.ContainsAny(cell, `'\`) {
		return cell
	}
	return spelledOut.ReplaceAllStringFunc(defusedFormula.ReplaceAllString(cell, "$1$2"),
		func(escapes string) (text string) {
			if json.Unmarshal([]byte(`"`+escapes+`"`), &text) != nil {
				return escapes
			}
			return text
		})
}
