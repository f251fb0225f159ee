package archive

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// The control group has no stream, so it compares itself with the newest restore point. On old disks a revoked API key
// works again. So while it is suspect, nodes refuse every key, and it takes no change but a revoke, which it
// keeps for later.

// changePatience is how long after its start a leader lets changes wait for the store, before it refuses them.
const changePatience = 2 * time.Second

var errControlSuspect = reason.Unavailable.Errorf("most members of the control group have restarted, so it waits for " +
	"the archive to show that its disks are current; bring the store back, or see `rootfence node vouch --help`")

func needsCurrentKeys(request proto.Message) bool {
	change, ok := request.(*pb.ChangeControl)
	_, repairs := request.(*pb.Repair) // On old disks, it would give one version of the map a second meaning.
	_, suspends := request.(*pb.ChangeServiceSuspensions)
	return ok && change.GetRevokeKey() == nil || repairs || suspends
}

// markingSuspicion tells a node that renews its lease to refuse every key.
func (m *pointMaker) markingSuspicion(request proto.Message, reply replica.Reply) replica.Reply {
	_, watches := request.(*pb.WatchControl)
	return func(message proto.Message, err error) {
		if state, ok := message.(*pb.ControlState); ok && err == nil && watches && m.leader.Suspect() {
			state = proto.CloneOf(state)
			state.Suspect, message = true, state
		}
		reply(message, err)
	}
}

func (m *pointMaker) holdChange(request proto.Message, reply replica.Reply) {
	if m.leader.Now() >= m.holdUntil || len(m.held) >= maxAskers {
		reply(nil, errControlSuspect)
		return
	}
	m.held = append(m.held, func() { m.Request(request, reply) })
}

func (m *pointMaker) releaseChanges(now replica.Instant) replica.Instant {
	if len(m.held) > 0 && m.leader.Suspect() && now < m.holdUntil {
		return m.holdUntil
	}
	held := m.held
	m.held = nil
	for _, retry := range held {
		retry()
	}
	return replica.Never
}

// ruleOutRollback calls then unless the point, which may be nil, has a newer state than the group.
func (m *pointMaker) ruleOutRollback(newest *Point, then func()) {
	options := replica.CallOptions{Timeout: positionTimeout}
	replica.Call(m.leader, topology.Control, &pb.WatchControl{}, options, func(state *pb.ControlState, err error) {
		if err == nil && newest != nil && lacksChanges(state, newest.RestorePoint) {
			err = fmt.Errorf("restore point %d has changes that the control group's replicas lack, so their disks "+
				"were rolled back and revoked API keys would work again; %s", newest.Number, rollbackAdvice)
			m.config.Stop(err)
		}
		if err != nil {
			m.end(err)
			return
		}
		m.leader.ClearSuspicion()
		then()
	})
}

// lacksChanges leaves the revokes of keys out of both versions, and compares them by name. Before version 7 a suspect
// group made those, and each would otherwise raise its version past one change that it has lost.
func lacksChanges(state *pb.ControlState, point *pb.RestorePoint) bool {
	if !namesRevokedKeys(point) {
		return point.ControlVersion > state.Version
	}
	revoked := revokedKeys(state)
	return point.ControlVersion+uint64(len(revoked)) > state.Version+uint64(len(point.RevokedKeys)) ||
		slices.ContainsFunc(point.RevokedKeys, func(name string) bool {
			_, found := slices.BinarySearch(revoked, name)
			return !found
		})
}

func namesRevokedKeys(point *pb.RestorePoint) bool {
	return topology.Version(point.Map.GetClusterVersion()) >= topology.FifthVersion
}

// revokedKeys returns the names, sorted.
func revokedKeys(state *pb.ControlState) (names []string) {
	for _, stored := range state.Keys {
		if stored.Key.RevokedBy != "" {
			names = append(names, stored.Key.Name)
		}
	}
	slices.Sort(names)
	return names
}
