package authority

import (
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// checkOrderingFields refuses them for now, since the control group rises to a version before the shards do.
func (r *role) checkOrderingFields(request proto.Message) error {
	if r.leader.Version() < topology.SeventhVersion && hasOrderingFields(request) {
		return reason.Unavailable.Errorf("shard %s has not reached version 7 yet; try again", r.loop.group.Name)
	}
	return nil
}

// hasOrderingFields reports that a request says, in a field of version 7, whose it is or what it follows.
func hasOrderingFields(request proto.Message) bool {
	switch request := request.(type) {
	case *pb.Authorize:
		return len(request.CallersLabels) > 0
	case *pb.Pin:
		return request.Actor != ""
	case *pb.RenewRoot:
		return request.Sender != ""
	case *pb.SetBlock:
		return request.Revision != 0
	}
	return false
}
