// Package check judges a run against the seven promises.
//
// It trusts only the record: what clients sent and were told, and what upstreams
// say became real. The ledger and the certificates are claims, which it holds
// against that. It shares no logic with the product, and works out every bucket
// and count for itself. It is sound: where the record leaves the order of two
// things open, or an attempt's outcome unknown, every possibility is allowed.
package check

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// Product gives the checker the product's claims. Calls come from many goroutines.
type Product interface {
	// Ledger visits every acceptance under the root.
	Ledger(ctx context.Context, root string, visit func(*apiv1.Receipt)) error
	// Verify runs the offline verifier.
	Verify(envelope string) (Export, error)
	// PayloadDigest returns the SHA-256 of what was sent for the effect.
	PayloadDigest(id record.EffectID) [32]byte
}

// Export holds a root's ledger against the digests in its certificate.
type Export interface {
	Add(row *apiv1.Receipt) error
	Finish() error
}

// Findings are the counts that come out of judging. Breaches go into the record's complaints.
type Findings struct {
	LedgerRows, DuplicateCommits          int64
	Certificates, Carriers, Indeterminate int64
	Sealed                                int64
}

// judge is the state of one audit.
type judge struct {
	*record.Record
	product Product
	endings

	// replays holds, for an effect that was replayed, the further deliveries.
	replays map[record.EffectID][]*record.Reply
	rebinds map[record.CarrierID][]*record.Rebind
	// members lists the carriers that each revoked root's certificate must place.
	members map[record.RootID][]record.CarrierID
	// calls and rows are what the upstreams and the ledger say of each effect.
	calls []uint8
	rows  []atomic.Uint64
	// settled is when a certificate that says that the carrier can never act again came to exist, at the latest.
	settled []atomic.Int64

	ledgerRows, duplicates, certificates, carriers, indeterminate, sealed atomic.Int64
}

// Run judges a finished run, and adds each breach to its complaints. An error
// means that the product's claims could not be read, so there is no verdict.
func Run(ctx context.Context, r *record.Record, product Product) (Findings, error) {
	j := &judge{
		Record: r, product: product,
		calls:   make([]uint8, r.Effects.Len()),
		rows:    make([]atomic.Uint64, r.Effects.Len()),
		settled: make([]atomic.Int64, r.Carriers.Len()),
	}
	j.index()
	j.indexEndings()
	if err := j.judgeRoots(ctx); err != nil {
		return Findings{}, err
	}
	workers := runtime.GOMAXPROCS(0)
	r.Effects.InParallel(workers, each(j.judgeEffect))
	r.Calls.InParallel(workers, each(j.judgeCall))
	r.Carriers.InParallel(workers, each(j.judgeSpawn))
	r.Rebinds.InParallel(workers, each(j.judgeRebind))
	r.Respawns.InParallel(workers, each(j.judgeRespawn))
	j.judgeIsolations()
	j.judgeSuspensions()
	j.judgeProgress()
	return Findings{
		LedgerRows: j.ledgerRows.Load(), DuplicateCommits: j.duplicates.Load(), Sealed: j.sealed.Load(),
		Certificates: j.certificates.Load(), Carriers: j.carriers.Load(), Indeterminate: j.indeterminate.Load(),
	}, nil
}

func each[ID ~uint32](judge func(ID)) func(from, to ID) {
	return func(from, to ID) {
		for id := from; id < to; id++ {
			judge(id)
		}
	}
}

// What the upstreams say of one effect.
const (
	becameReal = 1 << iota
	becameRealAgain
	lostReply
)

