package replica

import (
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// greeting is a poll or its answer. An answer has a report only once the poller's
// run is adopted, so that nothing from its earlier runs can count after the report.
// A poll has one only to say that it is unproven, and earlier releases pass over that.
type greeting struct {
	run, nonce, echo uint64
	report           *report
	// farewell is the poller's: a poll leaves it, and an answer gives it back. Release 0.3.0 passes over it.
	farewell *farewell
}

// report is what a replica holds.
type report struct {
	term uint64
	last position
	// matched is how much of its log a leader believes the poller to have.
	matched uint64
	members []topology.NodeID
	// saved is the index of its checkpoint, and savedMembers the members there.
	saved        uint64
	savedMembers []topology.NodeID
	// clusterVersion is that of its node's map. Release 0.4.0 always says 1, and takes any for "there is a report".
	clusterVersion topology.Version
	// unproven says that it will compare a leader's log with its own (proof.go).
	unproven bool
	// digests are only for a poller that says it is unproven, since an earlier release would take them for a farewell.
	digests []digest
}

// These are sent as a part of the version, since a farewell may follow the report's end.
const (
	unprovenBit = 1 << 13
	digestsBit  = 1 << 14
)

func (g greeting) frame(kind frameKind, group topology.GroupID) []byte {
	b := codec.AppendNumbers(newFrame(kind, group, 0), g.run, g.nonce, g.echo)
	if a := g.report; a == nil {
		b = codec.AppendNumbers(b, 0)
	} else {
		bits := number(a.unproven)*unprovenBit | number(len(a.digests) > 0)*digestsBit
		b = codec.AppendNumbers(b, uint64(max(a.clusterVersion, 1))|bits)
		b = codec.AppendNumbers(b, a.term, a.last.term, a.last.index, a.matched, a.saved)
		b = appendNodes(appendNodes(b, a.members), a.savedMembers)
		if len(a.digests) > 0 {
			b = appendDigests(b, a.digests)
		}
	}
	if f := g.farewell; f != nil {
		b = codec.AppendNumbers(b, f.run, f.term, f.last.term, f.last.index, f.mapVersion)
		b = appendNodes(appendNodes(b, f.voters), f.witnesses)
	}
	return b
}

func readGreeting(r *codec.Reader) greeting {
	g := greeting{run: r.Uvarint(), nonce: r.Uvarint(), echo: r.Uvarint()}
	if version := r.Uvarint(); version != 0 {
		g.report = &report{
			clusterVersion: topology.Version(version &^ (unprovenBit | digestsBit)),
			unproven:       version&unprovenBit != 0,

			term:         r.Uvarint(),
			last:         readPosition(r),
			matched:      r.Uvarint(),
			saved:        r.Uvarint(),
			members:      readNodes(r),
			savedMembers: readNodes(r),
		}
		if version&digestsBit != 0 {
			g.report.digests = readDigests(r)
		}
	}
	if len(r.Rest) > 0 {
		g.farewell = &farewell{
			run: r.Uvarint(), term: r.Uvarint(), last: readPosition(r), mapVersion: r.Uvarint(),
			voters: readNodes(r), witnesses: readNodes(r),
		}
	}
	return g
}

// answerAbsent answers for a replica that the node does not have, as an empty one would.
func (n *Node) answerAbsent(to topology.NodeID, group topology.GroupID, g greeting) {
	a := &report{}
	if known := n.Map().Group(group); known != nil {
		a.members = known.Members
	}
	n.send(to, LaneRaft, greeting{echo: g.nonce, report: a}.frame(frameAnswer, group))
}
