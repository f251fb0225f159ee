package authority

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/spawns"
	"github.com/rootfence/rootfence/reason"
)

// fleet is one shard's quarter of the storm: roots of 300 carriers at 12 services.
type fleet struct {
	*rig
	services []string
	roots    []ident.Root
	named    int
}

const fleetRoots, fleetCarriers = 10_000, 300

func newFleet(b *testing.B) *fleet {
	f := &fleet{services: slices.Clone(mail)}
	for i := range 11 {
		f.services = append(f.services, fmt.Sprint("service-", i+10))
	}
	f.rig = newRig(b, f.services[1:]...)
	for i := range fleetRoots {
		root := f.nameIn(fmt.Sprint("drill-1-", i), 0)
		_, err := f.ask(root, &pb.Authorize{Root: root.Name(), Services: f.services, Actor: issuer.name})
		f.want(err, "")
		_, err = f.ask(root, spawns.Request(f.version, f.spawnOf(itself(root), fleetCarriers)))
		f.want(err, "")
		f.roots = append(f.roots, root)
	}
	rand.Shuffle(len(f.roots), func(i, j int) { f.roots[i], f.roots[j] = f.roots[j], f.roots[i] })
	return f
}

func (f *fleet) spawnOf(parent ident.Carrier, children int) spawns.Spawn {
	spawn := spawns.Spawn{Parent: parent}
	for range children {
		f.named++
		child := spawns.Child{Name: fmt.Sprint("c", f.named), Kind: "task", Services: f.services}
		spawn.Children = append(spawn.Children, child)
	}
	return spawn
}

// BenchmarkSpawn is a leader's work for one spawn, in requests of 256 that are spread over all roots.
func BenchmarkSpawn(b *testing.B) {
	f := newFleet(b)
	b.ReportAllocs()
	b.ResetTimer()
	for done := 0; done < b.N; done += 256 {
		b.StopTimer()
		var all []spawns.Spawn
		for range 256 {
			parent := ident.Carrier{Birth: f.roots[rand.N(fleetRoots)], Ordinal: 1 + rand.Uint32N(fleetCarriers)}
			all = append(all, f.spawnOf(parent, 1))
		}
		request := spawns.Request(f.version, all...)
		b.StartTimer()
		_, err := f.ask(f.roots[0], request)
		f.want(err, "")
	}
}

// BenchmarkMassRevoke is a leader's work for each root when all are revoked at once.
func BenchmarkMassRevoke(b *testing.B) {
	var toAcknowledge, toFinal time.Duration
	for b.Loop() {
		b.StopTimer()
		f := newFleet(b)
		f.confirms = true
		signed := &leafv1.SignedLeaf{Body: make([]byte, 200), Signature: make([]byte, 64), Batch: &leafv1.Batch{}}
		var leaves []*pb.Delivered
		for roots := range slices.Chunk(f.roots, leavesPerFetch) {
			for _, partition := range f.layout.Groups[len(f.layout.Shards):] {
				d := &pb.Delivered{}
				for _, root := range roots {
					d.Leaves = append(d.Leaves, &pb.PartitionLeaf{
						Root: []byte(root), Partition: uint32(partition.ID),
						Signed: store.Encode(signed), Unknown: &pb.UnknownOutcomes{},
					})
				}
				leaves = append(leaves, proto.CloneOf(d))
			}
		}
		b.StartTimer()
		began := time.Now()
		f.revokeAll()
		toAcknowledge += time.Since(began)
		f.deliverAll(leaves)
		toFinal += time.Since(began)
	}
	b.ReportMetric(float64(toAcknowledge.Microseconds())/float64(b.N*fleetRoots), "µs/acknowledged")
	b.ReportMetric(float64(toFinal.Microseconds())/float64(b.N*fleetRoots), "µs/final")
}

