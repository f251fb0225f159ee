package credit

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	allLots = 1 << 12
	// leastLots win however great the overload is, so no kind of call is shut out.
	leastLots = allLots / 32
	// Up to harmlessWait in its socket, a call loses no lot for that: its loop then takes several with one read.
	// Its chance falls evenly until longestWait, which leaves a caller that waits a second time for the answer.
	harmlessWait, longestWait = 250 * time.Millisecond, 500 * time.Millisecond
)

// Odds refuse by lot, before a call is looked at, most of what a Limit would refuse. Places become free in bursts, and
// without lots they would go to whichever calls come next. The zero value lets every call win.
type Odds struct {
	losing atomic.Int32
	// placed and unplaced count this period's winners, by whether the limit had room. Their user guards them.
	placed, unplaced int
}

// AreEven reports that every call wins. Any goroutine may call it.
func (o *Odds) AreEven() bool { return o.losing.Load() == 0 }

// Chance is that of winning one lot. The zero value always wins.
type Chance struct{ losing int32 }

// NoChance never wins.
var NoChance = Chance{allLots}

// For returns the chance of a call that has waited so long in its socket. Any goroutine may call it.
func (o *Odds) For(waited time.Duration) Chance {
	late := min(max(waited-harmlessWait, 0)*allLots/(longestWait-harmlessWait), allLots-leastLots)
	return Chance{max(o.losing.Load(), int32(late))}
}

// Wins draws a lot.
func (c Chance) Wins() bool { return c.losing == 0 || rand.N[int32](allLots) >= c.losing }

// Note takes a winner whose root had nothing under way. A root that floods thus worsens nobody else's odds.
func (o *Odds) Note(isPlaced bool) {
	if isPlaced {
		o.placed++
	} else {
		o.unplaced++
	}
}

// Adjust ends a period. The odds settle where a fifth of the winners find no room, which keeps the limit filled.
func (o *Odds) Adjust() {
	winning := allLots - int(o.losing.Load())
	if o.unplaced == 0 {
		winning *= 2
	} else {
		winning = max(winning*o.placed*5/4/(o.placed+o.unplaced), winning/2)
	}
	o.losing.Store(int32(allLots - min(max(winning, leastLots), allLots)))
	o.placed, o.unplaced = 0, 0
}
