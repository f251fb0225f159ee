package sim

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/revisions"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

// amendmentsPerRun bounds the unknown outcomes that the audit amends.
const amendmentsPerRun = 4

// certifier has no key once the RootDetail has a signature, as after a retired key.
func (w *world) certifier(d *pb.RootDetail) authority.Certifier {
	if len(d.Revisions) > 0 {
		w.note("certificate from a stored signature")
		return authority.Certifier{Cluster: clusterID}
	}
	return authority.Certifier{Cluster: clusterID, Signers: w.signers, Active: certificate.Authority}
}

// storeSignature makes one attempt, as the Authority API does.
func (w *world) storeSignature(root *history.Root, unstored *pb.RootRevision) {
	request := &pb.StoreRevisions{Revisions: []*pb.RootRevision{unstored}}
	_, err := call(w, w.shard(root.ID), request)
	expect(err, request)
}

// amendSome amends unknown rows, each while two nodes race to issue the certificate that follows.
func (w *world) amendSome(ledger []*apiv1.Receipt) {
	unknown := slices.DeleteFunc(slices.Clone(ledger), func(row *apiv1.Receipt) bool {
		return ident.ParseOutcome(row.Outcome) != ident.Unknown
	})
	var roots []*history.Root
	for i, row := range unknown[:min(len(unknown), amendmentsPerRun)] {
		cuts := w.history.CutsOf(row)
		amend := func() {
			w.amend(row, []ident.Outcome{ident.Committed, ident.Failed}[i%2])
			for _, root := range cuts {
				each(w, []int64{1, 2}, func(timeMs int64) { w.revise(root, timeMs) })
			}
		}
		if w.aroundAmendment != nil {
			w.aroundAmendment(cuts[0], amend)
		} else {
			amend()
		}
		w.replayAmended(row)
		roots = append(roots, cuts...)
	}
	if len(roots) > 0 && w.chance(0.25) {
		w.blackout()
		w.awaitReplicas()
	}
	for _, root := range roots {
		w.checkRevisions(root)
	}
}

func (w *world) amend(row *apiv1.Receipt, outcome ident.Outcome) {
	carrier, _ := ident.ParseCarrier(row.Carrier) // The history has judged the row.
	op := sink.Op{
		Kind: sink.Amend, Carrier: carrier, Key: []byte(row.Key), Outcome: outcome,
		SettledBy: []byte("operator"), Note: []byte("simulated"),
	}
	w.persist(row, func() bool {
		result, err := w.sendInBatch(w.seat(row.Service, carrier).ID, op)
		if err == nil {
			err = result.Err()
		}
		expect(err, op)
		return err == nil
	})
	w.history.Amended(row, outcome)
	w.note("amended")
}

// revise does what the Authority API does before it hands out a certificate.
// The time tells the rivals' revisions apart.
func (w *world) revise(root *history.Root, timeMs int64) {
	detail := insist(w, w.shard(root.ID), inspection(root))
	var news []*pb.PartitionAmendments
	for _, r := range revisions.AmendmentRequests(detail) {
		if reply := insist(w, topology.GroupID(r.Partition), r.Request); reply.Signed != nil {
			news = append(news, reply)
		}
	}
	if len(news) > 0 {
		certifier := authority.Certifier{Cluster: clusterID, Signers: w.signers, Active: certificate.Authority}
		command, err := certifier.Amend(detail, news, timeMs)
		if err != nil {
			history.Violate(history.P4, "the certificate of %s cannot be amended: %v", root, err)
		}
		if timeMs > 1 {
			w.backOff()
		}
		insist(w, w.shard(root.ID), command)
	}
	w.checkRevisions(root)
}

func (w *world) checkRevisions(root *history.Root) {
	detail := insist(w, w.shard(root.ID), inspection(root))
	var envelopes []string
	for number := range authority.NewestRevision(detail) + 1 {
		issued, _, err := w.certifier(detail).Render(detail, number)
		if err != nil {
			history.Violate(history.P4, "revision %d of the certificate of %s cannot be issued: %v", number, root, err)
		}
		envelopes = append(envelopes, issued.Envelope)
	}
	history.CheckSurvivors(root, detail.Root.Revocation, w.history.Revisions(root, envelopes))
}
