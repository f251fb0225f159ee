package ledger

import (
	"bytes"

	"github.com/rootfence/rootfence/ident"
)

// Row is one settled effect or attempt. It never changes once appended.
type Row struct {
	// Sequence is set by Append. It counts the partition's rows from 1, or from StartAfter.
	Sequence      uint64
	Carrier       ident.Carrier
	Key           []byte
	PayloadDigest [32]byte
	Outcome       ident.Outcome
	TimeMs        int64
	Result        []byte

	// Attempt is 0 for an atomic effect, which has none of the fields below.
	Attempt     uint64
	Holder      []byte
	Operation   []byte
	ExternalRef []byte

	// Declaration names the declaration of the service's owner that the outcome relies on, if there is one.
	Declaration []byte
	// SettledBy and Note are the key's name and the words of the person on whose word the row stands.
	SettledBy, Note []byte
	// Amends is the sequence of the unknown row that this one corrects. No tally, digest or export has such a row.
	Amends uint64
}

// Clone returns a copy that shares no memory with the row.
func (r *Row) Clone() Row {
	c := *r
	c.Carrier.Birth = cloneRoot(c.Carrier.Birth)
	for _, field := range []*[]byte{
		&c.Key, &c.Result, &c.Holder, &c.Operation, &c.ExternalRef, &c.Declaration, &c.SettledBy, &c.Note,
	} {
		*field = append([]byte(nil), *field...)
	}
	return c
}

// AgentKey returns the key as the agent gave it, which exports and digests show. Key differs from it when a
// key has several rows: the later ones are filed under the key, a zero byte and a suffix.
func (r *Row) AgentKey() []byte {
	key, _, _ := bytes.Cut(r.Key, []byte{0})
	return key
}

// Exported reports whether exports and digests have the row.
func (r *Row) Exported() bool { return r.Outcome.Accepted() && r.Amends == 0 }

// HasAnswer reports that Result is an upstream's answer.
func (r *Row) HasAnswer() bool { return r.Attempt != 0 && len(r.Result) > 0 }

// ExportedResult is an atomic service's result. An upstream's answer may hold secrets, and is only for replays.
func (r *Row) ExportedResult() []byte {
	if r.Attempt != 0 {
		return nil
	}
	return r.Result
}
