package riverguard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver"
	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/reason"
)

// NewClient is river.NewClient with fences, of which a client needs one for each service. It takes its workers as an
// argument, and those of a client that only inserts are nil. All worker middleware and hooks, of the client, of a kind
// and of a worker, run inside the job's fence.
func NewClient[TTx any](
	driver riverdriver.Driver[TTx], config *river.Config, workers *Workers, fences ...*Fence,
) (*river.Client[TTx], error) {
	if err := checkConfig(config, fences); err != nil {
		return nil, err
	}
	all, fenced := fenceSet(slices.Clone(fences)), *config
	// River runs its plugins first to last, and then its middleware.
	fenced.Plugins = slices.Concat([]rivertype.Plugin{&working{fences: all}},
		config.Plugins, []rivertype.Plugin{&inserting{fences: all}})
	if workers != nil {
		fenced.Workers = workers.wrapped
	}
	return river.NewClient(driver, &fenced)
}

// checkConfig refuses the code that River would run for a job outside its fence.
func checkConfig(config *river.Config, fences []*Fence) error {
	switch {
	case config == nil:
		return errors.New("riverguard.NewClient needs a river.Config")
	case len(fences) == 0 || slices.ContainsFunc(fences, func(f *Fence) bool { return f == nil || f.Service == "" }):
		return errors.New("riverguard.NewClient needs at least one Fence, and each needs a Service")
	case config.Workers != nil:
		return errors.New("the workers in Config.Workers would run their middleware outside the fence; " +
			"add them with riverguard.AddWorker, and give those to riverguard.NewClient")
	}
	var handler string
	switch _, isDefault := config.RetryPolicy.(*river.DefaultClientRetryPolicy); {
	case !slices.ContainsFunc(fences, func(f *Fence) bool { return !f.HandlersHaveNoEffects }):
		return nil
	case config.ErrorHandler != nil:
		handler = "ErrorHandler"
	case config.RetryPolicy != nil && !isDefault:
		handler = "RetryPolicy"
	case config.JobStuckHandler != nil:
		handler = "JobStuckHandler"
	default:
		return nil
	}
	return fmt.Errorf("the client's Config.%s runs outside the fence, where it could act after a revoke; "+
		"move its effects into worker middleware, and set HandlersHaveNoEffects in each Fence", handler)
}

// fenceSet has a client's fences.
type fenceSet []*Fence

// of returns the fence of a kind, or nil if they all exempt it.
func (s fenceSet) of(kind string) (found *Fence, err error) {
	for _, f := range s {
		if f.exempts(kind) {
			continue
		}
		if found != nil {
			return nil, fmt.Errorf("the fences of %q and %q both take the kind %q, "+
				"and a job is an effect of one service; list it in the other's Exempt", found.Service, f.Service, kind)
		}
		found = f
	}
	return found, nil
}

// working is a client's outermost worker middleware. It is private, so that no client has it with unwrapped workers.
type working struct {
	river.PluginDefaults

	fences fenceSet
}

func (w *working) Work(ctx context.Context, job *rivertype.JobRow, work func(context.Context) error) error {
	own, isWrapped := ctx.Value(handoverKey{}).(*handover)
	if !isWrapped {
		return errUnknownRiver
	}
	fence, err := w.fences.of(job.Kind)
	if err != nil {
		return err
	}
	if fence == nil {
		return own.around(work)(ctx)
	}
	d, verdict := fence.deliver(ctx, job)
	if d == nil {
		return verdict
	}
	return d.work(ctx, markingUnreadable(own.decode, own.around(work)))
}

// inserting gives jobs their carriers.
type inserting struct {
	river.PluginDefaults

	fences fenceSet
}

func (i *inserting) InsertMany(ctx context.Context, jobs []*rivertype.JobInsertParams,
	insert func(context.Context) ([]*rivertype.JobInsertResult, error),
) ([]*rivertype.JobInsertResult, error) {
	for _, job := range jobs {
		fence, err := i.fences.of(job.Kind)
		if err != nil {
			return nil, err
		}
		if fence != nil && job.UniqueKey != nil {
			// One row would stand for several carriers, which are stopped and rebound separately.
			// See journal/river-jobs-are-unique-by-key.md.
			return nil, reason.Invalid.Errorf("a fenced job of kind %q cannot have UniqueOpts; remove them, and put "+
				"what identifies the job in the key of riverguard.WithParent, since jobs with the same parent, key, "+
				"kind and arguments act once; insert a job that several agents share under their common parent",
				job.Kind)
		}
	}
	for _, fence := range i.fences {
		if err := fence.attachCarriers(ctx, jobs); err != nil {
			return nil, err
		}
	}
	return insert(ctx)
}
