package authority

import (
	"testing"
	"time"
)

func TestNoWallClockChangesWhenARootLeaves(t *testing.T) {
	const after = time.Minute
	for _, step := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		g := newArchivingRig(t)
		g.config.After = after
		g.beginArchiving()
		queued := g.root(issuer, "queued", 0)
		g.end(queued)
		unsigned := g.root(issuer, "unsigned", 0)
		g.want(g.cut(unsigned), "")
		g.pass(5 * time.Second)
		g.stepped = step
		g.end(unsigned)
		haveLeft := func() (n int) {
			m := g.shardOf(queued).machine
			for _, left := range []bool{m.root(queued).HasLeft(), m.root(unsigned).HasLeft()} {
				if left {
					n++
				}
			}
			return n
		}
		for range 2 {
			g.pass(after / 3)
			g.lead()
		}
		if n := haveLeft(); n != 0 {
			t.Errorf("after a step of %v, %d roots have left early", step, n)
		}
		if g.pass(after * 2 / 3); haveLeft() != 2 {
			t.Errorf("after a step of %v and two elections, only %d roots have left in time", step, haveLeft())
		}
	}
}
