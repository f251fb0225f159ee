package temporalguard

import (
	"reflect"

	commonpb "go.temporal.io/api/common/v1"
	"go.temporal.io/sdk/converter"
	"go.temporal.io/sdk/internalbindings"
	"go.temporal.io/sdk/workflow"
)

// An interceptor sees a call before its arguments are encoded, and its result only from a coroutine, after every other
// event of the workflow task. The SDK's environment sees both as they happen, so the fence stands in for it during
// one call. See journal/bugs/temporal/temporal-timer-beats-finished-activity.md.

type environment = internalbindings.WorkflowEnvironment

// environmentFinder notes the environment and its key, which is private to the SDK.
type environmentFinder struct {
	workflow.Context
	key any
	env environment
}

func (f *environmentFinder) Value(key any) any {
	value := f.Context.Value(key)
	if env, ok := value.(environment); ok {
		f.key, f.env = key, env
	}
	return value
}

// environmentOf returns the context's environment, and a function that puts another in its place.
func environmentOf(ctx workflow.Context) (env environment, replace func(environment) workflow.Context) {
	f := &environmentFinder{Context: ctx}
	workflow.NewBufferedChannel(f, 0) // It changes nothing, and looks the environment up.
	if f.env == nil {
		panic("temporalguard cannot follow calls in this version of Temporal's SDK; use the one that its go.mod names")
	}
	return f.env, func(other environment) workflow.Context { return workflow.WithValue(ctx, f.key, other) }
}

// activityTap stands in for the environment while one attempt at an activity is scheduled.
type activityTap struct {
	environment
	name string
	// first has the call as it was first encoded, once it has been.
	first *internalbindings.ExecuteActivityParams
	// ended is called as soon as the attempt's future has its result.
	ended func()
	used  bool
}

func (t *activityTap) ExecuteActivity(
	params internalbindings.ExecuteActivityParams, done internalbindings.ResultHandler,
) internalbindings.ActivityID {
	if t.used || params.ActivityType.Name != t.name {
		return t.environment.ExecuteActivity(params, done) // Another interceptor has made a call of its own.
	}
	t.used = true
	if t.first.ActivityType.Name == "" {
		*t.first = params
	}
	params.Input = t.first.Input
	return t.environment.ExecuteActivity(params, func(result *commonpb.Payloads, err error) {
		done(result, err)
		t.ended()
	})
}

// handOn gives a finished attempt's result to the workflow's future. That one decodes with the workflow's converter,
// so a result that only the activity's can read, with decode, is encoded again.
func handOn(env environment, attempt workflow.Future, to workflow.Settable, decode func(*converter.RawValue) error) {
	own := env.GetDataConverter()
	var raw converter.RawValue
	if result := payloadsOf(attempt); result != nil && decode != nil && own.FromPayloads(result, &raw) != nil &&
		decode(&raw) == nil && raw.Payload() != nil {
		if again, err := own.ToPayloads(raw); err == nil {
			to.SetValue(again)
			return
		}
	}
	to.Chain(attempt)
}

// outcomeOf returns what a ready future holds. Unlike Get, it may be called outside a coroutine.
func outcomeOf(future workflow.Future) (any, error) {
	//nolint:forcetypeassert // Settable.Chain needs the same of it.
	return future.(interface{ GetValueAndError() (any, error) }).GetValueAndError()
}

func payloadsOf(future workflow.Future) *commonpb.Payloads {
	value, err := outcomeOf(future)
	if payloads, ok := value.(*commonpb.Payloads); ok && err == nil {
		return payloads
	}
	return nil
}

// isSame reports whether two converters are surely one.
func isSame(a, b converter.DataConverter) bool { return reflect.ValueOf(a).Comparable() && a == b }
