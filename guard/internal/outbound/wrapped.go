package outbound

import (
	"bytes"
	"regexp"
	"sort"
	"strings"
)

// Mail, PEM and many APIs break base64 into lines, so a secret is also searched for with the line breaks taken out.
const (
	// minLine is shorter than any encoder's lines.
	minLine = 12
	// maxBreak bounds the bytes of the breaks within usualLine characters.
	usualLine, maxBreak = 60, 20
	// longestBreak bounds one with its indentation.
	longestBreak = 128
	// base64Marks are what its two alphabets have besides letters and digits.
	base64Marks = "+/-_"
)

const (
	escapedBreak = `\\+[rn]|\\+u000[aAdD]|%0[aAdD]|&#1[03];|&#x0?[aAdD];`
	indentation  = `(?:[ \t]|\\+t)*`
)

var (
	// lineBreak may be escaped, and has the next line's indentation.
	lineBreak = regexp.MustCompile(`^(?:(?:[\r\n]|` + escapedBreak + `)` + indentation + `)+`)
	// lastBreak has at most one real line end, since an empty line ends an event.
	lastBreak = regexp.MustCompile(`(?:(?:` + escapedBreak + `)*(?:\r\n|\r|\n)|(?:` + escapedBreak + `)+)[ \t]*$`)
)

// joinedLines is a text without its line breaks. The zero value has not been made yet.
type joinedLines struct {
	made bool
	text []byte
	// breaks has where each break was in text, and removed how many bytes had gone after it.
	breaks, removed []int
}

// of makes it once, and reports whether the text had any break.
func (j *joinedLines) of(text []byte) bool {
	if !j.made {
		j.made = true
		from := 0
		// Searching with the expression itself would be many times slower.
		for at := 0; ; {
			skipped := bytes.IndexAny(text[at:], "\r\n\\%&")
			if skipped < 0 {
				break
			}
			at += skipped
			length := len(lineBreak.Find(text[at:min(at+longestBreak, len(text))]))
			if length > 0 {
				j.text, from = append(j.text, text[from:at]...), at+length
				j.breaks, j.removed = append(j.breaks, len(j.text)), append(j.removed, from-len(j.text))
			}
			at += max(length, 1)
		}
		if j.breaks == nil {
			return false
		}
		j.text = append(j.text, text[from:]...)
	}
	return j.breaks != nil
}

// origin returns where a byte was before the lines were joined.
func (j *joinedLines) origin(at int) int {
	if before := sort.SearchInts(j.breaks, at+1); before > 0 {
		return at + j.removed[before-1]
	}
	return at
}

// endOfWrappedLine returns where a final line break begins, if it follows what may be a line of base64.
// Otherwise it returns the text's length. So the end of an event or of a line of words is never held back.
func endOfWrappedLine(text []byte) int {
	if last := text[len(text)-1]; last != '\n' && last != '\r' && last != ' ' && last != '\t' {
		return len(text)
	}
	line := text[:len(text)-len(lastBreak.Find(text[max(len(text)-longestBreak, 0):]))]
	if len(line) == len(text) || len(line) < minLine {
		return len(text)
	}
	for _, b := range line[len(line)-minLine:] {
		if isPunctuation(rune(b)) && b != '\\' && !strings.ContainsRune(base64Marks, rune(b)) {
			return len(text)
		}
	}
	return len(line)
}
