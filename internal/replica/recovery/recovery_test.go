package recovery

import "testing"

// reachable returns every state that some sequence of events leads to.
func reachable() map[State]bool {
	seen := map[State]bool{{}: true}
	for open := []State{{}}; len(open) > 0; open = open[1:] {
		for event := range events {
			if next := open[0].After(event); !seen[next] {
				seen[next], open = true, append(open, next)
			}
		}
	}
	return seen
}

func TestNoEventBreaksAnInvariant(t *testing.T) {
	for before := range reachable() {
		for event := range events {
			after := before.After(event)
			joins := after.HasJoined() && !before.HasJoined()
			for invariant, broken := range map[string]bool{
				"only the end of a round joins": joins && event != RoundEnds,
				"a short log does not join":     joins && before.IsShort(),
				"a halted run stays so":         before.Run == Halted && after.Run != Halted,
				"a run begins suspect, and has not joined": event == RunBegins &&
					(!after.IsSuspect() || after.HasJoined() || after.Run == Bypassed),
				"a restart forgets no loss": event == RunBegins && after.Log != before.Log,
				"only answers cover a loss": before.IsShort() && !after.IsShort() &&
					event != LossCovered && event != Leaves,
				"answers mend nothing": before.IsMending() && !after.IsMending() &&
					event != Leaves && (event != Mended || before.IsShort()),
				"unread entries stay hidden until they are mended": before.HidesEntries() && !after.HidesEntries() &&
					after.IsMending(),
				"a restarted peer voids a confirmation": event == PeerRestarted && after.Run == Bypassed,
				"only evidence clears": before.IsSuspect() && !after.IsSuspect() &&
					event != HistoryShown,
			} {
				if broken {
					t.Errorf("%s, but event %d leads from %v to %v", invariant, event, before, after)
				}
			}
		}
	}
}

func TestEveryStateButAHaltedOneCanRecover(t *testing.T) {
	states := reachable()
	if want := int(Halted+1) * int(ShortUnread+1) * int(Cleared+1); len(states) != want {
		t.Errorf("%d of %d states are reached", len(states), want)
	}
	for before := range states {
		s := before
		for _, event := range []Event{RunBegins, LogLoaded, RoundBegins, LossCovered, RoundEnds, Mended, HistoryShown} {
			s = s.After(event)
		}
		if recovered := s == (State{Joined, Whole, Cleared}); recovered == (before.Run == Halted) {
			t.Errorf("from %v it comes to %v", before, s)
		}
	}
}
