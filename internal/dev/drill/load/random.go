package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// Zipf holds running totals of the weights of ranks. The standard library's Zipf
// needs an exponent above 1, and cannot draw from a prefix of its ranks.
type Zipf []float64

func weight(rank int, skew float64) float64 { return math.Pow(float64(rank+1), -skew) }

// NewZipf gives rank k, from 1, the weight k^-skew.
func NewZipf(ranks int, skew float64) Zipf {
	z, total := make(Zipf, ranks), 0.0
	for rank := range z {
		total += weight(rank, skew)
		z[rank] = total
	}
	return z
}

// Draw returns one of the first n ranks.
func (z Zipf) Draw(rng *rand.Rand, n int) int {
	z = z[:min(n, len(z))]
	rank, _ := slices.BinarySearch(z, rng.Float64()*z[len(z)-1])
	return rank
}

// payloadSize draws from the log-normal with that median and p99, cut off at four times the p99.
func payloadSize(rng *rand.Rand, median, p99 int) int {
	if median == p99 {
		return median
	}
	size := float64(median) * math.Pow(float64(p99)/float64(median), rng.NormFloat64()/workload.Z99)
	return int(min(math.Round(size), float64(4*p99)))
}

func between(rng *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(rng.Int64N(int64(high-low)+1))
}

func chance(rng *rand.Rand, fraction float64) bool { return fraction > 0 && rng.Float64() < fraction }

// fork returns a generator for another goroutine, which follows from this one.
func fork(rng *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(rng.Uint64(), rng.Uint64())) }
