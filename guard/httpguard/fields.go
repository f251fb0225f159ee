package httpguard

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
)

// fields has the wanted members that a JSON object has, as text. One that is no string, number or boolean has "".
// A dot in a name goes into an object.
type fields map[string]string

// maxField bounds a name or a value that is kept, in bytes. A longer one is passed over.
const maxField = 4 << 10

var errNotJSON = errors.New("it is no JSON object in UTF-8")

// readFields reads a body of any length in constant memory, and stops once it has all the names.
// An empty body has no fields. After an error, as for XML or a list, it may have some that were not returned.
func readFields(body io.Reader, encoding string, names []string) (fields, error) {
	s := fieldScanner{names: names, found: fields{}, in: bufio.NewReader(body)}
	if _, err := s.in.Peek(1); errors.Is(err, io.EOF) {
		return s.found, nil
	}
	if encoding != "" {
		content, err := decoded(encoding, s.in)
		if err != nil {
			return s.found, errors.New("its Content-Encoding cannot be read")
		}
		s.in = bufio.NewReader(content)
	}
	if start, _ := s.in.Peek(len("\ufeff")); string(start) == "\ufeff" {
		_, _ = s.in.Discard(len(start)) // It is in the buffer.
	}
	first := s.next()
	if errors.Is(s.err, io.EOF) {
		return s.found, nil
	}
	s.expect(first == '{')
	s.object("")
	return s.found, s.err
}

// fieldScanner checks no more of the syntax than it needs, so that a NaN somewhere hides no job.
type fieldScanner struct {
	in    *bufio.Reader
	names []string
	found fields
	err   error
	// kept has the first bytes of the last name or value.
	kept []byte
}

// read returns 0 after an error.
func (s *fieldScanner) read() (c byte) {
	if s.err == nil {
		c, s.err = s.in.ReadByte()
	}
	return c
}

// next returns the next byte that is no space.
func (s *fieldScanner) next() byte {
	for {
		if c := s.read(); !isSpace(c) {
			return c
		}
	}
}

func isSpace(c byte) bool { return c == ' ' || c == '\t' || c == '\r' || c == '\n' }

func (s *fieldScanner) expect(holds bool) {
	if !holds && s.err == nil {
		s.err = errNotJSON
	}
}

// object reads the members that follow a "{".
func (s *fieldScanner) object(prefix string) {
	for s.err == nil && len(s.found) < len(s.names) {
		c := s.next()
		if c == '}' {
			return
		} else if c == ',' {
			continue
		}
		s.expect(c == '"')
		key := s.value(c)
		s.expect(s.next() == ':')
		name := prefix + key
		isInside := func(wanted string) bool { return strings.HasPrefix(wanted, name+".") }
		if c = s.next(); c == '{' && slices.ContainsFunc(s.names, isInside) {
			s.object(name + ".")
		} else if text := s.value(c); s.err == nil && slices.Contains(s.names, name) {
			s.found[name] = text
		}
	}
}

// value reads the value that begins with c, and returns it as fields would have it.
func (s *fieldScanner) value(c byte) (text string) {
	s.kept = append(s.kept[:0], c)
	switch c {
	case '"':
		if s.restOfString(); json.Unmarshal(s.kept, &text) != nil {
			return ""
		}
		return text
	case '{', '[':
		s.restOfContainer()
		return ""
	}
	for c = s.read(); s.err == nil && !isSpace(c) && c != ',' && c != '}'; c = s.read() {
		s.keep(c)
	}
	if s.err == nil {
		s.err = s.in.UnreadByte()
	}
	if text = string(s.kept); text == "null" || len(text) >= maxField {
		return ""
	}
	return text
}

func (s *fieldScanner) keep(c byte) {
	if len(s.kept) < maxField {
		s.kept = append(s.kept, c)
	}
}

func (s *fieldScanner) restOfString() {
	for escaped := false; s.err == nil; {
		c := s.read()
		if s.keep(c); c == '"' && !escaped {
			return
		}
		escaped = c == '\\' && !escaped
	}
}

func (s *fieldScanner) restOfContainer() {
	for depth := 1; depth > 0 && s.err == nil; {
		switch s.read() {
		case '"':
			s.restOfString()
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		}
	}
}
