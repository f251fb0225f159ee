package mcpwire

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"

	"github.com/rootfence/rootfence/guard/internal/spool"
)

const (
	// memberDepth is that of the members of a result, an error or params.
	memberDepth = 2
	// maxInline is the longest value of such a member that stays in an outline.
	maxInline = 4 << 10
)

// outline copies a JSON object without its white space, and moves the long values at memberDepth to a spool.
// A JSON decoder would not do, since it holds a whole string in memory.
type outline struct {
	kept  []byte
	large *Large
	// spooled writes to the spool, and size counts what it has been given.
	spooled *bufio.Writer
	size    int64
	lost    error

	depth             int
	inString, escaped bool
	// valueStart is where in kept the open value begins, or 0 if that may not move. moved says that it has.
	valueStart int
	moved      bool
}

func newOutline(body *spool.Body) *outline {
	return &outline{large: &Large{body: body, mark: rand.Text()}, spooled: bufio.NewWriterSize(body, 32<<10)}
}

func (o *outline) write(p []byte) {
	for len(p) > 0 {
		n := 1
		if o.inString {
			n = o.lengthInString(p)
			o.keep(p[:n])
		} else if p[0] > ' ' {
			o.writeOutsideString(p[:1])
		}
		p = p[n:]
	}
}

// lengthInString returns how many bytes still belong to the open string, with its closing quote.
func (o *outline) lengthInString(p []byte) int {
	for i, b := range p {
		if b == '"' && !o.escaped {
			o.inString = false
			return i + 1
		}
		o.escaped = b == '\\' && !o.escaped
	}
	return len(p)
}

func (o *outline) writeOutsideString(one []byte) {
	b := one[0]
	if o.depth == memberDepth && (b == ',' || b == '}') {
		o.endValue()
	}
	o.keep(one)
	switch b {
	case '"':
		o.inString = true
	case '{', '[':
		o.depth++
	case '}', ']':
		o.depth--
	case ':':
		if o.depth == memberDepth && !o.namesOwnMember() {
			o.valueStart = len(o.kept)
		}
	}
}

// namesOwnMember reports whether the next value is one that the gateway looks into.
func (o *outline) namesOwnMember() bool {
	return bytes.HasSuffix(o.kept, []byte(`"_meta":`)) || bytes.HasSuffix(o.kept, []byte(`"task":`))
}

func (o *outline) keep(p []byte) {
	switch {
	case o.moved:
		o.spool(p)
	case o.valueStart > 0 && len(o.kept)-o.valueStart+len(p) > maxInline:
		o.spool(o.kept[o.valueStart:])
		o.spool(p)
		o.kept, o.moved = o.kept[:o.valueStart], true
	case len(o.kept) < MaxMessage:
		o.kept = append(o.kept, p...)
	default:
		o.lost = errTooLarge
	}
}

func (o *outline) spool(p []byte) {
	o.size += int64(len(p))
	// Flush returns the first error again.
	_, _ = o.spooled.Write(p)
}

func (o *outline) endValue() {
	if o.moved {
		o.kept = fmt.Appendf(o.kept, `"%s%d"`, o.large.mark, len(o.large.ends))
		o.large.ends = append(o.large.ends, o.size)
	}
	o.valueStart, o.moved = 0, false
}

func (o *outline) text() Text {
	lost := cmp.Or(o.lost, o.spooled.Flush())
	if lost != nil || len(o.large.ends) == 0 {
		o.large.Release()
		return Text{Bytes: o.kept, Lost: lost}
	}
	return Text{Bytes: o.kept, Large: o.large}
}
