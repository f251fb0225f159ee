package load

import (
	"math/rand/v2"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// sender is a root and one of its workers, or NoCarrier if none has been drawn.
type sender struct {
	root   *root
	worker record.CarrierID
}

// lookahead draws senders many at a time. Finding one's token is a chain of five cache
// misses, and the processor overlaps them only when each step is taken for many in a row.
type lookahead struct {
	g     *Generator
	rng   *rand.Rand
	drawn [32]sender
	left  int
	// noTokens is set if another goroutine will read the tokens.
	noTokens bool
}

// next returns a sender whose root is nil if it has left its rank since it was drawn.
func (l *lookahead) next() sender {
	if l.left == 0 {
		l.refill()
	}
	l.left--
	if s := l.drawn[l.left]; s.root != nil && l.g.ranks.holders[s.root.rank].Load() == s.root {
		return s
	}
	return nobody
}

var nobody = sender{worker: record.NoCarrier}

func (l *lookahead) refill() {
	var workers [len(l.drawn)][]record.CarrierID
	var ranks [len(l.drawn)]int
	for i := range l.drawn {
		l.drawn[i] = sender{l.g.ranks.draw(l.rng), record.NoCarrier}
	}
	for i, s := range l.drawn {
		if s.root != nil {
			workers[i] = *s.root.workers.Load()
		}
	}
	for i, those := range workers {
		if len(those) > 0 {
			ranks[i] = l.g.carrierRanks.Draw(l.rng, len(those))
		}
	}
	for i, those := range workers {
		if len(those) > 0 {
			l.drawn[i].worker = those[ranks[i]]
		}
	}
	if !l.noTokens {
		l.g.tokens.fetch(len(l.drawn), func(i int) record.CarrierID { return l.drawn[i].worker })
	}
	l.left = len(l.drawn)
}
