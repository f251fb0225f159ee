package authority

import (
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// Old disks may lack any root, epoch or cut. So a shard that may be on them describes nothing: even the newest epoch
// of a root, or the set that a label matches, could be wrong. While either the shard or the control group is suspect,
// nobody can count on revoking or renewing a root. The shard then renews no view, so that nothing acts, and stops its
// clock, so that nothing expires.

// servedWhileSuspect has the steps of a cut, and those of a provider's signal but the last. A provider may not send its
// signal again. A node that marks a request as in doubt passes nothing of the answer on.
func servedWhileSuspect(request proto.Message) bool {
	switch request := request.(type) {
	case *pb.Pin:
		return request.InDoubt
	case *pb.Await:
		return request.InDoubt
	case *pb.CheckRoots, *pb.Cut, *pb.Finish, *pb.GetGauges,
		*pb.ClaimSignal, *pb.FindSignal, *pb.FixSignal, *pb.SelectSubject, *pb.RecordEvent:
		return true
	}
	return false
}

// withoutFinalRefusals puts the suspicion in place of any refusal that a caller would not try again after.
func withoutFinalRefusals(reply replica.Reply, suspicion error) replica.Reply {
	return func(answer proto.Message, err error) {
		if why := reason.Of(err); err != nil && !why.Temporary() && !why.Uncertain() {
			err = suspicion
		}
		reply(answer, err)
	}
}

var errKeysInDoubt = reason.Unavailable.Errorf("no root may act while the control group waits for the archive, " +
	"since no key can revoke one; bring the store back, or see `rootfence node vouch --help`")

func (r *role) keysAreInDoubt() bool { return r.config.KeysInDoubt != nil && r.config.KeysInDoubt() }
