package mcpwire

import (
	"bufio"
	"errors"
	"io"
)

const (
	// MaxMessage is the longest message of a server that is held in memory, in bytes.
	MaxMessage = 32 << 20

	maxOutline       = 64 << 10
	maxOutlineString = 1 << 10
	// outlineDepth reaches a response's id, a result's isError and an error's code.
	outlineDepth = 2
)

// Text is one message of a server, or whatever it wrote in the place of one.
type Text struct {
	// Bytes has only the message's outline if it was too large.
	Bytes []byte
	Size  int64
}

// TooLarge reports whether the message was longer than MaxMessage.
func (t Text) TooLarge() bool { return t.Size > MaxMessage }

// Message returns nil unless the text is a JSON-RPC message.
func (t Text) Message() Object {
	if message := AsObject(t.Bytes); message.Text("jsonrpc") == "2.0" {
		return message
	}
	return nil
}

// ReadAll reads a body to its end.
func ReadAll(r io.Reader) (Text, error) {
	var c collector
	_, err := io.Copy(&c, r)
	return c.text(), err
}

// ReadLine reads one line of a stdio server.
func ReadLine(r *bufio.Reader) (Text, error) {
	var c collector
	err := copyLine(&c, r)
	return c.text(), err
}

func copyLine(c *collector, r *bufio.Reader) error {
	for {
		part, err := r.ReadSlice('\n')
		_, _ = c.Write(part)
		if !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
	}
}

// collector gathers a message. Of one that is too large it keeps an outline, which still
// shows whose answer it was and how the call ended.
type collector struct {
	whole   []byte
	size    int64
	outline outline
}

func (c *collector) Write(p []byte) (int, error) {
	c.size += int64(len(p))
	if c.size <= MaxMessage {
		c.whole = append(c.whole, p...)
		return len(p), nil
	}
	c.outline.write(c.whole)
	c.whole = nil
	c.outline.write(p)
	return len(p), nil
}

func (c *collector) text() Text {
	if c.size > MaxMessage {
		return Text{c.outline.kept, c.size}
	}
	return Text{c.whole, c.size}
}

// outline copies JSON, but empties long strings, and the arrays and objects below outlineDepth.
// A JSON decoder would not do, since it holds a whole string in memory.
type outline struct {
	kept              []byte
	depth             int
	inString, escaped bool
	// stringStart is where in kept the open string's contents begin, and stringSize how many it has had.
	stringStart, stringSize int
}

func (o *outline) write(p []byte) {
	for _, b := range p {
		switch {
		case o.inString:
			o.writeInString(b)
		case b == '"':
			o.keep(b)
			o.inString, o.stringStart, o.stringSize = true, len(o.kept), 0
		case b == '{' || b == '[':
			o.keep(b)
			o.depth++
		case b == '}' || b == ']':
			o.depth--
			o.keep(b)
		case b > ' ':
			o.keep(b)
		}
	}
}

func (o *outline) writeInString(b byte) {
	if b == '"' && !o.escaped {
		if o.stringSize > maxOutlineString {
			o.kept = o.kept[:o.stringStart]
		}
		o.inString = false
		o.keep(b)
		return
	}
	o.escaped = b == '\\' && !o.escaped
	o.stringSize++
	if o.stringSize <= maxOutlineString {
		o.keep(b)
	}
}

func (o *outline) keep(b byte) {
	if o.depth <= outlineDepth && len(o.kept) < maxOutline {
		o.kept = append(o.kept, b)
	}
}
