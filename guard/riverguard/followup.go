package riverguard

import (
	"context"
	"errors"

	"github.com/rootfence/rootfence/reason"
)

// refusedInsert is the cluster's refusal of an insert that a running job has made. The job is not at fault.
type refusedInsert struct {
	error
	// ownToken says that the running job was to be the parent.
	ownToken bool
}

func (r refusedInsert) Unwrap() error { return r.error }

// inWorker marks the error of an insert's call to the cluster, if a job's worker has made the insert.
// Such a call has no effect that could still land, so a worker that returns the error must not hold a revoke.
func inWorker(ctx context.Context, err error) error {
	own := Token(ctx)
	switch {
	case own == "":
		return err
	case ctx.Err() != nil:
		return Finished(err) // A job that has run out of time spends its attempt.
	}
	p, _ := ctx.Value(parentKey{}).(parent)
	return Finished(refusedInsert{err, p.token == own})
}

// afterRefusedInsert treats a job that has failed for a refusedInsert as if its own effect had been refused.
func afterRefusedInsert(err error) error {
	insert, ok := errors.AsType[refusedInsert](err)
	if !ok {
		return err
	}
	if r := reason.Of(insert); r.Temporary() || r.Uncertain() || r == reason.Revoked && insert.ownToken {
		return refusedFor(r, err)
	}
	return err
}
