package mcpwire

import (
	"bytes"
	"io"
	"strconv"

	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/guard/internal/spool"
	"github.com/rootfence/rootfence/ident"
)

// Large holds the long values of one message, one after another in a spool. The message has a placeholder for each:
// a string of the mark and the value's number. A nil Large holds none.
type Large struct {
	body *spool.Body
	// mark is random, so that no server's text has it.
	mark string
	// ends has the offset at which each value ends.
	ends []int64
	// credential is nil unless the values are to be masked.
	credential *outbound.Credential
}

// Mask hides a credential in the text. Its error is that of MaskSecrets.
func (t Text) Mask(credential *outbound.Credential) error {
	if err := credential.MaskSecrets(t.Bytes); err != nil || t.Large == nil {
		return err
	}
	t.Large.credential = credential
	return t.Large.copy(io.Discard, t.Large.body.Reader())
}

// ChargeTo returns the text with its room counted as the root's. It is lost if the root has too little left.
func (t Text) ChargeTo(root ident.Slot) Text {
	if t.Large == nil || t.Large.body.ChargeTo(root) {
		return t
	}
	t.Release()
	return Text{Bytes: t.Bytes, Lost: spool.ErrNoRoom}
}

// Release gives the room back. It may be called again.
func (l *Large) Release() {
	if l != nil {
		l.body.Forget()
	}
}

// Expand writes JSON with the values in the places of their placeholders.
func (l *Large) Expand(w io.Writer, text []byte) error {
	for l != nil {
		before, rest, found := bytes.Cut(text, []byte(`"`+l.mark))
		digits, after, _ := bytes.Cut(rest, []byte(`"`))
		n, err := strconv.Atoi(string(digits))
		if !found || err != nil || n >= len(l.ends) {
			break
		}
		if _, err := w.Write(before); err != nil {
			return err
		}
		if err := l.copy(w, l.value(n)); err != nil {
			return err
		}
		text = after
	}
	_, err := w.Write(text)
	return err
}

func (l *Large) value(n int) io.Reader {
	var start int64
	if n > 0 {
		start = l.ends[n-1]
	}
	rest, _ := l.body.From(start)
	return io.LimitReader(rest, l.ends[n]-start)
}

func (l *Large) copy(w io.Writer, r io.Reader) error {
	if l.credential == nil {
		_, err := io.Copy(w, r)
		return err
	}
	return l.credential.CopyMasked(w, r, make([]byte, 32<<10+l.credential.LongestSecret()))
}
