package sink

import (
	"errors"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// question asks the archive for the rows that an operation's carrier has under one root, with exactly one key.
type question struct {
	root ident.Root
	key  string
	// through is the last of the root's sequences that the archive had.
	through uint64
}

// openQuestion also has the sequences of the moved rows whose fingerprints in the ledger match.
type openQuestion struct {
	question
	matches []uint64
}

// finding is the archive's verified answer. One without rows proves that there are none.
type finding struct {
	question
	rows []ledger.Row
}

// lookedUp is what the leader has learnt about an operation's moved rows.
type lookedUp struct {
	findings []finding
	// moves is what movesOf gave when the findings were last seen to lack nothing.
	moves uint64
}

// beginOpsEntry appends the start of an entry of these operations, with what Apply needs of their moved rows.
func beginOpsEntry(b []byte, work []waitingOp) []byte {
	var all []*pb.Lookup
	for i := range work {
		if w := &work[i]; w.moves != 0 && !w.fresh {
			all = append(all, &pb.Lookup{Position: uint32(i), Moves: w.moves, Findings: encodeFindings(w.findings)})
		}
	}
	if all == nil {
		return append(b, entryOps)
	}
	return codec.AppendBytes(append(b, entryLookedUpOps), store.Encode(&pb.Lookups{Lookups: all}))
}

// encodeFindings leaves out upstreams' answers, since the leader gives each replay of a moved row itself.
func encodeFindings(findings []finding) (encoded []*pb.Finding) {
	for _, f := range findings {
		if len(f.rows) == 0 || f.through == allRows {
			continue
		}
		e := &pb.Finding{Root: []byte(f.root), Key: []byte(f.key), Through: f.through}
		for i := range f.rows {
			e.Rows = ledger.AppendArchived(e.Rows, f.root, &f.rows[i])
		}
		encoded = append(encoded, e)
	}
	return encoded
}

// decodeLookups returns them by the positions of their operations.
func decodeLookups(data []byte) (map[int]lookedUp, error) {
	var all pb.Lookups
	if err := store.Decode(data, &all); err != nil {
		return nil, err
	}
	byPosition := map[int]lookedUp{}
	for _, lookup := range all.Lookups {
		decoded := lookedUp{moves: lookup.Moves}
		for _, e := range lookup.Findings {
			f := finding{question: question{ident.Root(e.Root), string(e.Key), e.Through}}
			for in := (codec.Reader{Rest: e.Rows}); len(in.Rest) > 0; {
				var row ledger.Row
				if !ledger.ReadArchived(&in, f.root, &row) {
					return nil, errors.New("a finding is malformed")
				}
				f.rows = append(f.rows, row)
			}
			decoded.findings = append(decoded.findings, f)
		}
		byPosition[int(lookup.Position)] = decoded
	}
	return byPosition, nil
}
