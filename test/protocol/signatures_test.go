package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func (w *world) certifier() authority.Certifier {
	return authority.Certifier{Cluster: cluster, Signers: w.signers, Active: "authority"}
}

func (w *world) storeSignature(root ident.Root) {
	w.t.Helper()
	_, unstored, err := w.certifier().Render(w.dossier(root), 0)
	w.must(err)
	w.ask(w.shard(root), &pb.StoreRevisions{Revisions: []*pb.RootRevision{unstored}})
}

// unsigned returns how many certificates the root's shard names as lacking a signature for a second.
func (w *world) unsigned(root ident.Root) int {
	return len(w.ask(w.shard(root), &pb.ListUnsigned{MissingMs: 1000}).(*pb.UnsignedPage).Certificates)
}

func TestAShardAsksForASignatureUntilItIsStored(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, both...)
	w.carrier(r, "c", both...)
	w.check(w.unsigned(r) == 0, "a live root lacks a signature")
	w.acknowledge(r)
	envelope, keyless := w.envelope(r), authority.Certifier{Cluster: cluster}
	_, _, err := keyless.Render(w.dossier(r), 0)
	w.want(err, reason.Unavailable)

	for round := range 3 {
		if round == 2 {
			w.restart()
		}
		w.check(w.unsigned(r) == 0, "it was named before its time")
		w.run(time.Second)
		w.check(w.unsigned(r) == 1, "it was not named in round %d", round)
	}
	gauges := w.ask(w.shard(r), &pb.GetGauges{}).(*pb.Gauges)
	w.check(gauges.SigningKeysKnown && slices.Equal(gauges.SigningKeysNeeded, []string{"authority"}), "%v", gauges)

	w.storeSignature(r)
	w.run(time.Second)
	gauges = w.ask(w.shard(r), &pb.GetGauges{}).(*pb.Gauges)
	w.check(w.unsigned(r) == 0 && len(gauges.SigningKeysNeeded) == 0, "it still lacks one: %v", gauges)
	w.restart()
	again, unstored, err := keyless.Render(w.dossier(r), 0)
	w.must(err)
	w.check(again.Envelope == envelope && unstored == nil, "without the key it has other bytes")
}

// revise returns what a front would ask the shard to store for the amendments that there are now.
func (w *world) revise(root ident.Root, timeMs int64) *pb.StoreRevisions {
	w.t.Helper()
	d := w.dossier(root)
	requests := authority.AmendmentRequests(d)
	w.check(len(requests) == 1, "%d partitions are asked for amendments", len(requests))
	news := w.ask(w.layout.Partition("mail", root.Slot()), requests[0].Request).(*pb.PartitionAmendments)
	command, err := w.certifier().Amend(d, []*pb.PartitionAmendments{news}, timeMs)
	w.must(err)
	return command
}

func TestOfTwoRevisionsWithOneNumberTheFirstStands(t *testing.T) {
	w := newWorld(t)
	r := w.root("r", 0, both...)
	c := w.carrier(r, "c", both...)
	amend := func(key string) {
		w.expect(sink.Op{
			Kind: sink.Amend, Carrier: c, Key: []byte(key), Outcome: ident.Committed,
			SettledBy: []byte("ann"), Note: []byte("found"),
		}, sink.Recorded)
	}
	for _, key := range []string{"early", "late"} {
		w.expect(w.permit(c, key, ident.Unknown), sink.Recorded)
	}
	amend("early")
	w.acknowledge(r)
	original := w.envelope(r)

	first := w.revise(r, 1)
	amend("late")
	rival := w.revise(r, 2)
	w.ask(w.shard(r), first)
	revised := w.envelope(r)
	w.ask(w.shard(r), rival)
	w.restart()
	w.check(w.envelope(r) == revised, "a rival replaced a stored revision")
	got := w.certified(r, c, certificate.Indeterminate, 1)
	w.check(got.Follows == certificate.EnvelopeDigest([]byte(original)), "it follows %s", got.Follows)
	w.check(w.revoke(r).Indeterminate == 1, "the status hides the outcome that is still unknown")

	w.ask(w.shard(r), w.revise(r, 3))
	got = w.certified(r, c, certificate.AcceptedBeforeCut, 2)
	w.check(got.Revision == 2 && got.Follows == certificate.EnvelopeDigest([]byte(revised)), "got %+v", got)
	w.check(w.revoke(r).Indeterminate == 0 && authority.AmendmentRequests(w.dossier(r)) == nil, "it is still in doubt")
	for number, want := range []string{original, revised} {
		earlier, _, err := w.certifier().Render(w.dossier(r), uint32(number))
		w.must(err)
		w.check(earlier.Envelope == want, "revision %d has changed its bytes", number)
	}
}
