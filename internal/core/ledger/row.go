package ledger

import "github.com/rootfence/rootfence/ident"

// Row is one settled effect or attempt. It never changes once appended.
type Row struct {
	// Sequence is set by Append. It counts the partition's rows from 1.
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
}

// Tally sums one carrier's acceptances under one root.
type Tally struct {
	Carrier                       ident.Carrier
	Committed, Unknown, Abandoned uint64
	// Digest is certificate.Chain over those rows in order, from all zeros.
	Digest [32]byte
}
