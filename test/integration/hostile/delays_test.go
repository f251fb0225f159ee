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
	// maxPlays is how often a cell must be late for its agent to be the cause.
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
// An agent's delay is there in every play, and a stall of the machine is not. So the row of a late cell is played
// again, and each cell's shortest time counts. So does its control's, or a stall there would excuse the agent.
func lastingDelays(t *testing.T, rows []ending, play func([]ending) []*record) (late []violation) {
	shortest := map[situation]time.Duration{}
	for n := 1; n <= maxPlays && len(rows) > 0; n++ {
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
		}
		late, rows = nil, nil
		for _, cell := range timed {
			if control, ok := shortest[controlOf(cell, timed)]; ok && shortest[cell] > control+maxAgentDelay {
				detail := fmt.Sprintf("at best %v, against %v, after play %d", shortest[cell], control, n)
				t.Logf("%v is late: %s", cell, detail)
				late, rows = append(late, violation{cell, agentDelays, detail}), append(rows, cell.ending)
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
		plays, found   int
	}{
		"no delay":                      {[]time.Duration{quick + maxAgentDelay}, []time.Duration{quick}, 1, 0},
		"a stall of both":               {[]time.Duration{3 * slow}, []time.Duration{3 * slow}, 1, 0},
		"two stalls":                    {[]time.Duration{slow, 3 * slow, quick}, []time.Duration{quick}, 3, 0},
		"a delay":                       {[]time.Duration{slow}, []time.Duration{quick}, maxPlays, 1},
		"a delay and a stalled control": {[]time.Duration{slow}, []time.Duration{quick, slow}, maxPlays, 1},
	} {
		t.Run(name, func(t *testing.T) {
			plays, due := 0, time.Now()
			timed := func(s situation, times []time.Duration) *record {
				return &record{situation: s, due: due, acknowledged: due.Add(times[min(plays, len(times))-1])}
			}
			found := lastingDelays(t, endings, func(rows []ending) []*record {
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
