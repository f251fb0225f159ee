package riverguard

import (
	"context"
	"errors"

	"github.com/riverqueue/river"

	"github.com/rootfence/rootfence/api/apiv1"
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

// lateSpawn describes a carrier that is spawned when its job's turn comes.
type lateSpawn struct {
	Name string `json:"name"`
	Kind string `json:"kind"`
}

// spawnsLater reports whether an insert goes on although the cluster has refused it for now. That is so for the
// follow-up of a worker that will never run again, and so could never repeat the insert.
func (f *Fence) spawnsLater(ctx context.Context, refusal error) bool {
	d, ok := ctx.Value(deliveryKey{}).(*delivery)
	if !ok || refusal == nil || !d.lastRun.Load() || d.service != f.Service || ctx.Err() != nil {
		return false
	}
	p, _ := ctx.Value(parentKey{}).(parent)
	r := reason.Of(refusal)
	return p.token == Token(ctx) && (r.Temporary() || r.Uncertain())
}

// unspawned returns carriers that hold their parent's token. That is a job's, so the table has it already.
func (f *Fence) unspawned(parentToken string, specs []*apiv1.CarrierSpec) (carriers []carrier, err error) {
	c, err := f.sealed("", parentToken)
	for _, spec := range specs {
		c.Version, c.Spawn = extendedVersion, &lateSpawn{spec.Name, spec.Kind}
		carriers = append(carriers, c)
	}
	return carriers, err
}

// spawnNow returns what River is to do with a job whose carrier has not been spawned. Its Token has been opened.
func (f *Fence) spawnNow(ctx context.Context, c carrier) error {
	if f.Client == nil {
		return errors.New("the job's carrier is still to be spawned; set the Client of this worker's riverguard.Fence")
	}
	spec := &apiv1.CarrierSpec{Name: c.Spawn.Name, Kind: c.Spawn.Kind, Services: []string{f.Service}}
	spawned, err := f.spawn(ctx, c.Token, []*apiv1.CarrierSpec{spec})
	if err != nil {
		return refused(err)
	}
	own := spawned[0]
	if own.Args = c.Args; own.Args != nil {
		own.Version = extendedVersion
	}
	if err := river.MetadataSet(ctx, CarrierKey, own); err != nil {
		return err
	}
	return river.JobSnooze(0) // The row must name the carrier before anything is done under it.
}
