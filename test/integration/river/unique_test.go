//go:build integration

package river

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

var byArgs = &river.InsertOpts{UniqueOpts: river.UniqueOpts{ByArgs: true}}

// uniqueInvoice is unique by the options of its kind.
type uniqueInvoice struct{ invoice }

func (uniqueInvoice) InsertOpts() river.InsertOpts { return *byArgs }

func TestAFencedJobWithUniqueOptsIsRefusedBeforeAnySpawn(t *testing.T) {
	r := start(t)
	ctx := riverguard.WithParent(r.Ctx, r.agent("run").Token, "order")
	refused := func(_ any, err error) {
		t.Helper()
		if r.Want(err, reason.Invalid); !strings.Contains(err.Error(), "the key of riverguard.WithParent") {
			t.Errorf("the refusal does not say what to do: %v", err)
		}
	}
	for _, unique := range []river.UniqueOpts{{ByArgs: true}, {ByQueue: true}, {ByPeriod: time.Hour}} {
		refused(r.inserter.Insert(ctx, invoice{"acme"}, &river.InsertOpts{UniqueOpts: unique}))
	}
	refused(r.inserter.Insert(ctx, uniqueInvoice{}, nil))
	mixed := append(batch(2), river.InsertManyParams{Args: invoice{"acme"}, InsertOpts: byArgs})
	refused(r.inserter.InsertMany(ctx, mixed))
	refused(r.inserter.InsertManyFast(ctx, mixed))
	r.pg.Want("0", "SELECT count(*) FROM river_job")
	r.Acknowledge("run")
	if carriers := r.Certificate("run").Carriers; len(carriers) != 1 {
		t.Errorf("the manifest is %+v, want the agent alone", carriers)
	}
}

func TestAnExemptKindCanBeUnique(t *testing.T) {
	r := start(t)
	q := must.Get(riverguard.NewClient(riverpgxv5.New(r.pg.Pool), &river.Config{}, nil,
		&riverguard.Fence{Client: r.Client, Service: service, Exempt: []string{"invoice"}}))
	for range 2 {
		must.Get(q.Insert(r.Ctx, invoice{"acme"}, byArgs))
	}
	r.pg.Want("1", "SELECT count(*) FROM river_job")
}

func TestEachRootHasItsOwnEqualJob(t *testing.T) {
	r := start(t)
	doomed, live := r.enqueue(r.agent("doomed"), "acme", nil), r.agent("live")
	job, twin := r.enqueue(live, "acme", nil), r.enqueue(live, "acme", nil)
	r.Acknowledge("doomed")
	r.plainWorker(succeed)
	r.reaches(doomed, cancelledAsRevoked)
	r.reaches(job, "state = 'completed'")
	r.reaches(twin, "state = 'completed'")
	r.ran(1)
	r.Acknowledge("live")
	r.Certified("live", r.carrier(job), certificate.AcceptedBeforeCut, 1)
}

func TestNoTwinActsWhileTheFirstCallMayLand(t *testing.T) {
	r := start(t)
	agent := r.agent("run")
	job := r.enqueue(agent, "acme", nil)
	r.plainWorker(func(ctx context.Context, _ *river.Job[invoice]) error {
		return riverguard.Act(ctx, answer(guard.Result{}, errors.New("a timeout")))
	})
	r.reaches(job, "errors IS NOT NULL OR "+snoozed)
	r.reaches(r.enqueue(agent, "acme", nil), "finalized_at IS NOT NULL OR (metadata ->> 'snoozes')::int >= 4")
	r.ran(1)
}

// The row is as release 0.7.0 left a unique job that had passed from a stopped carrier to a duplicate's.
func TestAStoredHeirRunsWithItsOwnArguments(t *testing.T) {
	r := start(t)
	agents := r.Root("run", 2, service)
	job, duplicate := r.enqueue(agents[0], "stopped", nil), r.enqueue(agents[1], "live", nil)
	_, err := r.pg.Pool.Exec(r.Ctx, `
		WITH gone AS (DELETE FROM river_job WHERE id = $1 RETURNING metadata -> 'rootfence_carrier' ||
			jsonb_build_object('version', 3, 'parent', $2::text, 'args', args) AS heir)
		UPDATE river_job SET unique_key = 'key', metadata = metadata || jsonb_build_object(
			'rootfence_carrier', heir, 'rootfence_heirs', jsonb_build_array(heir), 'rootfence_heirs_taken', 1)
		FROM gone WHERE id <> $1`, duplicate, agents[1].Id)
	r.Must(err)
	r.StopCarrier(agents[0].Id)
	r.plainWorker(func(_ context.Context, job *river.Job[invoice]) error {
		if job.Args.Customer != "live" {
			t.Errorf("the job ran for %q, want the live parent's arguments", job.Args.Customer)
		}
		return nil
	})
	r.reaches(job, "state = 'completed' AND attempt = 1")
	r.ran(1)
}
