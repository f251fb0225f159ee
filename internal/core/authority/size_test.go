package authority_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// bulkyRoot has a long id, which every open permit repeats, and no limit on its number of carriers.
func bulkyRoot(w *coretest.World) ident.Root {
	w.Layout.Proto.ManifestLimit = 1 << 30
	return w.Root(strings.Repeat("r", limits.RootName-2), 0, coretest.Both...)
}

// spawnMany asks for the most carriers that one spawn can have.
func spawnMany(w *coretest.World, root ident.Root, round int) ([]ident.Carrier, error) {
	names := make([]string, limits.CarriersPerSpawn)
	for i := range names {
		names[i] = fmt.Sprintf("%0*d", limits.CarrierName, round*len(names)+i)
	}
	return w.StartSpawn(ident.Carrier{Birth: root}, coretest.Both, names...).Spawned()
}

func doForEach(w *coretest.World, carriers []ident.Carrier, op func(ident.Carrier) sink.Op, want sink.Status) {
	w.T.Helper()
	var ops []sink.Op
	for _, c := range carriers {
		ops = append(ops, op(c))
	}
	for _, result := range w.StartOps(ops...).Results() {
		w.Check(result.Status == want, "got status %d (%v), want %d", result.Status, result.Err(), want)
	}
}

func TestAManifestIsFullBeforeItsEvidenceCouldOutgrowAFrame(t *testing.T) {
	w := coretest.NewWorld(t)
	r := bulkyRoot(w)
	first, err := spawnMany(w, r, 0)
	w.Must(err)
	rounds := 1
	for ; err == nil && rounds < 200; rounds++ {
		_, err = spawnMany(w, r, rounds)
	}
	w.Want(err, reason.TooLarge)
	w.Restart()
	_, err = spawnMany(w, r, rounds)
	w.Want(err, reason.TooLarge)

	// What these carriers leave at one service stands for what all could leave at both.
	doForEach(w, first, func(c ident.Carrier) sink.Op { return coretest.Commit(c, "k") }, sink.Recorded)
	w.Acknowledge(r)
	d := w.RootDetail(r)
	tallies := len(coretest.Both) * int(d.Root.Revocation.Carriers)
	most := len(d.Manifest) + proto.Size(d.Evidence)*tallies/len(first)
	w.Check(most < replica.MaxFrame, "a full manifest can have a detail of %d bytes", most)

	// It is full where docs/api.md says, and not a spawn sooner.
	const documented, tallyBytes = 48 << 20, 71
	counted := len(d.Manifest) + tallies*(tallyBytes+len(r.Name()))
	oneSpawn := counted * len(first) / int(d.Root.Revocation.Carriers)
	w.Check(counted <= documented && counted+oneSpawn > documented, "a full manifest counts as %d bytes", counted)
}

func TestLargeEvidenceIsCommittedInSeveralEntries(t *testing.T) {
	w := coretest.NewWorld(t)
	r := bulkyRoot(w)
	var last ident.Carrier
	for round := range 8 {
		carriers, err := spawnMany(w, r, round)
		w.Must(err)
		doForEach(w, carriers, func(c ident.Carrier) sink.Op { return coretest.Commit(c, "k") }, sink.Recorded)
		doForEach(w, carriers, func(c ident.Carrier) sink.Op { return coretest.Admit(c, "k", "h") }, sink.Permitted)
		last = carriers[len(carriers)-1]
	}
	w.Check(!w.Revoke(r).Acknowledged, "acknowledged with open permits")
	w.Certified(r, last, certificate.Indeterminate, 1)
	leaves := w.RootDetail(r).Evidence.Leaves
	w.Check(len(leaves) == 2, "%d leaves were committed", len(leaves))
	w.Check(w.LargestEntry < proto.Size(leaves[0])+proto.Size(leaves[1]),
		"one entry of %d bytes held both leaves", w.LargestEntry)
}

func TestThreeHundredCarriersAtTwelveServicesLeaveLittleEvidence(t *testing.T) {
	var services, names []string
	for i := range 12 {
		services = append(services, fmt.Sprintf("service-%02d", i))
	}
	for i := range 30 {
		names = append(names, fmt.Sprint("worker-", i))
	}
	w := coretest.NewWorld(t, services...)
	w.Layout.Proto.ManifestLimit = limits.Manifest
	// A batch's proofs are longest when a delivery is full.
	cut := &pb.Cut{WaitMs: 2000}
	for i := range 31 {
		other := w.Root(fmt.Sprint("other-", i), 0, services...)
		w.Carrier(other, "idle", services...)
		cut.Roots = append(cut.Roots, []byte(other))
	}
	r := w.Root("nightly-run-42", 0, services...)
	var carriers []ident.Carrier
	for parent := range uint32(10) {
		children, err := w.StartSpawn(ident.Carrier{Birth: r, Ordinal: parent}, services, names...).Spawned()
		w.Must(err)
		carriers = append(carriers, children...)
	}
	for _, service := range services {
		ops := &pb.Ops{}
		for _, c := range carriers {
			op := coretest.Commit(c, "key")
			ops.Data = op.Append(ops.Data)
		}
		w.Send(w.Layout.Partition(service, r.Slot()), ops).Results()
	}
	cut.Roots = append([][]byte{[]byte(r)}, cut.Roots...)
	w.Ask(w.Shard(r), cut)
	storeSignature(w, r)
	c := w.Certified(r, carriers[299], certificate.AcceptedBeforeCut, 12)
	w.Check(c.Counts.Effects == 3600 && c.Leaves[0].Batch.Size == 32, "%+v in a %+v", c.Counts, c.Leaves[0].Batch)

	w.Restart()
	stored := 0
	w.Groups[w.Shard(r).ID].DB.Scan(nil, nil, func(key, value []byte) bool {
		if bytes.Contains(key, []byte(r.Name())) {
			stored += len(key) + len(value)
		}
		return true
	})
	size := len(w.Envelope(r))
	t.Logf("the certificate has %d bytes, and the shard stores %d for the root", size, stored)
	w.Check(size <= 100_000 && stored <= 25_000 && stored > 3600, "that is too much, or misses the evidence")
}