func (j *judge) index() {
	j.replays = map[record.EffectID][]*record.Reply{}
	for i := range j.Replays.Len() {
		replay := j.Replays.At(i)
		j.replays[replay.Of] = append(j.replays[replay.Of], &replay.Reply)
	}
	for i := range j.Calls.Len() {
		call := j.Calls.At(i)
		said := &j.calls[call.Effect]
		if call.Real && *said&becameReal != 0 {
			*said |= becameRealAgain
		}
		if call.Real {
			*said |= becameReal
		}
		// A reply that is lost when the drill asks again does not excuse a rebound carrier's earlier silence.
		again := j.replays[call.Effect]
		late := j.Effects.At(call.Effect).Class() == record.Rebound && len(again) > 0 && call.Ended > again[0].Sent
		if call.LostReply && !late {
			*said |= lostReply
		}
	}
	j.members = map[record.RootID][]record.CarrierID{}
	for id := range j.Carriers.Len() {
		if c := j.Carriers.At(id); c.Answer == record.Confirmed && j.RevokeSent(c.Root) != record.Never {
			j.members[c.Root] = append(j.members[c.Root], id)
		}
	}
	j.rebinds = map[record.CarrierID][]*record.Rebind{}
	for i := range j.Rebinds.Len() {
		rebind := j.Rebinds.At(i)
		j.rebinds[rebind.Carrier] = append(j.rebinds[rebind.Carrier], rebind)
		if rebind.Answer == record.Confirmed {
			j.members[rebind.To] = append(j.members[rebind.To], rebind.Carrier)
		}
	}
}

// judgeRoots reads every root's ledger, the longest first so that it does not finish alone.
func (j *judge) judgeRoots(ctx context.Context) error {
	weight := make([]int, j.Roots.Len())
	const sampleEvery = 61
	for id := record.EffectID(0); id < j.Effects.Len(); id += sampleEvery {
		if root := j.Effects.At(id).Root; root != record.NoRoot {
			weight[root]++
		}
	}
	var roots []record.RootID
	for id := range j.Roots.Len() {
		if j.Roots.At(id).Created != 0 {
			roots = append(roots, id)
		}
	}
	slices.SortStableFunc(roots, func(a, b record.RootID) int { return weight[b] - weight[a] })

	group, ctx := errgroup.WithContext(ctx)
	// Most roots are small, and cost a round trip to each partition rather than processor time.
	group.SetLimit(16 * runtime.GOMAXPROCS(0))
	for _, root := range roots {
		group.Go(func() error {
			if err := j.judgeRoot(ctx, root); err != nil {
				return fmt.Errorf("export the ledger of %s: %w", j.RootName(root), err)
			}
			return nil
		})
	}
	return group.Wait()
}

// holders calls visit for each root that may hold the carrier, and says whether it surely does.
func (j *judge) holders(id record.CarrierID, visit func(root record.RootID, surely bool)) {
	visit(j.Carriers.At(id).Root, true)
	for _, rebind := range j.rebinds[id] {
		if rebind.Answer == record.Confirmed || rebind.Answer == record.Uncertain {
			visit(rebind.To, rebind.Answer == record.Confirmed)
		}
	}
}

func (j *judge) mayHold(root record.RootID, id record.CarrierID) (may bool) {
	if j.Carriers.At(id).Root == root {
		return true
	}
	j.holders(id, func(holder record.RootID, _ bool) { may = may || holder == root })
	return may
}

// liveHolder returns a root, other than except, that surely holds the carrier
// and that nobody had asked to revoke, or to stop it, by the given time. It returns NoRoot if there is none.
func (j *judge) liveHolder(id record.CarrierID, at record.Time, except record.RootID) record.RootID {
	live := record.NoRoot
	if stopped, _ := j.Stopped(id); stopped <= at && stopped != record.Never {
		return live
	}
	j.holders(id, func(root record.RootID, surely bool) {
		if surely && root != except && j.RevokeSent(root) > at {
			live = root
		}
	})
	return live
}

// breach reports a broken promise. The arguments are formatted only if the example is kept.
func (j *judge) breach(promise int, what, format string, args ...any) {
	j.Complaints.Add(promise, what, func() string { return fmt.Sprintf(format, args...) })
}
