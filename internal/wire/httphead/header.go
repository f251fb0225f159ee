package httphead

import (
	"net/http"
	"net/textproto"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/rootfence/rootfence/internal/wire/codec"
)

// AddTo puts the fields into a header, as net/http would. The header keeps the message's memory.
func (h *Head) AddTo(header http.Header) {
	values := make([]string, len(h.Fields))
	for i, f := range h.Fields {
		name := textproto.CanonicalMIMEHeaderKey(codec.View(f.Name))
		values[i] = codec.View(f.Value)
		if earlier := header[name]; earlier == nil {
			header[name] = values[i : i+1 : i+1]
		} else {
			header[name] = append(earlier, values[i])
		}
	}
}

// Line is one name of a header, with its values.
type Line struct {
	Name   string
	Values []string
}

// UsualLines is how many lines a caller should make room for on its stack.
const UsualLines = 24

// AppendHeader appends what net/http's WriteSubset would write, if it were to leave out those names.
func AppendHeader(to []byte, header http.Header, without ...string) []byte {
	lines := make([]Line, 0, UsualLines)
	for name, values := range header {
		if !slices.Contains(without, name) {
			lines = append(lines, Line{name, values})
		}
	}
	return AppendLines(to, lines)
}

// AppendLines is AppendHeader for lines with distinct names. It sorts them.
func AppendLines(to []byte, lines []Line) []byte {
	slices.SortFunc(lines, func(a, b Line) int { return strings.Compare(a.Name, b.Name) })
	for _, line := range lines {
		if !httpguts.ValidHeaderFieldName(line.Name) {
			continue
		}
		for _, value := range line.Values {
			to = AppendField(to, line.Name, value)
		}
	}
	return to
}

// AppendField takes a valid name. A line break in the value becomes a space.
func AppendField(to []byte, name, value string) []byte {
	to = append(append(to, name...), ": "...)
	start := len(to)
	to = append(to, textproto.TrimString(value)...)
	for i, c := range to[start:] {
		if c == '\r' || c == '\n' {
			to[start+i] = ' '
		}
	}
	return append(to, "\r\n"...)
}
