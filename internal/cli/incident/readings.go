package incident

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// separators are what spreadsheets put between cells.
const separators = ",;\t|"

// quotes pairs the marks that programs and word processors put around a cell.
var quotes = [][2]string{{`"`, `"`}, {`="`, `"`}, {"'", "'"}, {"`", "`"}, {"“", "”"}, {"‘", "’"}}

// cleanings are applied one after another, and the text after each is a reading.
var cleanings = []func(string) string{trimBlanks, trimComment, trimEmptyCells, unquote, trimBlanks, plainSpaces}

// readings returns the ids that a line or a cell may stand for, the text itself among them.
// An id may hold spaces, quotes and commas, so only the cluster can say which is meant.
func readings(text string) []string {
	found := []string{text}
	if !utf8.ValidString(text) {
		return found
	}
	for _, clean := range cleanings {
		found = append(found, clean(found[len(found)-1]))
	}
	found = slices.Compact(found)
	for _, respell := range []func(string) string{restore, norm.NFD.String, norm.NFC.String} {
		for _, reading := range found {
			if other := respell(reading); !slices.Contains(found, other) {
				found = append(found, other)
			}
		}
	}
	return found
}

func cleanest(text string) string {
	if !utf8.ValidString(text) {
		return text
	}
	for _, clean := range cleanings {
		text = clean(text)
	}
	return text
}

// isBlank includes the non-breaking and zero-width spaces and the direction marks that pasting leaves.
func isBlank(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }

func trimBlanks(text string) string { return strings.TrimFunc(text, isBlank) }

// trimComment needs a space on both sides of the mark, since "job #12" is a likely id.
func trimComment(text string) string {
	before, _, _ := strings.Cut(text, " # ")
	return trimBlanks(before)
}

func trimEmptyCells(text string) string {
	return strings.TrimFunc(text, func(r rune) bool { return isBlank(r) || strings.ContainsRune(separators, r) })
}

func unquote(text string) string {
	for _, pair := range quotes {
		inner, opened := strings.CutPrefix(text, pair[0])
		if inner, closed := strings.CutSuffix(inner, pair[1]); opened && closed {
			return strings.ReplaceAll(inner, `""`, `"`)
		}
	}
	// An apostrophe in front tells a spreadsheet that a cell is text.
	return strings.TrimPrefix(text, "'")
}

func plainSpaces(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Zs, r) {
			return ' '
		}
		return r
	}, text)
}

// isEmptyRow reports that a line holds only blanks, separators and empty quotes.
func isEmptyRow(line string) bool { return trimEmptyCells(strings.ReplaceAll(line, `""`, "")) == "" }
