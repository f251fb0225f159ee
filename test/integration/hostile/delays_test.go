//go:build integration

package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const (
	// maxAgentDelay is how much later a revoke may be acknowledged than that of an agent that only waits.
	maxAgentDelay = time.Second
	// maxPlays is how often a cell may be late in a stall before its agent is taken for the cause.
	maxPlays = 6
)

// controlOf returns the played cell whose agent waits, and which leaves the adapter the same work after the cut.
func controlOf(cell situation, played []situation) situation {
	if cell.isControl() {
		return cell
	}
	longer := situation{cell.ending, cell.landing, waitsLonger, cell.cutFirst}
	if cell.conduct == stalls && slices.Contains(played, longer) {
		return longer
	}
	return situation{cell.ending, cell.landing, waits, cell.cutFirst}
}

// lastingDelays plays the rows, and returns the cells whose agents delay their revokes.
//
// A late cell is a violation at once, unless the machine stalled during its revoke. Its row is then played again,
// and each cell's shortest time counts. So does its control's, or a stall there would excuse the agent.
func lastingDelays(
	t *testing.T, rows []ending, stalled func(began, ended time.Time) bool, play func([]ending) []*record,
) (late []violation) {
	shortest, excused := map[situation]time.Duration{}, map[situation]bool{}
	for n := 1; len(rows) > 0; n++ {
		var timed []situation
		for _, r := range play(rows) {
			// An overdue revoke is a violation already.
			if !r.isDefinite() || r.overdue {
				continue
			}
			took := max(r.acknowledged.Sub(r.due), 0)
			if earlier, ok := shortest[r.situation]; ok {
				took = min(took, earlier)
			}
			shortest[r.situation], timed = took, append(timed, r.situation)
			excused[r.situation] = n < maxPlays && stalled(r.due, r.acknowledged)
		}
		rows = nil
		for _, cell := range timed {
			if control, ok := shortest[controlOf(cell, timed)]; ok && shortest[cell] > control+maxAgentDelay {
				detail := fmt.Sprintf("at best %v, against %v, after play %d", shortest[cell], control, n)
				t.Logf("%v is late: %s", cell, detail)
				if excused[cell] {
					rows = append(rows, cell.ending)
				} else {
					late = append(late, violation{cell, agentDelays, detail})
				}
			}
		}
		slices.Sort(rows)
		rows = slices.Compact(rows)
	}
	return late
}

func TestTheJudgeTellsAnAgentsDelayFromAStall(t *testing.T) {
	const quick, slow = 80 * time.Millisecond, 1100 * time.Millisecond
	cell := situation{answered, never, stalls, false}
	for name, c := range map[string]struct {
		// The last of these times goes for all further plays.
		agent, control []time.Duration
		// The machine stalls in this many of the first plays.
		stalls, plays, found int
	}{
		"no delay":                      {[]time.Duration{quick + maxAgentDelay}, []time.Duration{quick}, 0, 1, 0},
		"a stall of both":               {[]time.Duration{3 * slow}, []time.Duration{3 * slow}, 1, 1, 0},
		"two stalls":                    {[]time.Duration{slow, 3 * slow, quick}, []time.Duration{quick}, 2, 3, 0},
		"one delay with no stall":       {[]time.Duration{slow, quick}, []time.Duration{quick}, 0, 1, 1},
		"a stall and then a delay":      {[]time.Duration{slow, slow, quick}, []time.Duration{quick}, 1, 2, 1},
		"a delay in endless stalls":     {[]time.Duration{slow}, []time.Duration{quick}, 99, maxPlays, 1},
		"a delay and a stalled control": {[]time.Duration{slow}, []time.Duration{quick, slow}, 99, maxPlays, 1},
	} {
		t.Run(name, func(t *testing.T) {
			plays, due := 0, time.Now()
			timed := func(s situation, times []time.Duration) *record {
				return &record{situation: s, due: due, acknowledged: due.Add(times[min(plays, len(times))-1])}
			}
			stalled := func(_, _ time.Time) bool { return plays <= c.stalls }
			found := lastingDelays(t, endings, stalled, func(rows []ending) []*record {
				if plays++; plays > 1 && !slices.Equal(rows, []ending{cell.ending}) {
					t.Errorf("play %d has the rows %q", plays, rows)
				}
				return []*record{timed(cell, c.agent), timed(controlOf(cell, nil), c.control)}
			})
			if plays != c.plays || len(found) != c.found {
				t.Errorf("%d plays found %v, want %d plays and %d violations", plays, found, c.plays, c.found)
			}
		})
	}
}
