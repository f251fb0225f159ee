package protocol

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// bulkyRoot has a long id, which every open permit repeats, and no limit on its number of carriers.
func (w *world) bulkyRoot() ident.Root {
	w.layout.Proto.ManifestLimit = 1 << 30
	return w.root(strings.Repeat("r", limits.RootName-2), 0, both...)
}

// spawnMany asks for the most carriers that one spawn can have.
func (w *world) spawnMany(root ident.Root, round int) ([]ident.Carrier, error) {
	names := make([]string, limits.CarriersPerSpawn)
	for i := range names {
		names[i] = fmt.Sprintf("%0*d", limits.CarrierName, round*len(names)+i)
	}
	return w.startSpawn(ident.Carrier{Birth: root}, both, names...).spawned()
}

func (w *world) doForEach(carriers []ident.Carrier, op func(ident.Carrier) sink.Op, want sink.Status) {
	w.t.Helper()
	var ops []sink.Op
	for _, c := range carriers {
		ops = append(ops, op(c))
	}
	for _, result := range w.startOps(ops...).results() {
		w.check(result.Status == want, "got status %d (%v), want %d", result.Status, result.Err(), want)
	}
}

func TestAManifestIsFullBeforeItsEvidenceCouldOutgrowAFrame(t *testing.T) {
	w := newWorld(t)
	r := w.bulkyRoot()
	first, err := w.spawnMany(r, 0)
	w.must(err)
	rounds := 1
	for ; err == nil && rounds < 200; rounds++ {
		_, err = w.spawnMany(r, rounds)
	}
	w.want(err, reason.TooLarge)
	w.restart()
	_, err = w.spawnMany(r, rounds)
	w.want(err, reason.TooLarge)

	// What these carriers leave at one service stands for what all could leave at both.
	w.doForEach(first, func(c ident.Carrier) sink.Op { return commit(c, "k") }, sink.Recorded)
	w.acknowledge(r)
	d := w.dossier(r)
	most := len(d.Manifest) + proto.Size(d.Evidence)*len(both)*int(d.Root.Revocation.Carriers)/len(first)
	w.check(most < replica.MaxFrame, "a full manifest can have a dossier of %d bytes", most)
}

func TestLargeEvidenceIsCommittedInSeveralEntries(t *testing.T) {
	w := newWorld(t)
	r := w.bulkyRoot()
	var last ident.Carrier
	for round := range 8 {
		carriers, err := w.spawnMany(r, round)
		w.must(err)
		w.doForEach(carriers, func(c ident.Carrier) sink.Op { return commit(c, "k") }, sink.Recorded)
		w.doForEach(carriers, func(c ident.Carrier) sink.Op { return admit(c, "k", "h") }, sink.Permitted)
		last = carriers[len(carriers)-1]
	}
	w.check(!w.revoke(r).Acknowledged, "acknowledged with open permits")
	w.certified(r, last, certificate.Indeterminate, 1)
	leaves := w.dossier(r).Evidence.Leaves
	w.check(len(leaves) == 2, "%d leaves were committed", len(leaves))
	w.check(w.largestEntry < proto.Size(leaves[0])+proto.Size(leaves[1]),
		"one entry of %d bytes held both leaves", w.largestEntry)
}

func TestThreeHundredCarriersAtTwelveServicesLeaveLittleEvidence(t *testing.T) {
	var services, names []string
	for i := range 12 {
		services = append(services, fmt.Sprintf("service-%02d", i))
	}
	for i := range 30 {
		names = append(names, fmt.Sprint("worker-", i))
	}
	w := newWorld(t, services...)
	w.layout.Proto.ManifestLimit = limits.Manifest
	// A batch's proofs are longest when a delivery is full.
	cut := &pb.Cut{WaitMs: 2000}
	for i := range 31 {
		other := w.root(fmt.Sprint("other-", i), 0, services...)
		w.carrier(other, "idle", services...)
		cut.Roots = append(cut.Roots, []byte(other))
	}
	r := w.root("nightly-run-42", 0, services...)
	var carriers []ident.Carrier
	for parent := range uint32(10) {
		children, err := w.startSpawn(ident.Carrier{Birth: r, Ordinal: parent}, services, names...).spawned()
		w.must(err)
		carriers = append(carriers, children...)
	}
	for _, service := range services {
		ops := &pb.Ops{}
		for _, c := range carriers {
			op := commit(c, "key")
			ops.Data = op.Append(ops.Data)
		}
		w.send(w.layout.Partition(service, r.Slot()), ops).results()
	}
	cut.Roots = append([][]byte{[]byte(r)}, cut.Roots...)
	w.ask(w.shard(r), cut)
	w.storeSignature(r)
	c := w.certified(r, carriers[299], certificate.AcceptedBeforeCut, 12)
	w.check(c.Counts.Effects == 3600 && c.Leaves[0].Batch.Size == 32, "%+v in a %+v", c.Counts, c.Leaves[0].Batch)

	w.restart()
	stored := 0
	w.groups[w.shard(r).ID].db.Scan(nil, nil, func(key, value []byte) bool {
		if bytes.Contains(key, []byte(r.Name())) {
			stored += len(key) + len(value)
		}
		return true
	})
	size := len(w.envelope(r))
	t.Logf("the certificate has %d bytes, and the shard stores %d for the root", size, stored)
	w.check(size <= 100_000 && stored <= 25_000 && stored > 3600, "that is too much, or misses the evidence")
}
