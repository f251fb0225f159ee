// Package incident takes a set of roots from an operator's list to the auditor's evidence.
//
// Its invariants:
//
//   - Text is taken for a root only if exactly one way to read it names a root that
//     exists. One line that cannot be settled refuses the whole list.
//   - A shard that does not answer keeps no other shard's roots from being cut.
//   - A revoke names every epoch, and the set is on disk before the first cut, so
//     running it again cannot reach an epoch that began since.
//   - No certificate is written before it has been verified.
package incident

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

const (
	// CallTimeout is how long one call is retried. It outlasts a failover.
	CallTimeout = 10 * time.Second
	// callsAtOnce keeps every authority shard busy, and leaves room for live traffic.
	callsAtOnce = 64
)

// CutStates are the states of an epoch after "live".
var CutStates = []string{"cut", "fenced", "acknowledged", "forced"}

// Epochs is a set of epochs, each with the last state that the cluster gave for it.
type Epochs []*apiv1.Revocation

// Where returns those that pass the test.
func (e Epochs) Where(test func(*apiv1.Revocation) bool) Epochs {
	return slices.DeleteFunc(slices.Clone(e), func(r *apiv1.Revocation) bool { return !test(r) })
}

// The tests of an epoch's state, and its name.
var (
	IsLive    = revocation.IsLive
	IsFinal   = revocation.IsFinal
	IsPending = revocation.IsPending
	Name      = revocation.Name[*apiv1.Revocation]
)

// Newest keeps the newest of each root's epochs. The set must be sorted.
func (e Epochs) Newest() (newest Epochs) {
	for i, r := range e {
		if i+1 == len(e) || e[i+1].Root != r.Root {
			newest = append(newest, r)
		}
	}
	return newest
}

// WithoutStops drops the stops that an incident has beside its roots. It keeps a set of stops alone,
// so that the cluster says why they are refused.
func (e Epochs) WithoutStops() Epochs {
	if roots := e.Where(func(r *apiv1.Revocation) bool { return r.Stop == nil }); len(roots) > 0 {
		return roots
	}
	return e
}

// Some names the first few, for a message.
func (e Epochs) Some() string { return phrase.SomeOf(e, Name) }

// CheckCut refuses a set in which some epoch has no certificate.
func (e Epochs) CheckCut() error {
	if live := e.Where(IsLive); len(live) > 0 {
		return fmt.Errorf("a live root has no certificate (%s); "+
			"revoke it, or name the epoch that was revoked, as --from a revoke's --out directory does", live.Some())
	}
	return nil
}

func keyOf(r *apiv1.Revocation) ident.Root { return ident.NewRoot(r.Root, r.Epoch) }

func refOf(r *apiv1.Revocation) *apiv1.RootEpoch {
	return &apiv1.RootEpoch{Root: r.Root, Epoch: r.Epoch}
}

func (e Epochs) refs() []*apiv1.RootEpoch {
	refs := make([]*apiv1.RootEpoch, len(e))
	for i, r := range e {
		refs[i] = refOf(r)
	}
	return refs
}

// List names exactly these epochs. The source says where they are from, in a message.
func (e Epochs) List(source string) *List {
	refs := make([]Ref, len(e))
	for i, r := range e {
		refs[i] = Ref{r.Root, r.Epoch}
	}
	return listOf(source, refs)
}

// distinct sorts the set in place, and drops repeats.
func (e Epochs) distinct() Epochs {
	order := func(a, b *apiv1.Revocation) int {
		return cmp.Or(cmp.Compare(a.Root, b.Root), cmp.Compare(a.Epoch, b.Epoch))
	}
	slices.SortFunc(e, order)
	return slices.CompactFunc(e, func(a, b *apiv1.Revocation) bool { return order(a, b) == 0 })
}

// Patiently makes one call of the client, which would otherwise retry for as long as ctx lasts.
func Patiently[Request, Reply any](
	ctx context.Context, call func(context.Context, Request) (Reply, error), request Request,
) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	return call(ctx, request)
}

// each does n things, callsAtOnce at a time, and stops at the first error.
func each(ctx context.Context, n int, do func(ctx context.Context, i int) error) error {
	workers, running := errgroup.WithContext(ctx)
	workers.SetLimit(callsAtOnce)
	for i := 0; i < n && running.Err() == nil; i++ {
		workers.Go(func() error { return do(running, i) })
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}
