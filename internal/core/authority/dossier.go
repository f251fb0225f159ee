package authority

import (
	"iter"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// entries yields a whole manifest: the carriers born under the root, then those
// it adopted. It reuses the *Entry, but nothing that the entry refers to.
func entries(root ident.Root, services []string, born []byte, shared []uint32, adopted []*pb.Adoption) iter.Seq[*certificate.Entry] {
	return func(yield func(*certificate.Entry) bool) {
		var out certificate.Entry
		scopes := map[scope][]string{}
		for ordinal, data := uint32(1), born; len(data) > 0; ordinal++ {
			var e entry
			if e, data = nextEntry(data); scopes[e.scope] == nil {
				scopes[e.scope] = e.scope.names(nil, services)
			}
			out = certificate.Entry{
				Carrier: ident.Carrier{Birth: root, Ordinal: ordinal}, Parent: e.parent(root), Kind: limits.Kinds[e.kind], Services: scopes[e.scope],
				Name: codec.View(e.name), // A manifest's bytes never change.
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

func dossierEntries(d *pb.Dossier) iter.Seq[*certificate.Entry] {
	return entries(ident.NewRoot(d.Root.Root, d.Root.Epoch), d.Root.Services, d.Manifest, d.Shared, d.Adopted)
}

// Carriers lists the manifest in a dossier.
func Carriers(d *pb.Dossier) []*apiv1.Carrier {
	var carriers []*apiv1.Carrier
	for e := range dossierEntries(d) {
		c := &apiv1.Carrier{Id: e.Carrier.String(), Name: e.Name, Kind: e.Kind, Services: e.Services, Shared: e.Shared}
		if e.Parent.Ordinal != 0 {
			c.Parent = e.Parent.String()
		}
		carriers = append(carriers, c)
	}
	return carriers
}

// Certify renders and signs the certificate for a dossier that has its manifest
// and evidence. A final one is signed with the key that its evidence names, so
// that it is always the same bytes; a provisional one with the active key.
func Certify(cluster string, d *pb.Dossier, signers map[string]certificate.Signer, active string) (*apiv1.GetCertificateResponse, error) {
	if d.Cut == nil {
		return nil, reason.Invalid.Errorf("epoch %d of root %q is live, so it has no certificate; revoke it first", d.Root.Epoch, d.Root.Root)
	}
	in := &certificate.Input{
		Cluster: cluster, Root: ident.NewRoot(d.Root.Root, d.Root.Epoch), Issuer: d.Root.Issuer, Labels: d.Root.Labels,
		RevokedBy: d.Cut.Actor, Reason: d.Cut.Reason, RevokedAtMs: d.Cut.TimeMs, CertifiedAtMs: d.Evidence.GetTimeMs(),
		Shard: d.Shard, CutIndex: d.Cut.Index, CutTerm: d.Cut.Term, Final: d.Evidence.GetFinal(),
		Manifest: make([]certificate.Entry, 0, d.Root.Revocation.Carriers),
	}
	for e := range dossierEntries(d) {
		in.Manifest = append(in.Manifest, *e)
	}
	for _, leaf := range d.Evidence.GetLeaves() {
		in.Leaves = append(in.Leaves, leaf.Signed)
	}
	for _, r := range d.Evidence.GetReleases() {
		in.Releases = append(in.Releases, certificate.Release{Carrier: ident.CarrierFromKey(r.Carrier), HeldBy: ident.Root(r.HeldBy), Abandoned: r.Abandoned})
	}
	if in.Final {
		active = d.Evidence.KeyId
	}
	signer, ok := signers[active]
	if !ok {
		return nil, reason.Unavailable.Errorf("this node lacks the signing key %q; ask another node, or give this one the key", active)
	}
	envelope, err := certificate.Issue(in, signer)
	if err != nil {
		return nil, err
	}
	return &apiv1.GetCertificateResponse{Envelope: codec.View(envelope), Final: in.Final}, nil
}
