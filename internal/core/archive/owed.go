package archive

import "github.com/rootfence/rootfence/ident"

// A certificate is served at once, and reaches the archive seconds later: its signature is stored, it is packed,
// and a note says where. The stream owes the root until then, and no batch claims to know what happened after
// the oldest debt. Debts are in the order of the log, so none was served before the time of an earlier one.

// settledPerEntry bounds the records that one entry reads.
const settledPerEntry = 1024

// Owe says that the entry of that time has changed the root in a way that no note describes yet.
func (s *Stream) Owe(root ident.Root, timeMs int64) { s.push(owed, root, timeMs) }

// OweOld is Owe for a change that a sweep has found. Only the first sweep can find one from before the stream began.
func (s *Stream) OweOld(root ident.Root, timeMs func() int64) {
	if s.state.RestoreFrom != 0 {
		return
	}
	at := timeMs()
	if s.state.Taken[owed] >= s.state.OldDebts || at < s.state.OldDebtsMs {
		s.state.OldDebtsMs = at
	}
	s.Owe(root, at)
	s.state.OldDebts = s.state.Added[owed]
}

// Settle ends the oldest debts, as far as their roots have been noted.
func (s *Stream) Settle(noted func(ident.Root) bool) {
	for left := settledPerEntry; left > 0 && s.owes(); left-- {
		if root, _ := s.peek(owed, s.state.Taken[owed]); !noted(root) {
			return
		}
		s.take(owed, s.state.Taken[owed]+1)
	}
}

func (s *Stream) owes() bool { return s.Started() && s.state.Taken[owed] < s.state.Added[owed] }

// knownAt returns the time before which the notes and rows so far have all that the group did.
func (s *Stream) knownAt(nowMs int64) int64 {
	known := nowMs
	if s.owes() {
		_, oldest := s.peek(owed, s.state.Taken[owed])
		known = min(known, oldest)
	}
	if s.state.Taken[owed] < s.state.OldDebts {
		known = min(known, s.state.OldDebtsMs)
	}
	return known
}
