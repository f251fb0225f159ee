package mcpwire

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/rootfence/rootfence/guard/internal/spool"
)

const (
	// MaxMessage is the most of one message that is ever held in memory, in bytes.
	MaxMessage = 32 << 20
	// smallMessage is the longest that is held in memory whole, unless Load asks for it.
	smallMessage = 128 << 10
)

var errTooLarge = fmt.Errorf("it has over %d bytes that must be held in memory", MaxMessage)

// NewBody makes the spool for a message's large values.
type NewBody func() *spool.Body

// Text is one message of a server, or whatever it wrote in the place of one. Release it when it is done with.
type Text struct {
	// Bytes has a placeholder for each of the Large values, which is nil if there are none.
	Bytes []byte
	Large *Large
	// Lost says why the message is not whole, or is nil. Bytes may still show whose answer it was, and how it ended.
	Lost error
}

// Message returns nil unless the text is a JSON-RPC message.
func (t Text) Message() Object {
	if message := AsObject(t.Bytes); message.Text("jsonrpc") == "2.0" {
		return message
	}
	return nil
}

// Release gives back the room of the large values.
func (t Text) Release() { t.Large.Release() }

// Load releases the text, and returns it with its large values in their places.
func (t Text) Load() Text {
	defer t.Release()
	if t.Large == nil || t.Lost != nil {
		return Text{Bytes: t.Bytes, Lost: t.Lost}
	}
	size := int64(len(t.Bytes)) + t.Large.body.Size()
	if size > MaxMessage {
		return Text{Bytes: t.Bytes, Lost: errTooLarge}
	}
	whole := bytes.NewBuffer(make([]byte, 0, size))
	err := t.Large.Expand(whole, t.Bytes)
	return Text{Bytes: whole.Bytes(), Lost: err}
}

// ReadAll reads a body to its end.
func ReadAll(r io.Reader, newBody NewBody) (Text, error) {
	c := collector{newBody: newBody}
	body := bufio.NewReader(r)
	skipPrefix(body, byteOrderMark)
	_, err := io.Copy(&c, body)
	return c.text(), err
}

// ReadLine reads one line of a stdio server. Of a long line, it drops any text before the first object.
func ReadLine(r *bufio.Reader, newBody NewBody) (Text, error) {
	c := collector{newBody: newBody, skipsNoise: true}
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

// collector gathers a message: in whole while it is small, and then as an outline.
type collector struct {
	newBody NewBody
	whole   []byte
	outline *outline
	// cut means that the text is large and no JSON object, so that only its beginning is kept.
	cut bool
	// skipsNoise is for a line, which the server's other output may share.
	skipsNoise bool
}

func (c *collector) Write(p []byte) (int, error) {
	if c.outline != nil {
		c.outline.write(p)
	} else if !c.cut {
		c.whole = append(c.whole, p...)
	}
	if len(c.whole) <= smallMessage || c.cut {
		return len(p), nil
	}
	if start := objectStart.FindIndex(c.whole); c.skipsNoise && start != nil {
		c.whole = c.whole[start[0]:]
	}
	c.cut = !bytes.HasPrefix(bytes.TrimSpace(c.whole), []byte("{"))
	if !c.cut {
		c.outline = newOutline(c.newBody())
		c.outline.write(c.whole)
		c.whole = nil
	}
	return len(p), nil
}

func (c *collector) text() Text {
	if c.outline != nil {
		return c.outline.text()
	}
	return Text{Bytes: c.whole}
}
