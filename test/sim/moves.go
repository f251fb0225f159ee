package sim

import (
	"math/rand/v2"

	"github.com/rootfence/rootfence/internal/core/archive"
)

// FirstMovingSeed and the seeds after it have an archive with tiny packs. They have all that the seeds with stops have.
const FirstMovingSeed = 8_500_000_000

func drawMoves(p *plan, random *rand.Rand) {
	drawSteps(p, random)
	p.stops, p.archive = true, drawArchivePlan(random)
	p.archive.sizes = archive.Sizes{ExtentBytes: oneOf(random, 1, 200, 200, 1000)}
	p.archive.rotates, p.archive.forgets = random.IntN(3) == 0, random.IntN(3) == 0
}
