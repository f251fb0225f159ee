package ledger

import (
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
)

// history is where the rows are: in the store, and then in memory. A checkpoint
// has a copy with no active generation. Scans return whether they ran to the end.
type history struct {
	state store.Reader
	// stored is the last sequence of the last filing that is done.
	stored uint64
	// checkpoints counts the filings that are done, since the start.
	checkpoints uint64
	// lastChained is the last sequence of the rows from version 1, which keep that version's digests.
	lastChained uint64
	// frozen is being written by a checkpoint, and active takes new rows.
	frozen, active *generation
}

// storedHistory returns a copy that reads only the store.
func (h *history) storedHistory() history {
	return history{state: h.state, stored: h.stored, checkpoints: h.checkpoints, lastChained: h.lastChained}
}

func (h *history) scanStored(root ident.Root, after uint64, visit func(*Row) bool) bool {
	more := true
	if after < h.stored {
		row := new(Row)
		h.state.Scan(chunkKey(root, after+1), chunkKey(root, h.stored+1), func(_, chunk []byte) bool {
			more = scanChunk(chunk, root, after, row, visit)
			return more
		})
	}
	return more
}

// visitStored visits the stored row with that sequence.
func (h *history) visitStored(root ident.Root, sequence uint64, visit func(*Row) bool) {
	found := false
	h.scanStored(root, sequence-1, func(row *Row) bool {
		if found = row.Sequence == sequence; found {
			visit(row)
		}
		return false
	})
	mustHold(found, "a row that the index names is missing")
}

// tallyStored completes the stored tallies with the stored rows that are not folded into them, and returns the
// last sequence that it covers. The record says where it ends, so either side of a checkpoint in flight will do.
func (h *history) tallyStored(root ident.Root, plan storedPlan) (set *tallySet, through uint64) {
	if plan.tallies {
		set, through = h.storedTallies(root)
	} else {
		set = newTallySet(root, &h.lastChained)
	}
	if plan.rows {
		h.scanStored(root, through, set.add)
	}
	return set, max(through, h.stored)
}

func (h *history) storedTallies(root ident.Root) (set *tallySet, through uint64) {
	set = newTallySet(root, &h.lastChained)
	if value, found := h.state.Get(rootKey(talliesPrefix, root)); found {
		through = decodeTallies(value, set)
	}
	return set, through
}
