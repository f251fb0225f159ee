package authority

import (
	"cmp"
	"iter"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// entries yields a whole manifest: the carriers born under the root, then those
// it adopted. It reuses the *Entry, but nothing that the entry refers to.
func entries(
	root ident.Root, services []string, born []byte, sealed *pb.Sealed, shared []uint32, adopted []*pb.Adoption,
) iter.Seq[*certificate.Entry] {
	return func(yield func(*certificate.Entry) bool) {
		var out certificate.Entry
		scopes, last := map[manifest.Scope][]string{}, manifest.Scope(0)
		var names []string
		for ordinal, e := range manifest.Numbered(born, sealed) {
			if e.Scope != last {
				if scopes[e.Scope] == nil {
					scopes[e.Scope] = e.Scope.Names(nil, services)
				}
				last, names = e.Scope, scopes[e.Scope]
			}
			out = certificate.Entry{
				Carrier: ident.Carrier{Birth: root, Ordinal: ordinal}, Parent: e.Parent(root),
				Kind: limits.Kinds[e.Kind], Services: names,
				Name: codec.View(e.Name), // A manifest's bytes never change.
			}
			_, out.Shared = slices.BinarySearch(shared, ordinal)
			if !yield(&out) {
				return
			}
		}
		for _, a := range adopted {
			out = certificate.Entry{
				Carrier: ident.CarrierFromKey(a.Carrier), Parent: ident.CarrierFromKey(a.Parent),
				Name: a.Spec.Name, Kind: a.Spec.Kind, Services: a.Spec.Services, Shared: true,
			}
			if !yield(&out) {
				return
			}
		}
	}
}

// certified yields the entries as a certificate has them, where a step is a job.
func certified(entries iter.Seq[*certificate.Entry]) iter.Seq[*certificate.Entry] {
	return func(yield func(*certificate.Entry) bool) {
		for e := range entries {
			if e.Kind == limits.StepKind {
				e.Kind = limits.JobKind
			}
			if !yield(e) {
				return
			}
		}
	}
}

func rootOfDetail(d *pb.RootDetail) ident.Root { return ident.NewRoot(d.Root.Root, d.Root.Epoch) }

func entriesOfDetail(d *pb.RootDetail) iter.Seq[*certificate.Entry] {
	return renumbered(entries(RootBehind(d), d.Root.Services, d.Manifest, d.Sealed, d.Shared, d.Adopted), d.Stop)
}

// entriesOf yields the manifest of a root or a stop.
func entriesOf(id ident.Root, record *pb.RootRecord, born []byte) iter.Seq[*certificate.Entry] {
	root := rootBehind(id, record.Stop)
	listed := entries(root, record.Services, born, record.Sealed, sharedOrdinals(record), record.Adopted)
	return renumbered(listed, record.Stop)
}

// renumbered gives the entries that a stop has copied the ordinals that they have under its root.
func renumbered(entries iter.Seq[*certificate.Entry], stop *pb.StopRecord) iter.Seq[*certificate.Entry] {
	if stop == nil {
		return entries
	}
	return func(yield func(*certificate.Entry) bool) {
		for e := range entries {
			if !e.Shared {
				e.Carrier.Ordinal = stop.Ordinals[e.Carrier.Ordinal-1]
			}
			if !yield(e) {
				return
			}
		}
	}
}

// RootBehind returns the epoch that the carriers of a RootDetail act under. For a stop, that is not its own id.
func RootBehind(d *pb.RootDetail) ident.Root { return rootBehind(rootOfDetail(d), d.Stop) }

// Carriers lists the manifest in a RootDetail.
func Carriers(d *pb.RootDetail) []*apiv1.Carrier {
	var carriers []*apiv1.Carrier
	for e := range entriesOfDetail(d) {
		c := &apiv1.Carrier{Id: e.Carrier.String(), Name: e.Name, Kind: e.Kind, Services: e.Services, Shared: e.Shared}
		if e.Parent.Ordinal != 0 {
			c.Parent = e.Parent.String()
		}
		if c.Finished = d.Finished.Has(e.Carrier); d.Stop == nil && d.Stopped.Has(e.Carrier) {
			if stop := cmp.Or(operatorsStop(d.Stops, e.Carrier), firstStop(d.Stops, e.Carrier)); stop != "" {
				c.Stop = stop.Name()
			}
		}
		carriers = append(carriers, c)
	}
	return carriers
}
