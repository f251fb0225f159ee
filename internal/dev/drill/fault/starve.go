package fault

import (
	"context"
	"errors"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

// starve stops the victims together for a part of each period, as a host does that gives their machine's time to
// another. It leaves them running.
func (in *Injector) starve(ctx context.Context, hit *incident, end time.Duration) (err error) {
	signal := func(send func(name string) error) {
		for _, n := range hit.victims {
			err = errors.Join(err, n.whileRunning(send))
		}
	}
	stopped, period := hit.Amount.Duration(), workload.StarvePeriod.Duration()
	for err == nil && ctx.Err() == nil && in.Record.Now() < end {
		signal(in.Cluster.Interrupt)
		began := time.Now()
		time.Sleep(stopped)
		signal(in.Cluster.Resume)
		// The victims get their share of a sleep that took too long.
		time.Sleep(time.Duration(float64(time.Since(began)) * float64(period-stopped) / float64(stopped)))
	}
	return err
}

// whileRunning does nothing to a node that another fault has paused or killed.
func (n *node) whileRunning(act func(name string) error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.down > 0 || n.paused > 0 {
		return nil
	}
	return act(n.Name)
}
