//go:build integration

package river

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/pgtest"
)

// BenchmarkJob times an empty job from its insert until its work has returned, with and without the middleware.
func BenchmarkJob(b *testing.B) {
	operator := localtest.Connect(
		b,
		localtest.Start(b, local.Spec{Services: fleet.StandIns(service), Colocate: true, ManifestLimit: 100_000}).File,
	)
	g := operator.Guard(service)
	defer g.Close(context.Background())
	pg := pgtest.Start(b)
	if err := migrate(b.Context(), pg.Pool); err != nil {
		b.Fatal(err)
	}
	roots := 0
	for _, size := range []int{1, 1000} {
		for _, way := range []string{"alone", "whole", "Act", "OnlyAct"} {
			b.Run(fmt.Sprintf("batch=%d/%s", size, way), func(b *testing.B) {
				fence, work := &riverguard.Fence{Client: operator, Service: service, Guard: g}, succeed
				var fences []*riverguard.Fence
				if way != "alone" {
					fences = append(fences, fence)
				}
				if way == "Act" || way == "OnlyAct" {
					work = func(ctx context.Context, _ *river.Job[invoice]) error {
						return riverguard.Act(ctx, nothing{})
					}
				}
				if way == "OnlyAct" {
					fence.OnlyAct = []string{invoice{}.Kind()}
				}
				roots++
				var working sync.WaitGroup
				// River cancels a job's context once the job has left all middleware.
				ended := river.WorkerMiddlewareFunc(
					func(ctx context.Context, _ *rivertype.JobRow, work func(context.Context) error) error {
						context.AfterFunc(ctx, working.Done)
						return work(ctx)
					})
				config := &river.Config{Middleware: []rivertype.Middleware{ended}}
				q := startWorker(b, pg.Pool, river.WorkFunc(work), config, fences...)
				token, jobs := localtest.Carrier(b, operator, fmt.Sprint(roots), service), batch(b.N)
				b.ResetTimer()
				for chunk := range slices.Chunk(jobs, size) {
					working.Add(len(chunk))
					if _, err := q.InsertMany(riverguard.WithParent(b.Context(), token, "k"), chunk); err != nil {
						b.Fatal(err)
					}
					working.Wait()
				}
				b.StopTimer()
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "jobs/s")
			})
		}
	}
}

// nothing is a voidable effect that costs nothing.
type nothing struct{ guard.Resolver }

func (nothing) Act(context.Context, guard.Attempt, []byte) (guard.Result, error) {
	return guard.Result{}, nil
}
