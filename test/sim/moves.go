package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// FirstMovingSeed and the seeds after it have an archive with tiny packs, to which live roots' rows move.
// They have all that the seeds with stops have.
const FirstMovingSeed = 8_500_000_000

func drawMoves(p *plan, random *rand.Rand) {
	drawSteps(p, random)
	p.stops, p.moves, p.archive = true, true, drawArchivePlan(random)
	p.archive.sizes = archive.Sizes{ExtentBytes: oneOf(random, 1, 200, 200, 1000)}
	p.archive.rotates, p.archive.forgets = random.IntN(3) == 0, random.IntN(3) == 0
	if p.seals = random.IntN(4) == 0; p.seals {
		p.manifestLimit = 12
	}
}

// newKey mostly gives a UUIDv7 in a run with moves. Its stamp is fresh, a little old, or far off.
func (w *world) newKey() string {
	key := w.name("key")
	if !w.plan.moves || w.chance(0.25) {
		return key
	}
	const year = 365 * 24 * time.Hour
	lag := oneOf(w.random, 0, 0, 0, 300*time.Millisecond, 3*time.Second, -200*time.Millisecond, year, -year)
	stamp := wallStart.Add(w.now - lag).UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", stamp>>16, stamp&0xffff, w.names)
}

// replayOld sends any key again. Most have moved.
func (w *world) replayOld() {
	effect := oneOf(w.random, w.history.Effects...)
	w.attempt(effect, effect.Payload(), w.someHabits())
}

func (w *world) fillSecret(secret []byte) {
	for i := range secret {
		secret[i] = byte(w.random.Uint32())
	}
}

// noteMoves counts the entries that move rows, and those that bring findings, by the first bytes of package sink.
func (s *spy) noteMoves(entry replica.Entry) {
	const entryArchive, entryLookedUpOps = 4, 5
	w := s.process.w
	if !w.plan.moves || !entry.Awaited || s.group.Kind != topology.KindSink {
		return
	}
	var e pb.ArchiveEntry
	if entry.Data[0] == entryLookedUpOps {
		w.note("an entry with findings")
	} else if entry.Data[0] == entryArchive && store.Decode(entry.Data[1:], &e) == nil && len(e.Moves) > 0 {
		w.note("rows moved")
	}
}
