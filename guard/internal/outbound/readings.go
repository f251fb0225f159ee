package outbound

import (
	"bytes"
	"html"
	"iter"
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

// maxLayers bounds how often a text is unescaped.
const maxLayers = 4

// readingsOf yields a text, what it is without each layer of escapes and line breaks, and the same of what each of its
// words of at least the shortest length means as base64.
// It serves a search for a secret whose own spellings are not known.
// A reading is good only until the next.
func readingsOf(text []byte, shortest int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		text, more := yieldLayers(text, yield)
		if !more {
			return
		}
		const group = 4
		var decoded []byte
		for start, end := 0, 0; end <= len(text); end++ {
			if end < len(text) && base64Values[text[end]] != 0 {
				continue
			}
			// The encoding may begin anywhere in the word.
			for from := start; from < start+group && end-from >= shortest; from++ {
				if decoded = appendDecoded(decoded[:0], text[from:end]); hasText(decoded, shortest) {
					_, more = yieldLayers(decoded, yield)
				} else {
					more = yield(decoded)
				}
				if !more {
					return
				}
			}
			start = end + 1
		}
	}
}

// yieldLayers yields a text and what it is without each layer. It returns the last, and whether more are wanted.
func yieldLayers(text []byte, yield func([]byte) bool) (plainest []byte, more bool) {
	for layer := 0; yield(text); layer++ {
		plainer := withoutLayer(text)
		if len(plainer) == len(text) || layer == maxLayers {
			return text, true
		}
		text = plainer
	}
	return text, false
}

// hasText reports whether so many ASCII bytes stand in a row. Most words decode to noise, which needs no unescaping.
func hasText(decoded []byte, length int) bool {
	inRow := 0
	for _, b := range decoded {
		if inRow++; b > unicode.MaxASCII {
			inRow = 0
		} else if inRow >= length {
			return true
		}
	}
	return false
}

// base64Values has one more than the value of each character of either alphabet.
var base64Values = func() (values [256]byte) {
	const common = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz" + digits
	for _, alphabet := range []string{common + "+/", common + "-_"} {
		for value, b := range []byte(alphabet) {
			values[b] = byte(value + 1)
		}
	}
	return values
}()

func appendDecoded(decoded, word []byte) []byte {
	var bits, count uint
	for _, b := range word {
		if bits, count = bits<<6|uint(base64Values[b]-1), count+6; count >= 8 {
			count -= 8
			decoded = append(decoded, byte(bits>>count))
		}
	}
	return decoded
}

// withoutLayer drops each line break with its indentation, and undoes each escape once.
func withoutLayer(text []byte) []byte {
	var plain []byte
	for {
		at := bytes.IndexAny(text, "\r\n\\%&")
		switch {
		case at < 0 && plain == nil:
			return text
		case at < 0:
			return append(plain, text...)
		case plain == nil:
			plain = make([]byte, 0, len(text))
		}
		if plain, text = append(plain, text[:at]...), text[at:]; text[0] == '\r' || text[0] == '\n' {
			text = bytes.TrimLeft(text, "\r\n \t")
		} else {
			b, length := unescapeFirst(text)
			plain, text = append(plain, b), text[length:]
		}
	}
}

// numericEscapes are those of URLs, JSON, JavaScript, Python, CSS and C.
var numericEscapes = []struct {
	prefix            string
	base, least, most int
	// ending may follow the digits.
	ending string
	// marksOnly is for a form that plain text can have, such as a path of Windows.
	marksOnly bool
}{
	{prefix: "%", base: 16, least: 2, most: 2},
	{prefix: "%u", base: 16, least: 4, most: 4},
	{prefix: `\u`, base: 16, least: 4, most: 4},
	{prefix: `\x`, base: 16, least: 2, most: 2},
	{prefix: `\U`, base: 16, least: 8, most: 8},
	{prefix: `\u{`, base: 16, least: 1, most: 6, ending: "}"},
	{prefix: `\`, base: 16, least: 2, most: 6, ending: " ", marksOnly: true},
	{prefix: `\`, base: 8, least: 3, most: 3, marksOnly: true},
}

// unescapeNumber returns a length of 0 unless the text begins with the number of a byte.
func unescapeNumber(text []byte) (b byte, length int) {
	for _, e := range numericEscapes {
		rest, found := bytes.CutPrefix(text, []byte(e.prefix))
		count := 0
		for found && count < min(len(rest), e.most) && strings.IndexByte(digits+"abcdefABCDEF", rest[count]) >= 0 {
			count++
		}
		if count < e.least {
			continue
		}
		value, err := strconv.ParseUint(string(rest[:count]), e.base, 8)
		if err == nil && (!e.marksOnly || value >= ' ' && value < unicode.MaxASCII && isPunctuation(rune(value))) {
			return byte(value), len(text) - len(bytes.TrimPrefix(rest[count:], []byte(e.ending)))
		}
	}
	return 0, 0
}

// oddEscape has the escapes with a brace or a space, which are otherwise no part of a secret.
const oddEscape = `\\(?:u\{[[:xdigit:]]{0,6}\}?|[[:xdigit:]]{2,6} )`

var finalOddEscape = regexp.MustCompile(oddEscape + `$`)

// startOfFinalEscape returns where such an escape begins if the text ends with one, and otherwise the text's length.
func startOfFinalEscape(text []byte) int {
	return len(text) - len(finalOddEscape.Find(text[max(len(text)-maxEscape, 0):]))
}

// unescapeFirst returns the byte that a text begins with in a script, a URL or HTML, and the length of its spelling.
func unescapeFirst(text []byte) (b byte, length int) {
	if b, length = unescapeNumber(text); length > 0 {
		return b, length
	}
	switch {
	case text[0] == '&':
		end := bytes.IndexByte(text[:min(len(text), maxEscape)], ';') + 1
		if plain := html.UnescapeString(string(text[:end])); len(plain) == 1 {
			return plain[0], end
		}
	case text[0] != '\\' || len(text) == 1:
	case isPunctuation(rune(text[1])):
		return text[1], 2
	default:
		if at := strings.IndexByte("nrt", text[1]); at >= 0 {
			return "\n\r\t"[at], 2
		}
	}
	return text[0], 1
}
