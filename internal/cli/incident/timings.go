package incident

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/timing"
)

// MaxTimings bounds the epochs that Timings asks about, since each timing comes with a whole certificate.
const MaxTimings = 100

// Timing is what one finished revoke waited for.
type Timing struct {
	Ref
	*apiv1.RevokeTiming
}

// Took returns the sum of the steps.
func (t Timing) Took() (sum time.Duration) {
	for _, step := range t.Steps {
		sum += timing.FromMicros(step.Micros)
	}
	return sum
}

// Timings returns those that the cluster still has, of the first final epochs of the set, with the slowest first.
func Timings(ctx context.Context, c *client.Client, set Epochs) (all []Timing, _ error) {
	final := set.Where(IsFinal)
	if len(final) == 0 {
		return nil, nil
	}
	err := c.Certificates(ctx, final[:min(len(final), MaxTimings)].refs(), func(got *apiv1.StreamedCertificate) error {
		if len(got.Timing.GetSteps()) > 0 {
			all = append(all, Timing{Ref{got.Root, got.Epoch}, got.Timing})
		}
		return nil
	})
	slices.SortFunc(all, func(a, b Timing) int { return cmp.Compare(b.Took(), a.Took()) })
	return all, err
}
