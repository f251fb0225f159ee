package riverguard

import (
	"context"
	"errors"
	"reflect"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/rivertype"
)

// River runs two parts of a worker outside every middleware of its client, and has no API that shows either:
// the worker's own middleware, and the verdict on its resumable steps. This file reads them by reflection.
// If River's types are not as expected, no job is worked. See journal/bugs/postgres-and-river/river-worker-middleware.md.

var errUnknownRiver = errors.New("riverguard cannot see all of a worker in this version of River; " +
	"use the version that rootfence's go.mod names, or upgrade rootfence")

// spy notes the last value that was looked up in a context, since River's keys are private.
type spy struct {
	context.Context //nolint:containedctx // It is a context.
	found           any
}

func (s *spy) Value(key any) any {
	s.found = s.Context.Value(key)
	return s.found
}

// failOnSurprise turns a panic of reflection into errUnknownRiver.
func failOnSurprise(err *error) {
	if recover() != nil {
		*err = errUnknownRiver
	}
}

// workUnit is River's pairing of a job with its worker.
type workUnit interface {
	// Middleware returns the worker's own, which River wraps around the client's.
	Middleware() []rivertype.WorkerMiddleware
	// UnmarshalJob decodes the job's arguments, which River does just before it calls the worker.
	UnmarshalJob() error
}

// noUnit is for a job whose worker the client lacks, which only rivertest works.
type noUnit struct{}

func (noUnit) Middleware() []rivertype.WorkerMiddleware { return nil }
func (noUnit) UnmarshalJob() error                      { return nil }

// configOf returns that of the client that works the job.
func configOf(ctx context.Context) (_ *river.Config, err error) {
	defer failOnSurprise(&err)
	s := &spy{Context: ctx}
	_, _ = river.ClientFromContextSafely[any](s)
	config := reflect.ValueOf(s.found).Elem().FieldByName("config")
	//nolint:forcetypeassert // failOnSurprise covers it.
	return reflect.NewAt(config.Type().Elem(), config.UnsafePointer()).Interface().(*river.Config), nil
}

// unitOf returns a unit beside the one that River runs.
func unitOf(config *river.Config, job *rivertype.JobRow) (_ workUnit, err error) {
	defer failOnSurprise(&err)
	workers := reflect.ValueOf(config.Workers)
	if workers.IsNil() {
		return noUnit{}, nil
	}
	entry := workers.Elem().FieldByName("workersMap").MapIndex(reflect.ValueOf(job.Kind))
	if !entry.IsValid() {
		return noUnit{}, nil
	}
	factory := entry.FieldByName("workUnitFactory").Elem()
	unit := reflect.NewAt(factory.Type().Elem(), factory.UnsafePointer()).
		MethodByName("MakeUnit").Call([]reflect.Value{reflect.ValueOf(job)})[0]
	return unit.Interface().(workUnit), nil //nolint:forcetypeassert // failOnSurprise covers it.
}

// steps points into River's state of one run's resumable steps.
type steps struct {
	// err is the error of the step that failed.
	err *error
	// completed is the step after which the next run will resume.
	completed *string
	// resumed says that the run has reached the step that an earlier one ended at, if there is one.
	resumed *bool
	// unreached has the steps whose cursors an earlier run saved, and that this one has not reached.
	unreached *[]string
}

func stepsOf(ctx context.Context) (found steps, err error) {
	defer failOnSurprise(&err)
	s := &spy{Context: ctx}
	_ = river.ResumableSetCursor(s, 0) // Outside a step it changes nothing.
	field := func(name string) any { return reflect.ValueOf(s.found).Elem().FieldByName(name).Addr().Interface() }
	//nolint:forcetypeassert // failOnSurprise covers them.
	return steps{
		field("Err").(*error), field("CompletedStep").(*string),
		field("ResumeMatched").(*bool), field("PendingCursorSteps").(*[]string),
	}, nil
}
