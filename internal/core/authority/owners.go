package authority

import (
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// getOwners needs the leadership to be confirmed. A limited revoker's cut waits for it, so it goes by tombstones.
func (r *reporter) getOwners(request *pb.GetOwners, reply replica.Answer[*pb.Owners]) {
	var needed []ident.Root
	for _, ref := range request.Roots {
		needed = append(needed, ident.NewRoot(ref.GetRoot(), 1))
		if ref.GetEpoch() > 1 {
			needed = append(needed, ident.NewRoot(ref.Root, ref.Epoch))
		}
	}
	r.readAhead(replica.Urgent, r.fetchRecords(needed...), func() {
		out := &pb.Owners{}
		for _, ref := range request.Roots {
			root, record, err := r.resolve(ref)
			if err != nil {
				reply(nil, err)
				return
			}
			first := r.peek(ident.NewRoot(rootBehind(root, record.Stop).Name(), 1))
			out.Owners = append(out.Owners, &pb.Owner{Issuer: record.Issuer, Creator: first.GetIssuer()})
		}
		reply(out, nil)
	})
}
