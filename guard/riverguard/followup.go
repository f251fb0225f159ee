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

// inWorker marks the error of an insert's call to the cluster, if a job of a kind in OnlyAct has made the insert.
// Any other worker may have acted already, so it must not be run again for free. A job that has run out of time
// spends its attempt too. The mark says nothing about the worker's other calls, which may still land.
func inWorker(ctx context.Context, err error) error {
	d, ok := ctx.Value(deliveryKey{}).(*delivery)
	if !ok || !d.onlyActs || ctx.Err() != nil {
		return err
	}
	p, _ := ctx.Value(parentKey{}).(parent)
	return refusedInsert{err, p.token == Token(ctx)}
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
