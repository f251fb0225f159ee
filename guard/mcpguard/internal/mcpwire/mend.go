package mcpwire

import (
	"bytes"
	"cmp"
	"errors"
	"regexp"
)

// Servers break the protocol in a few common ways. An answer that is whole and names its call still shows that
// the call has ended, so it is recognised. No value is ever changed for an agent: such an answer is Lost.

var (
	errNotANumber = errors.New("it has NaN or Infinity, which JSON does not allow")
	errNoObject   = errors.New("its result is not a JSON object")
)

var (
	// stringOrNotANumber matches strings too, so that it matches nothing inside them.
	stringOrNotANumber = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|NaN|-?Infinity`)
	objectStart        = regexp.MustCompile(`\{\s*"`)
)

// Mended returns a text whose Message is a response, if this is a malformed one. Any other text is returned as it is.
func (t Text) Mended() Text {
	mended, message := t, t.Message()
	if message == nil && (bytes.Contains(t.Bytes, []byte("NaN")) || bytes.Contains(t.Bytes, []byte("Infinity"))) {
		mended.Lost = cmp.Or(t.Lost, errNotANumber)
		mended.Bytes = stringOrNotANumber.ReplaceAllFunc(t.Bytes, func(match []byte) []byte {
			if match[0] == '"' {
				return match
			}
			return []byte("null")
		})
		message = mended.Message()
	}
	if !message.IsResponse() {
		return t
	}
	if !message.Has("error") && !bytes.HasPrefix(message["result"], []byte("{")) {
		mended.Lost = cmp.Or(mended.Lost, errNoObject)
	}
	return mended
}

// Responses returns those that share a line with other text, such as progress that was printed with no line end.
// It looks only at outermost objects, so it finds nothing inside a logged request. They have no large values.
func Responses(line []byte) (responses []Text) {
	for {
		start := objectStart.FindIndex(line)
		if start == nil {
			return responses
		}
		line = line[start[0]:]
		end := lengthOfObject(line)
		if text := (Text{Bytes: line[:end]}).Mended(); text.Message().IsResponse() {
			responses = append(responses, text)
		}
		line = line[end:]
	}
}

// lengthOfObject returns where the braces that the text begins with are closed, or its whole length.
func lengthOfObject(text []byte) int {
	depth, inString := 0, false
	for i := 0; i < len(text); i++ {
		switch b := text[i]; {
		case inString && b == '\\':
			i++
		case b == '"':
			inString = !inString
		case !inString && b == '{':
			depth++
		case !inString && b == '}':
			if depth--; depth == 0 {
				return i + 1
			}
		}
	}
	return len(text)
}
