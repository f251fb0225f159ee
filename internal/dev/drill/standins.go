package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/dev/drill/workload"
	"github.com/rootfence/rootfence/internal/dev/standin"
)

// payloads returns the function that gives each effect its payload. Most are a
// window on one block of seeded noise, and so cost nothing to make or to remember.
func (r *run) payloads() func(record.EffectID) []byte {
	const offsets = 1<<16 + 1
	noise := make([]byte, offsets+r.w.LargestPayload())
	rng := rand.New(rand.NewPCG(uint64(r.w.Seed), 0))
	for i := range noise {
		noise[i] = byte(rng.Uint32())
	}
	payments := slices.IndexFunc(r.services, func(s record.Service) bool {
		return !s.External && standin.Handler(s.Name) == standin.HandlerPayments
	})
	// A payment depends only on its size. Each of the usual sizes is made once.
	usual := make([][]byte, min(r.w.LargestPayload(), 1<<13)+1)
	for size := range usual {
		usual[size] = standin.AppendPayment(make([]byte, 0, max(size, standin.MinPayment)), size)
	}
	return func(id record.EffectID) []byte {
		e := r.rec.Effects.At(id)
		switch size := e.Size(); {
		case e.Service() != payments:
			return noise[id%offsets:][:size:size]
		case size < len(usual):
			return usual[size]
		default:
			return standin.AppendPayment(make([]byte, 0, max(size, standin.MinPayment)), size)
		}
	}
}

func upstreamOf(file *client.ClusterFile, service string) (address string) {
	for _, u := range file.Upstreams {
		if u.Service == service {
			address = u.Address
		}
	}
	return address
}

// upstream is the process that one external service acts on.
type upstream struct {
	*standin.Control
	rec     *record.Record
	service int
	// earliest and latest bound its clock's reading at the record's origin.
	earliest, latest int64
}

type upstreams []*upstream

const upstreamTimeout = 30 * time.Second

func dialUpstreams(file *client.ClusterFile, rec *record.Record) (all upstreams, err error) {
	for n, s := range rec.Services {
		if !s.External {
			continue
		}
		control, err := standin.DialUpstream(upstreamOf(file, s.Name))
		if err != nil {
			all.close()
			return nil, fmt.Errorf("reach the upstream of %s: %w", s.Name, err)
		}
		all = append(all, &upstream{Control: control, rec: rec, service: n})
	}
	return all, nil
}

func (all upstreams) close() {
	for _, u := range all {
		u.Close()
	}
}

func (all upstreams) each(ctx context.Context, do func(context.Context, *upstream) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, u := range all {
		group.Go(func() error {
			if err := do(ctx, u); err != nil {
				return fmt.Errorf("the upstream of %s: %w", u.rec.Services[u.service].Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// behave makes the slow upstreams as slow as the workload says or, without one, every upstream prompt.
func (all upstreams) behave(ctx context.Context, w *workload.Workload) error {
	ctx, cancel := context.WithTimeout(ctx, upstreamTimeout)
	defer cancel()
	return all.each(ctx, func(ctx context.Context, u *upstream) error {
		var behavior standin.Behavior
		if w != nil && w.Slow(u.service) {
			behavior = standin.Behavior{
				Median: w.SlowEffect.Low.Duration(), P99: w.SlowEffect.High.Duration(),
				LostReplies: w.LostReplyFraction, Seed: uint64(w.Seed) + uint64(u.service),
			}
		}
		if err := u.Set(ctx, behavior); err != nil {
			return err
		}
		return u.readClock(ctx)
	})
}

// readClock widens the bounds on the upstream's clock to hold now too. Of several
// readings the quickest is the best, and taking them before and after traffic covers drift.
func (u *upstream) readClock(ctx context.Context) error {
	const readings = 16
	var earliest, latest int64
	for i := range readings {
		asked := u.rec.Now()
		status, err := u.Status(ctx)
		if err != nil {
			return err
		}
		low, high := status.Now-int64(u.rec.Now()), status.Now-int64(asked)
		if i == 0 || high-low < latest-earliest {
			earliest, latest = low, high
		}
	}
	if u.latest != 0 {
		earliest, latest = min(earliest, u.earliest), max(latest, u.latest)
	}
	u.earliest, u.latest = earliest, latest
	return nil
}

// collect copies the upstreams' own records of this run into the drill's.
func (all upstreams) collect(ctx context.Context) error {
	return all.each(ctx, func(ctx context.Context, u *upstream) error {
		if err := u.readClock(ctx); err != nil {
			return err
		}
		rec, clockError := u.rec, (u.latest-u.earliest+1)/2
		rec.Services[u.service].ClockError = time.Duration(clockError)
		origin := u.earliest + clockError
		return u.Record(ctx, rec.Prefix, func(entry *standin.Entry) {
			id, known := rec.EffectKeyed(entry.Key)
			if !known || rec.Effects.At(id).Service() != u.service ||
				!rec.HasAddress(rec.Effects.At(id).Carrier, entry.Carrier) {
				rec.Complaints.Add(record.LedgerComplete,
					"an upstream was called for an effect that nobody sent", func() string {
						return fmt.Sprintf("%+v", *entry)
					})
				return
			}
			_, call := rec.Calls.Add()
			*call = record.UpstreamCall{
				Began: record.Time(entry.Began - origin), Ended: record.Time(entry.Ended - origin),
				Effect: id, Real: entry.Real, LostReply: entry.LostReply,
			}
		})
	})
}
