package authority_test

import (
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/revisions"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func certifier(w *coretest.World) authority.Certifier {
	return authority.Certifier{Cluster: coretest.Cluster, Signers: w.Signers, Active: "authority"}
}

func storeSignature(w *coretest.World, root ident.Root) {
	w.T.Helper()
	_, unstored, err := certifier(w).Render(w.RootDetail(root), 0)
	w.Must(err)
	w.Ask(w.Shard(root), &pb.StoreRevisions{Revisions: []*pb.RootRevision{unstored}})
}

// unsigned returns how many certificates the root's shard names as lacking a signature for a second.
func unsigned(w *coretest.World, root ident.Root) int {
	return len(w.Ask(w.Shard(root), &pb.ListUnsigned{MissingMs: 1000}).(*pb.UnsignedPage).Certificates)
}

func TestAShardAsksForASignatureUntilItIsStored(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, coretest.Both...)
	w.Carrier(r, "c", coretest.Both...)
	w.Check(unsigned(w, r) == 0, "a live root lacks a signature")
	w.Acknowledge(r)
	envelope, keyless := w.Envelope(r), authority.Certifier{Cluster: coretest.Cluster}
	_, _, err := keyless.Render(w.RootDetail(r), 0)
	w.Want(err, reason.Unavailable)

	for round := range 3 {
		if round == 2 {
			w.Restart()
			w.Check(unsigned(w, r) == 1, "a new leader began the wait again")
		}
		w.Check(unsigned(w, r) == 0, "it was named before its time")
		w.Run(time.Second)
		w.Check(unsigned(w, r) == 1, "it was not named in round %d", round)
	}
	gauges := w.Ask(w.Shard(r), &pb.GetGauges{}).(*pb.Gauges)
	w.Check(gauges.SigningKeysKnown && slices.Equal(gauges.SigningKeysNeeded, []string{"authority"}), "%v", gauges)

	storeSignature(w, r)
	w.Run(time.Second)
	gauges = w.Ask(w.Shard(r), &pb.GetGauges{}).(*pb.Gauges)
	w.Check(unsigned(w, r) == 0 && len(gauges.SigningKeysNeeded) == 0, "it still lacks one: %v", gauges)
	w.Restart()
	again, unstored, err := keyless.Render(w.RootDetail(r), 0)
	w.Must(err)
	w.Check(again.Envelope == envelope && unstored == nil, "without the key it has other bytes")
}

// revise returns what the Authority API would ask the shard to store for the amendments that there are now.
func revise(w *coretest.World, root ident.Root, timeMs int64) *pb.StoreRevisions {
	w.T.Helper()
	d := w.RootDetail(root)
	requests := revisions.AmendmentRequests(d)
	w.Check(len(requests) == 1, "%d partitions are asked for amendments", len(requests))
	news := w.Ask(w.Layout.Partition("mail", root.Slot()), requests[0].Request).(*pb.PartitionAmendments)
	command, err := certifier(w).Amend(d, []*pb.PartitionAmendments{news}, timeMs)
	w.Must(err)
	return command
}

