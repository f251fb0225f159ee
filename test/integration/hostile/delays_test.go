//go:build integration

package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// maxAgentDelay is how much later a revoke may be acknowledged than that of an agent that only waits.
const maxAgentDelay = time.Second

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

// delays returns the cells whose agents delay their revokes.
func delays(records []*record) (late []violation) {
	var timed []situation
	took := map[situation]time.Duration{}
	for _, r := range records {
		// An overdue revoke is a violation already.
		if r.isDefinite() && !r.overdue {
			took[r.situation], timed = max(r.acknowledged.Sub(r.due), 0), append(timed, r.situation)
		}
	}
	for _, cell := range timed {
		if control, ok := took[controlOf(cell, timed)]; ok && took[cell] > control+maxAgentDelay {
			late = append(late, violation{cell, agentDelays, fmt.Sprintf("%v, against %v", took[cell], control)})
		}
	}
	return late
}

func TestTheJudgeComparesAnAgentsDelayWithItsControl(t *testing.T) {
	const quick, slow = 80 * time.Millisecond, 1100 * time.Millisecond
	cell, due := situation{answered, never, stalls, false}, time.Now()
	for name, c := range map[string]struct {
		agent, control time.Duration
		found          int
	}{
		"no delay":        {quick + maxAgentDelay, quick, 0},
		"a delay of both": {3 * slow, 3 * slow, 0},
		"a delay":         {slow, quick, 1},
	} {
		found := delays([]*record{
			{situation: cell, due: due, acknowledged: due.Add(c.agent)},
			{situation: controlOf(cell, nil), due: due, acknowledged: due.Add(c.control)},
		})
		if len(found) != c.found {
			t.Errorf("%s: it found %v, want %d violations", name, found, c.found)
		}
	}
}
