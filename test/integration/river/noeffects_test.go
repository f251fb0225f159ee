//go:build integration

package river

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/riverqueue/river"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/test/guardtest"
)

func (r *rig) declareNoEffects() {
	guardtest.Declare(r.T, r.Cluster, service, &apiv1.Declarations{NoEffects: []string{"tool:invoice"}})
}

func TestAFailedJobWithNoEffectsRunsAgain(t *testing.T) {
	broke := errors.New("it broke")
	acts := func(result guard.Result, err error) func(context.Context) error {
		return func(ctx context.Context) error { return riverguard.Act(ctx, answer(result, err)) }
	}
	firstRuns := map[string]func(context.Context) error{
		"error":       func(context.Context) error { return broke },
		"panic":       func(context.Context) error { panic("a bug") },
		"finished":    func(context.Context) error { return riverguard.Finished(broke) },
		"result lost": func(context.Context) error { return guard.ResultLost(broke) },

		"503 in Act":         acts(guard.Result{Status: 503, Body: []byte("overloaded")}, nil),
		"501 in Act":         acts(guard.Result{Status: 501}, nil),
		"error in Act":       acts(guard.Result{}, broke),
		"finished in Act":    acts(guard.Result{}, riverguard.Finished(broke)),
		"result lost in Act": acts(guard.Result{}, guard.ResultLost(broke)),
	}
	for name, onlyAct := range map[string][]string{"whole": nil, "only Act": {"invoice"}} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			r.declareNoEffects()
			agent, jobs := r.agent("run"), map[string]int64{}
			for name := range firstRuns {
				jobs[name] = r.enqueue(agent, name, nil)
			}
			var begun, succeeded sync.Map
			g := r.Client.Guard(service)
			r.Cleanup(func() { r.Must(g.Close(context.Background())) })
			r.worker(&riverguard.Fence{Service: service, Guard: g, OnlyAct: onlyAct},
				func(ctx context.Context, job *river.Job[invoice]) error {
					if _, again := begun.LoadOrStore(job.ID, true); !again {
						err := firstRuns[job.Args.Customer](ctx)
						if err == nil {
							t.Errorf("%s: Act returned nil", job.Args.Customer)
						}
						return err
					}
					succeeded.Store(job.ID, true)
					return acts(guard.Result{Status: 200, Body: []byte("the answer")}, nil)(ctx)
				})
			for name, job := range jobs {
				r.reaches(job, "state = 'completed'")
				if _, ok := succeeded.Load(job); !ok {
					t.Errorf("%s: the job is completed, and no run has succeeded", name)
				}
			}
			r.Acknowledge("run")
			for name, job := range jobs {
				if rows := r.keysOf(job); slices.Contains(rows, "work#2 read") {
					t.Errorf("%s: the failure has kept its key: %q", name, rows)
				}
			}
		})
	}
}

func TestAJobThatFailedBeforeItsKindHadNoEffectsRunsAgain(t *testing.T) {
	r := start(t)
	job := r.enqueue(r.agent("run"), "ada", nil)
	r.plainWorker(func(context.Context, *river.Job[invoice]) error {
		if r.runs.Load() == 1 {
			return errors.New("it broke")
		}
		return nil
	})
	r.reaches(job, "cardinality(errors) > 0")
	r.declareNoEffects()
	r.reaches(job, "state = 'completed'")
	r.ran(2)
}
