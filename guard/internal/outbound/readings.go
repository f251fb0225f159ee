package outbound

import (
	"bytes"
	"encoding/hex"
	"html"
	"iter"
	"strings"
)

// maxLayers bounds how often a text is unescaped.
const maxLayers = 4

// readingsOf yields a text, what it is without each layer of escapes and line breaks, and what each of its words of
// at least the shortest length means as base64. It serves a search for a secret whose own spellings are not known.
// A reading is good only until the next.
func readingsOf(text []byte, shortest int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for layer := 0; ; layer++ {
			if !yield(text) {
				return
			}
			plainer := withoutLayer(text)
			if len(plainer) == len(text) || layer == maxLayers {
				break
			}
			text = plainer
		}
		const group = 4
		var decoded []byte
		for start, end := 0, 0; end <= len(text); end++ {
			if end < len(text) && base64Values[text[end]] != 0 {
				continue
			}
			// The encoding may begin anywhere in the word.
			for from := start; from < start+group && end-from >= shortest; from++ {
				if decoded = appendDecoded(decoded[:0], text[from:end]); !yield(decoded) {
					return
				}
			}
			start = end + 1
		}
	}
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

// unescapeFirst returns the byte that a text begins with in JSON, a URL or HTML, and the length of its spelling.
func unescapeFirst(text []byte) (b byte, length int) {
	for _, prefix := range []string{"%", `\u00`} {
		if end := len(prefix) + 2; len(text) >= end && string(text[:len(prefix)]) == prefix {
			var value [1]byte
			if _, err := hex.Decode(value[:], text[len(prefix):end]); err == nil {
				return value[0], end
			}
		}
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