func TestOfTwoRevisionsWithOneNumberTheFirstStands(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, coretest.Both...)
	c := w.Carrier(r, "c", coretest.Both...)
	amend := func(key string) {
		w.Expect(sink.Op{
			Kind: sink.Amend, Carrier: c, Key: []byte(key), Outcome: ident.Committed,
			SettledBy: []byte("ann"), Note: []byte("found"),
		}, sink.Recorded)
	}
	for _, key := range []string{"early", "late"} {
		w.Expect(w.Permit(c, key, ident.Unknown), sink.Recorded)
	}
	amend("early")
	w.Acknowledge(r)
	original := w.Envelope(r)

	first := revise(w, r, 1)
	amend("late")
	rival := revise(w, r, 2)
	w.Ask(w.Shard(r), first)
	revised := w.Envelope(r)
	w.Ask(w.Shard(r), rival)
	w.Restart()
	w.Check(w.Envelope(r) == revised, "a rival replaced a stored revision")
	got := w.Certified(r, c, certificate.Indeterminate, 1)
	w.Check(got.Follows == certificate.EnvelopeDigest([]byte(original)), "it follows %s", got.Follows)
	w.Check(w.Revoke(r).Indeterminate == 1, "the status hides the outcome that is still unknown")

	w.Ask(w.Shard(r), revise(w, r, 3))
	got = w.Certified(r, c, certificate.AcceptedBeforeCut, 2)
	w.Check(got.Revision == 2 && got.Follows == certificate.EnvelopeDigest([]byte(revised)), "got %+v", got)
	w.Check(w.Revoke(r).Indeterminate == 0 && revisions.AmendmentRequests(w.RootDetail(r)) == nil,
		"it is still in doubt")
	for number, want := range []string{original, revised} {
		earlier, _, err := certifier(w).Render(w.RootDetail(r), uint32(number))
		w.Must(err)
		w.Check(earlier.Envelope == want, "revision %d has changed its bytes", number)
	}
}

func TestAShardNamesARootWithAnUnknownOutcomeUntilItIsAmended(t *testing.T) {
	w := coretest.NewWorld(t)
	r, settled := w.Root("r", 0, coretest.Both...), w.Root("settled", 0, coretest.Both...)
	c := w.Carrier(r, "c", coretest.Both...)
	w.Expect(w.Permit(c, "k", ident.Unknown), sink.Recorded)
	w.Expect(w.Permit(w.Carrier(settled, "c", coretest.Both...), "k", ident.Committed), sink.Recorded)
	named := func() (roots []ident.Root) {
		for range 6 {
			for _, key := range w.Ask(w.Shard(r), &pb.ListAmendable{}).(*pb.AmendablePage).Roots {
				roots = append(roots, ident.Root(key))
			}
			w.Run(time.Second)
		}
		return slices.Compact(roots)
	}
	w.Check(len(named()) == 0, "a live root is named")
	w.Acknowledge(r)
	w.Acknowledge(settled)
	for round := range 3 {
		if round == 2 {
			w.Restart()
		}
		got := named()
		w.Check(slices.Equal(got, []ident.Root{r}), "round %d names %v", round, got)
	}
	w.Expect(sink.Op{
		Kind: sink.Amend, Carrier: c, Key: []byte("k"), Outcome: ident.Failed, SettledBy: []byte("ann"),
	}, sink.Recorded)
	w.Ask(w.Shard(r), revise(w, r, 1))
	w.Check(len(named()) == 0, "it is named with nothing left to amend")
}

func TestOnlyTheLastRevisionListsWhatIsStillUnknown(t *testing.T) {
	w := coretest.NewWorld(t)
	r := w.Root("r", 0, coretest.Both...)
	var carriers []ident.Carrier
	for _, name := range []string{"a", "b", "c", "d"} {
		carriers = append(carriers, w.Carrier(r, name, coretest.Both...))
		w.Expect(w.Permit(carriers[len(carriers)-1], "k", ident.Unknown), sink.Recorded)
	}
	w.Acknowledge(r)
	for i, c := range carriers[:3] {
		w.Expect(sink.Op{
			Kind: sink.Amend, Carrier: c, Key: []byte("k"), Outcome: ident.Failed, SettledBy: []byte("ann"),
			Note: []byte("not in their log"),
		}, sink.Recorded)
		w.Ask(w.Shard(r), revise(w, r, int64(i+1)))
	}
	w.Restart()
	var listed []string
	for _, revision := range w.RootDetail(r).Revisions {
		for _, a := range revision.Amendments {
			listed = append(listed, a.Unknown.GetCarriers()...)
		}
	}
	w.Check(slices.Equal(listed, []string{carriers[3].String()}), "the revisions list %v", listed)
	got := w.Certified(r, carriers[3], certificate.Indeterminate, 0)
	w.Check(got.Revision == 3 && w.Revoke(r).Indeterminate == 1, "it is revision %d", got.Revision)
}
