package riverguard

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

const (
	// MaxKey is the longest key of WithParent, in bytes. With "#" and a digest it fits a carrier's name.
	MaxKey     = limits.CarrierName - 1 - 2*digestSize
	digestSize = 12
	// spawnTimeout bounds a spawn, during which River has a transaction open.
	spawnTimeout = 10 * time.Second

	jobKind      = "job"
	callbackKind = "callback"
)

type parent struct{ token, key string }

type parentKey struct{}

// WithParent returns a context whose inserts spawn their carriers under the token's holder.
//
// key names the request that enqueues, as an idempotency key does. Jobs with the same
// parent, key, kind and arguments are one carrier and one effect, whenever they are
// scheduled for. So an insert may be repeated, and work that should happen twice needs two keys.
// The key takes the place of River's UniqueOpts, which a fenced job cannot have.
func WithParent(ctx context.Context, token, key string) context.Context {
	return context.WithValue(ctx, parentKey{}, parent{token, key})
}

// attachCarriers spawns a carrier for each job, and puts it into the job's metadata.
// If a spawn is refused no job is inserted, and the error has the reason.
func (f *Fence) attachCarriers(ctx context.Context, all []*rivertype.JobInsertParams) error {
	exempt := func(job *rivertype.JobInsertParams) bool { return f.exempts(job.Kind) }
	jobs := slices.DeleteFunc(slices.Clone(all), exempt)
	if len(jobs) == 0 {
		return nil
	}
	p, ok := ctx.Value(parentKey{}).(parent)
	if !ok {
		return reason.Invalid.Errorf("a job of kind %q has no parent; "+
			"insert it with riverguard.WithParent, or exempt the kind", jobs[0].Kind)
	}
	specs, metadata, err := f.describe(p.key, jobs)
	if err != nil {
		return err
	}
	carriers, err := f.spawn(ctx, p.token, specs)
	if f.spawnsLater(ctx, err) {
		carriers, err = f.unspawned(p.token, specs)
	}
	if err != nil {
		return inWorker(ctx, fmt.Errorf("no job was inserted: %w", err))
	}
	for i, job := range jobs {
		// Metadata that was copied from another job says nothing about this one's carrier.
		for _, key := range []string{usedKeysKey, ReceiptKey} {
			delete(metadata[i], key)
		}
		if metadata[i][CarrierKey], err = json.Marshal(carriers[i]); err != nil {
			return err
		}
		if job.Metadata, err = json.Marshal(metadata[i]); err != nil {
			return err
		}
	}
	return nil
}

// sealed returns a carrier with that id and token.
func (f *Fence) sealed(id, text string) (carrier, error) {
	parsed, err := token.Parse(text)
	if err != nil {
		return carrier{}, err
	}
	sealed, err := parsed.Seal(f.Service)
	return carrier{Version: sealedVersion, ID: id, Sealed: sealed}, err
}

// describe checks all the jobs before any is spawned, and returns their carriers' specifications and their metadata.
func (f *Fence) describe(
	key string, jobs []*rivertype.JobInsertParams,
) (specs []*apiv1.CarrierSpec, metadata []map[string]json.RawMessage, err error) {
	if err := limits.Text("the key of riverguard.WithParent", key, MaxKey); err != nil {
		return nil, nil, err
	}
	named := map[string]bool{}
	for _, job := range jobs {
		fields, err := parseMetadata(job.Metadata)
		if err != nil {
			return nil, nil, err
		}
		digest := sha256.Sum256(fmt.Appendf(nil, "%q%s", job.Kind, job.EncodedArgs))
		spec := &apiv1.CarrierSpec{
			Name: fmt.Sprintf("%s#%x", key, digest[:digestSize]), Kind: jobKind, Services: []string{f.Service},
		}
		if job.State == rivertype.JobStateScheduled {
			spec.Kind = callbackKind
		}
		if named[spec.Name] {
			return nil, nil, reason.Invalid.Errorf(
				"two jobs of kind %q have the same arguments, so only one would act; "+
					"insert them with different keys",
				job.Kind,
			)
		}
		named[spec.Name], specs, metadata = true, append(specs, spec), append(metadata, fields)
	}
	return specs, metadata, nil
}

func (f *Fence) spawn(
	ctx context.Context, token string, specs []*apiv1.CarrierSpec,
) (carriers []carrier, err error) {
	ctx, cancel := context.WithTimeout(ctx, spawnTimeout)
	defer cancel()
	for chunk := range slices.Chunk(specs, limits.CarriersPerSpawn) {
		spawned, err := f.spawnAsFirstInserted(ctx, token, chunk)
		if err != nil {
			return nil, err
		}
		for _, one := range spawned {
			c, err := f.sealed(one.Id, one.Token)
			if err != nil {
				return nil, err
			}
			carriers = append(carriers, c)
		}
	}
	return carriers, nil
}

// spawnAsFirstInserted gives a repeated insert its first carrier, which has the other kind if only one was scheduled.
func (f *Fence) spawnAsFirstInserted(
	ctx context.Context, token string, specs []*apiv1.CarrierSpec,
) ([]*apiv1.SpawnedCarrier, error) {
	spawned, err := f.Client.Spawn(ctx, &apiv1.SpawnRequest{Token: token, Carriers: specs})
	if !errors.Is(err, reason.KeyReused) {
		return spawned.GetCarriers(), err
	}
	if len(specs) == 1 {
		specs[0].Kind = map[string]string{jobKind: callbackKind, callbackKind: jobKind}[specs[0].Kind]
		spawned, err = f.Client.Spawn(ctx, &apiv1.SpawnRequest{Token: token, Carriers: specs})
		return spawned.GetCarriers(), err
	}
	first, err := f.spawnAsFirstInserted(ctx, token, specs[:len(specs)/2])
	if err != nil {
		return nil, err
	}
	second, err := f.spawnAsFirstInserted(ctx, token, specs[len(specs)/2:])
	return append(first, second...), err
}
