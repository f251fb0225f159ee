// Package selector reads and writes the labels and the lists that people type, and says which labels match.
//
// Its invariants:
//
//   - What Spell and SpellList write, ParseLabels and ParseList read back unchanged.
//   - Text that could only be a slip is refused. It is never taken for one odd value, which would match nothing.
//   - Inside double quotes, with Go's escapes, any text stands for itself.
package selector

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

// quoteMarks are those that a shell, a spreadsheet or a word processor may leave around a value.
const quoteMarks = "\"'`“”‘’"

// isBlank includes the non-breaking and zero-width spaces and the direction marks that pasting leaves.
func isBlank(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }

// Trim removes the blanks at both ends, also those that cannot be seen.
func Trim(text string) string { return strings.TrimFunc(text, isBlank) }

// ParseList reads values that are separated by commas. A value may have spaces inside it.
func ParseList(text string) ([]string, error) { return parseList(text, false) }

// ParseNames reads values that never have a space, so that spaces separate them too.
func ParseNames(text string) ([]string, error) { return parseList(text, true) }

func parseList(text string, spacesSeparate bool) (values []string, err error) {
	separates := func(r rune) bool { return r == ',' || spacesSeparate && unicode.IsSpace(r) }
	for rest := Trim(text); ; {
		var value string
		if strings.HasPrefix(rest, `"`) {
			if value, rest, err = cutQuoted(rest); err != nil {
				return nil, err
			}
		} else {
			end := strings.IndexFunc(rest+",", separates)
			value, rest = Trim(rest[:end]), Trim(rest[end:])
			if err := checkListed(value); err != nil {
				return nil, err
			}
		}
		if value == "" {
			return nil, errors.New("a value is missing; write values with one comma between them")
		}
		if values = append(values, value); rest == "" {
			return values, nil
		}
		after, comma := strings.CutPrefix(rest, ",")
		if !comma && !spacesSeparate {
			return nil, fmt.Errorf("a comma is missing after %q", value)
		}
		rest = Trim(after)
	}
}

func checkListed(value string) error {
	if strings.ContainsAny(value, ";|\t\r\n") || strings.Trim(value, quoteMarks) != value ||
		strings.HasPrefix(value, "[") {
		return fmt.Errorf("%q looks like several values, or has stray marks; separate values by commas, "+
			"and put double quotes around one that really has such marks", value)
	}
	return nil
}

// cutQuoted reads the quoted text at the start, and returns what follows it.
func cutQuoted(text string) (value, rest string, err error) {
	quoted, err := strconv.QuotedPrefix(text)
	if err == nil {
		value, err = strconv.Unquote(quoted)
	}
	if err != nil {
		return "", "", errors.New(`a double quote is not closed, or a backslash inside it is not written as \\`)
	}
	return value, Trim(text[len(quoted):]), nil
}

// SpellList writes values for ParseList.
func SpellList(values []string) string {
	spelled := make([]string, len(values))
	for i, value := range values {
		spelled[i] = quoteUnless(value, checkListed(value) == nil && !strings.Contains(value, ","))
	}
	return strings.Join(spelled, ",")
}

// quoteUnless also quotes text that would be trimmed, or that a terminal would not show as it is.
func quoteUnless(text string, plain bool) string {
	if plain && Trim(text) == text && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return text
	}
	return strconv.Quote(text)
}
