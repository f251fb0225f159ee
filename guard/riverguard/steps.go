package riverguard

import (
	"errors"

	"github.com/rootfence/rootfence/guard"
)

var errStepMissing = errors.New("the job was to resume at a step that its worker has not reached")

// verdict returns how a run has ended, given what its worker returned. A worker returns nil after a failed step.
func (s steps) verdict(workErr error) error {
	stepErr, stopped := unlessAnswer(*s.err), *s.err != nil || workErr != nil
	switch workErr = unlessAnswer(workErr); {
	case !stopped && (!*s.resumed || len(*s.unreached) > 0):
		return Finished(errStepMissing)
	case stepErr == nil, !hasEnded(workErr):
		return workErr
	case hasEnded(stepErr) && guard.KindOfError(workErr) == guard.FinalFailure:
		return workErr
	case guard.IsNotDone(stepErr):
		// A step speaks only for itself. Earlier ones, and the code between them, have run.
		return Finished(stepErr)
	}
	return stepErr
}

// skipAll keeps River from failing a job that has succeeded before, for not reaching the step that it once failed at.
func (s steps) skipAll() { *s.resumed, *s.unreached = true, nil }
