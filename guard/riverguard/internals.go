package riverguard

import (
	"context"
	"errors"
	"reflect"

	"github.com/riverqueue/river"
)

// River judges a worker's resumable steps outside every middleware of its client, and has no API that shows them.
// This file reads their private state by reflection. If River's types are not as expected, no fenced job is worked.
// See journal/river-client-wraps-every-worker.md.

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
