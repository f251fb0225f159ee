package certificate

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/rootfence/rootfence/ident"
)

// HashedRow is a ledger row as a leaf's digest covers it. The leaf itself
// names the rest of what is exported: the partition, the service and the epoch.
type HashedRow struct {
	PayloadDigest *[32]byte
	Key           []byte
	Sequence      uint64
	TimeMs        int64
	Outcome       ident.Outcome
	Carrier       ident.Carrier
	Result        []byte
	// Attempt is 0 for an atomic effect, which has none of the fields below.
	Attempt                                              uint64
	Operation, ExternalRef, Declaration, SettledBy, Note []byte
}

// Append appends the bytes that the row adds to the digest of a leaf about root.
func (r *HashedRow) Append(b []byte, root ident.Root) []byte {
	b = appendField(append(b, r.PayloadDigest[:]...), r.Key)
	b = binary.AppendUvarint(binary.AppendUvarint(b, r.Sequence), uint64(r.TimeMs))
	b = binary.AppendUvarint(append(b, byte(r.Outcome)), uint64(r.Carrier.Ordinal))
	if r.Carrier.Birth == root {
		b = append(b, 0)
	} else {
		b = appendField(b, r.Carrier.Birth)
	}
	// A long result enters as its hash, so that a verifier need not keep it while it sorts rows.
	if len(r.Result) <= sha256.Size {
		b = appendField(b, r.Result)
	} else {
		sum := sha256.Sum256(r.Result)
		b = append(binary.AppendUvarint(b, uint64(len(r.Result))), sum[:]...)
	}
	b = binary.AppendUvarint(b, r.Attempt)
	if r.Attempt == 0 {
		return b
	}
	b = appendField(appendField(b, r.Operation), r.ExternalRef)
	return appendField(appendField(appendField(b, r.Declaration), r.SettledBy), r.Note)
}

// Chain extends the digest of one carrier's rows from version 1, which starts as all zeros, with one of them.
func Chain(digest *[32]byte, sequence uint64, outcome ident.Outcome, payloadDigest *[32]byte, key []byte) {
	var buf [160]byte
	b := append(append(buf[:0], digest[:]...), payloadDigest[:]...)
	b = append(binary.BigEndian.AppendUint64(b, sequence), byte(outcome))
	*digest = sha256.Sum256(append(b, key...))
}
