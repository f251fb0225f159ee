package authority

import (
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
)

// maxBeginnings bounds each of the two generations that a leader keeps.
const maxBeginnings = 1 << 15

// beginnings has when this leader was asked for its latest epochs. It lets a signal that the shard hears of late spare
// those that are younger than itself. That compares two ages, and never the times of two machines.
// An epoch that is missing here counts as old, so the signal revokes it.
type beginnings struct{ newer, older map[ident.Root]beginning }

// beginning has two clocks: the monotonic one stops while a machine is suspended, and the wall clock can be set back.
type beginning struct {
	at     replica.Instant
	wallMs int64
}

func beginningNow(leader replica.Leader) beginning {
	return beginning{leader.Now(), leader.WallTime().UnixMilli()}
}

func (b *beginnings) add(root ident.Root, asked beginning) {
	if b.newer == nil || len(b.newer) == maxBeginnings {
		b.older, b.newer = b.newer, map[ident.Root]beginning{}
	}
	b.newer[root] = asked
}

// isYounger reports an epoch that surely has less than an age which another node has measured.
func (b *beginnings) isYounger(root ident.Root, age time.Duration, now beginning) bool {
	asked, isKnown := b.newer[root]
	if !isKnown {
		asked, isKnown = b.older[root]
	}
	age -= age / 16 // The other node's clock may run faster.
	return isKnown && now.at-asked.at < age && now.wallMs-asked.wallMs < age.Milliseconds()
}
