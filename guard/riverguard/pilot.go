package riverguard

import (
	"context"

	"github.com/riverqueue/river/riverdriver"
	"github.com/riverqueue/river/rivershared/baseservice"
	"github.com/riverqueue/river/rivershared/riverpilot"
)

// River gives an insert's transaction to no middleware, and only to the pilot that its driver names.

// hasPilot is the interface that River looks for in a driver.
type hasPilot interface {
	PluginInit(archetype *baseservice.Archetype)
	PluginPilot() riverpilot.Pilot
}

// withPilot leaves a driver that has a pilot already as it is, since River could not see that one through a wrapper.
func withPilot[TTx any](driver riverdriver.Driver[TTx]) riverdriver.Driver[TTx] {
	if _, has := driver.(hasPilot); has || driver == nil {
		return driver
	}
	return piloted[TTx]{driver}
}

type piloted[TTx any] struct{ riverdriver.Driver[TTx] }

func (piloted[TTx]) PluginInit(*baseservice.Archetype) {}
func (piloted[TTx]) PluginPilot() riverpilot.Pilot     { return &pilot{} }

// pilot differs from River's own only for fenced unique jobs.
type pilot struct{ riverpilot.StandardPilot }

func (p *pilot) JobInsertMany(
	ctx context.Context, tx riverdriver.ExecutorTx, params *riverdriver.JobInsertFastManyParams,
) ([]*riverdriver.JobInsertFastResult, error) {
	unique, _ := ctx.Value(uniqueJobsKey{}).(uniqueJobs)
	rows := table{tx, params.Schema}
	if err := unique.followRebinds(ctx, rows, params.Jobs); err != nil {
		return nil, err
	}
	results, err := p.StandardPilot.JobInsertMany(ctx, tx, params)
	if err != nil {
		return nil, err
	}
	return results, unique.addHeirs(ctx, rows, params.Jobs, results)
}
