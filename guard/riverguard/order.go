package riverguard

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/riverqueue/river"
	"github.com/riverqueue/river/rivertype"
)

// chainOf returns the client's worker middleware, from the outermost on.
func chainOf(config *river.Config) []rivertype.WorkerMiddleware {
	//nolint:staticcheck // River still runs the deprecated lists, and in this order.
	return slices.Concat(
		workerMiddleware(config.Plugins), workerMiddleware(config.Middleware),
		workerMiddleware(config.JobInsertMiddleware), config.WorkerMiddleware,
	)
}

// anyFences reports whether some fence of the client does not exempt the kind.
func anyFences(config *river.Config, kind string) bool {
	return slices.ContainsFunc(chainOf(config), func(middleware rivertype.WorkerMiddleware) bool {
		fence, isFence := middleware.(*Middleware)
		return isFence && !fence.exempts(kind)
	})
}

// checkOutermost refuses a client that runs worker middleware around this one, and so outside the job's permit.
func (m *Middleware) checkOutermost(config *river.Config) error {
	for _, outer := range chainOf(config) {
		// Another service's fence exempts this job, or holds a permit for it.
		fence, isFence := outer.(*Middleware)
		if fence == m {
			break
		}
		if !isFence && !slices.ContainsFunc(m.NoEffects, standsFor(outer)) {
			return fmt.Errorf("the middleware %T runs outside the fence, where it could act after a revoke; "+
				"list it after riverguard's in Config.Middleware, or in riverguard.Middleware.NoEffects", outer)
		}
	}
	return nil
}

func workerMiddleware[T any](list []T) (found []rivertype.WorkerMiddleware) {
	for _, entry := range list {
		if middleware, ok := any(entry).(rivertype.WorkerMiddleware); ok {
			found = append(found, middleware)
		}
	}
	return found
}

// standsFor returns the test of an entry of NoEffects.
func standsFor(middleware rivertype.WorkerMiddleware) func(rivertype.WorkerMiddleware) bool {
	return func(entry rivertype.WorkerMiddleware) bool {
		value := reflect.ValueOf(middleware)
		return reflect.TypeOf(entry) == value.Type() &&
			(value.Kind() != reflect.Func || reflect.ValueOf(entry).Pointer() == value.Pointer())
	}
}
