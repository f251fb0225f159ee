// Package revisions reads the stored revisions of a final certificate: which outcomes are still unknown, and so which
// partitions may have an amendment.
package revisions

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// AmendmentRequest asks one partition for the amendments that a RootDetail lacks.
type AmendmentRequest struct {
	Partition uint32
	Request   *pb.GetAmendments
}

// AmendmentRequests returns one for each partition at which a final certificate still has an unknown outcome.
func AmendmentRequests(d *pb.RootDetail) []AmendmentRequest {
	if !d.Evidence.GetFinal() || d.Root.Revocation.GetIndeterminate() == 0 {
		return nil
	}
	var requests []AmendmentRequest
	for _, leaf := range AmendedLeaves(d.Evidence.Leaves, d.Revisions) {
		if len(UnknownCarriers(leaf)) > 0 {
			after := LastAmendments(d.Revisions, leaf.Partition).GetThrough()
			request := &pb.GetAmendments{Root: []byte(ident.NewRoot(d.Root.Root, d.Root.Epoch)), After: after}
			requests = append(requests, AmendmentRequest{leaf.Partition, request})
		}
	}
	return requests
}

// WithLastUnknowns returns revisions in which only each partition's last amendments say what is still unknown.
// Nothing reads the earlier lists, which together grow with the square of the amendments.
func WithLastUnknowns(all []*pb.Revision) []*pb.Revision {
	all = slices.Clone(all)
	amendedLater := map[uint32]bool{}
	isStale := func(a *pb.PartitionAmendments) bool { return a.Unknown != nil && amendedLater[a.Partition] }
	for i, r := range slices.Backward(all) {
		if slices.ContainsFunc(r.Amendments, isStale) {
			all[i] = &pb.Revision{KeyId: r.KeyId, Signature: r.Signature, TimeMs: r.TimeMs, Follows: r.Follows}
			for _, a := range r.Amendments {
				if isStale(a) {
					a = &pb.PartitionAmendments{Partition: a.Partition, Through: a.Through, Signed: a.Signed}
				}
				all[i].Amendments = append(all[i].Amendments, a)
			}
		}
		for _, a := range r.Amendments {
			amendedLater[a.Partition] = true
		}
	}
	return all
}

// AmendedLeaves returns leaves that name only the unknown outcomes that the revisions leave. They are no evidence.
func AmendedLeaves(leaves []*pb.PartitionLeaf, all []*pb.Revision) []*pb.PartitionLeaf {
	leaves = slices.Clone(leaves)
	for i, leaf := range leaves {
		if last := LastAmendments(all, leaf.Partition); last != nil {
			leaves[i] = &pb.PartitionLeaf{Partition: leaf.Partition, Abandoned: leaf.Abandoned, Unknown: last.Unknown}
		}
	}
	return leaves
}

// LastAmendments returns a partition's newest amendments, or nil.
func LastAmendments(all []*pb.Revision, partition uint32) *pb.PartitionAmendments {
	for _, revision := range slices.Backward(all) {
		for _, a := range revision.Amendments {
			if a.Partition == partition {
				return a
			}
		}
	}
	return nil
}

// UnknownCarriers returns those whose outcomes the leaf has as unknown.
func UnknownCarriers(leaf *pb.PartitionLeaf) []string {
	if leaf.Unknown != nil {
		return leaf.Unknown.Carriers
	}
	var signed leafv1.SignedLeaf
	var body leafv1.Leaf
	err := signed.UnmarshalVTUnsafe(leaf.Signed)
	if err == nil {
		err = proto.Unmarshal(signed.Body, &body)
	}
	if err != nil {
		panic(fmt.Sprintf("revisions: the stored leaf of partition %d is unreadable: %v", leaf.Partition, err))
	}
	var carriers []string
	for _, tally := range body.Tallies {
		if tally.Unknown > 0 {
			carriers = append(carriers, tally.Carrier)
		}
	}
	return carriers
}