func (f *fleet) revokeAll() {
	for roots := range slices.Chunk(f.roots, 250) {
		cut := &pb.Cut{Actor: "revoker", WaitMs: 250}
		for _, root := range roots {
			cut.Roots = append(cut.Roots, []byte(root))
		}
		reply, err := f.ask(roots[0], cut)
		if f.want(err, ""); !reply.(*pb.Revocations).Revocations[0].Acknowledged {
			f.t.Fatal("not acknowledged")
		}
	}
}

func (f *fleet) deliverAll(leaves []*pb.Delivered) {
	for _, d := range leaves {
		_, err := f.ask(f.roots[0], d)
		f.want(err, "")
	}
	if pending := f.shardOf(f.roots[0]).machine.pending.all(); len(pending) > 0 {
		f.t.Fatalf("%d are not final", len(pending))
	}
}

// BenchmarkRender is the Authority API's work for one certificate of 300 carriers and 12 leaves.
func BenchmarkRender(b *testing.B) {
	f, key := &fleet{services: []string{"mail"}}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for i := range 11 {
		f.services = append(f.services, fmt.Sprint("service-", i+10))
	}
	f.rig = newRig(b, f.services[1:]...)
	root, signer := f.nameIn("drill-1-1000", 0), certificate.Signer{KeyID: "k", Key: key}
	_, err := f.ask(root, &pb.Authorize{Root: root.Name(), Services: f.services, Actor: issuer.name})
	f.want(err, "")
	_, err = f.ask(root, spawns.Request(f.version, f.spawnOf(itself(root), fleetCarriers)))
	f.want(cmp.Or(err, f.cut(root)), "")
	delivered := &pb.Delivered{}
	for _, g := range f.layout.Groups[len(f.layout.Shards):] {
		batch := slices.Repeat([]*leafv1.SignedLeaf{{}}, leavesPerFetch)
		batch[0] = &leafv1.SignedLeaf{Body: certificate.EncodeLeaf(&leafv1.Leaf{
			ClusterId: "c", Service: g.Service, Partition: g.Name, LastSlot: uint32(g.Last), Root: root.Name(),
			Epoch: 1, ManifestDigest: f.shardOf(root).machine.root(root).Cut.ManifestDigest, FenceIndex: 1,
		})}
		signer.SignBatch(batch)
		delivered.Leaves = append(delivered.Leaves, &pb.PartitionLeaf{
			Root: []byte(root), Partition: uint32(g.ID),
			Signed: store.Encode(batch[0]), Unknown: &pb.UnknownOutcomes{},
		})
	}
	_, err = f.ask(root, delivered)
	f.want(err, "")
	detail, err := f.ask(root, &pb.Inspect{Root: &apiv1.RootEpoch{Root: root.Name()}, Manifest: true, Evidence: true})
	f.want(err, "")
	certifier := Certifier{Cluster: "c", Signers: map[string]certificate.Signer{"": signer}}
	certifier.Room = new([]certificate.Entry)
	b.ReportAllocs()
	for b.Loop() {
		response, _, err := certifier.Render(detail.(*pb.RootDetail), 0)
		if f.want(err, ""); !response.Final {
			b.Fatal("it is not final")
		}
	}
}

// BenchmarkLateSpawn is a leader's work to refuse a spawn under one of 1,000 final roots of 2,000 carriers.
func BenchmarkLateSpawn(b *testing.B) {
	const roots, carriers = 1000, 2000
	f := &fleet{rig: newRig(b), services: mail}
	for i := range roots {
		root := f.root(issuer, fmt.Sprint("drill-1-", i), 0)
		_, err := f.ask(root, spawns.Request(f.version, f.spawnOf(itself(root), carriers)))
		f.want(cmp.Or(err, f.cut(root)), "")
		f.finish(root)
		f.roots = append(f.roots, root)
	}
	f.restart()
	for b.Loop() {
		_, err := f.spawn(ident.Carrier{Birth: f.roots[rand.N(roots)], Ordinal: 1}, fmt.Sprint("late", rand.Int()))
		f.want(err, reason.Revoked)
	}
}
