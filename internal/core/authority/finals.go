package authority

import (
	"cmp"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// One answer to an AwaitFinal has at most so many roots, and no more once it has so many carriers.
const (
	finalsPerReply   = 32
	carriersPerReply = 10_000
)

// awaitFinal answers as soon as any of the roots is final, with what their certificates are made from.
func (r *reporter) awaitFinal(request *pb.AwaitFinal, reply replica.Answer[*pb.RootDetails]) {
	roots := asRoots(request.Roots)
	r.hurry(roots...)
	patience := time.Duration(request.WaitMs) * time.Millisecond
	wait := func() { r.awaitAny(roots, isFinal, patience, func() { r.sendFinals(roots, reply) }) }
	r.readAhead(replica.Normal, r.fetchRecords(roots...), func() {
		if r.checkCut(roots) == nil {
			wait()
			return
		}
		// A newer leader may have the cut.
		r.leader.Read(func() {
			if err := r.checkCut(roots); err != nil {
				reply(nil, err)
			} else {
				wait()
			}
		})
	})
}

func (m *machine) checkCut(roots []ident.Root) error {
	for _, root := range roots {
		if record := m.root(root); record == nil {
			return m.unknown(root)
		} else if record.Cut == nil {
			return errLive(root)
		}
	}
	return nil
}

func (r *reporter) sendFinals(roots []ident.Root, reply replica.Answer[*pb.RootDetails]) {
	carriers := 0
	roots = slices.DeleteFunc(roots, func(root ident.Root) bool { return r.revokes[root] != nil })
	for i, root := range roots {
		if i == finalsPerReply || carriers >= carriersPerReply {
			roots = roots[:i]
			break
		}
		carriers += int(r.root(root).Carriers)
	}
	out, left := &pb.RootDetails{Details: make([]*pb.RootDetail, len(roots))}, len(roots)
	for _, root := range roots {
		out.Timings = append(out.Timings, r.timingOf(root))
	}
	if left == 0 {
		reply(out, nil)
	}
	var failure error
	r.readAhead(replica.Normal, r.fetchCertificates(roots...), func() {
		for i, root := range roots {
			epoch := &apiv1.RootEpoch{Root: root.Name(), Epoch: root.Epoch()}
			gather := func(d *pb.RootDetail, err error) {
				out.Details[i], failure = d, cmp.Or(failure, err)
				if left--; left == 0 {
					reply(out, failure)
				}
			}
			r.takeInspect(&pb.Inspect{Root: epoch, Manifest: true, Evidence: true}, gather, false)
		}
	})
}
