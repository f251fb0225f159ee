// Package replicatest is a replicated list of strings, for testing what replicates it.
package replicatest

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// Group is the one group of Map.
const Group topology.GroupID = 2

// Open runs a list in every group.
var Open = map[string]replica.Open{topology.KindAuthority: open, topology.KindControl: open}

// Map has the nodes 1 to nodes, and one group.
func Map(version uint64, nodes int, members ...uint64) *topology.Map {
	p := &apiv1.ClusterMap{Version: version, ClusterVersion: uint32(topology.HighestVersion), Groups: []*apiv1.Group{
		{
			Id:       uint32(Group),
			Name:     "list",
			Kind:     topology.KindAuthority,
			LastSlot: uint32(ident.LastSlot),
			Members:  members,
		},
	}}
	for id := range uint64(nodes) {
		p.Nodes = append(p.Nodes, &apiv1.Node{Id: id + 1})
	}
	m, err := topology.New(p)
	if err != nil {
		panic(err)
	}
	return m
}

// Append asks to add a value. It is refused as OVERLOADED while a member is low on disk.
func Append(value string) proto.Message { return wrapperspb.String(value) }

// Read asks for the whole list, linearizably.
func Read() proto.Message { return &emptypb.Empty{} }

// Wait asks for an empty answer after a delay, as a long poll does.
func Wait(delay time.Duration) proto.Message { return durationpb.New(delay) }

// Values returns the list in an answer to Read.
func Values(reply proto.Message) (values []string) {
	list, _ := reply.(*structpb.ListValue)
	for _, v := range list.GetValues() {
		values = append(values, v.GetStringValue())
	}
	return values
}

// Check holds a final list against the outcome of appending each value once.
func Check(outcomes map[string]error, list []string) error {
	count := map[string]int{}
	for _, value := range list {
		count[value]++
	}
	for _, value := range slices.Sorted(maps.Keys(outcomes)) {
		err, n := outcomes[value], count[value]
		if n > 1 || err == nil && n == 0 || reason.Of(err).Temporary() && n > 0 {
			return fmt.Errorf("%q is in the list %d times, and its append ended with the reason %q",
				value, n, string(reason.Of(err)))
		}
	}
	return nil
}

// list keeps each value under the index of its entry.
type list struct {
	state store.Reader
	// unsaved has the entries that no finished checkpoint holds.
	unsaved []replica.Entry
}

func open(_ *topology.Group, state store.Reader) replica.Machine { return &list{state: state} }

func key(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'v'}, index) }

func (l *list) Apply(entry replica.Entry) any {
	l.unsaved = append(l.unsaved, entry)
	return entry.Index
}

func (l *list) Checkpoint() store.Checkpoint { return frozen{l, l.unsaved} }

func (l *list) Lead(leader replica.Leader) replica.Role { return &role{list: l, leader: leader} }

// read is offloaded, on a copy of the list. A later checkpoint that did not wait for it would lengthen the answer.
func (l *list) read() proto.Message {
	reply := &structpb.ListValue{}
	end := []byte{'w'}
	if len(l.unsaved) > 0 {
		end = key(l.unsaved[0].Index)
	}
	l.state.Scan(key(0), end, func(_, value []byte) bool {
		reply.Values = append(reply.Values, structpb.NewStringValue(string(value)))
		return true
	})
	for _, entry := range l.unsaved {
		reply.Values = append(reply.Values, structpb.NewStringValue(string(entry.Data)))
	}
	return reply
}

type frozen struct {
	list    *list
	entries []replica.Entry
}

func (f frozen) Write(w store.Writer) {
	for _, entry := range f.entries {
		w.Set(key(entry.Index), entry.Data)
	}
}

func (f frozen) Done() { f.list.unsaved = slices.Clone(f.list.unsaved[len(f.entries):]) }

type role struct {
	list    *list
	leader  replica.Leader
	waiters []waiter
}

type waiter struct {
	until replica.Instant
	reply replica.Reply
}

func (r *role) Request(request proto.Message, reply replica.Reply) {
	switch request := request.(type) {
	case *wrapperspb.StringValue:
		if r.leader.LowOnDisk() {
			reply(nil, reason.Overloaded.Errorf("a member is low on disk"))
			return
		}
		r.leader.Propose([]byte(request.Value), func(index any) { reply(wrapperspb.UInt64(index.(uint64)), nil) })
	case *wrapperspb.BoolValue:
		r.leader.Offload(replica.Urgent, func() {}, func() { reply(request, nil) })
	case *durationpb.Duration:
		r.waiters = append(r.waiters, waiter{r.leader.Now() + request.AsDuration(), reply})
	default:
		r.leader.Read(func() {
			var values proto.Message
			now := *r.list
			r.leader.Offload(replica.Normal, func() { values = now.read() }, func() { reply(values, nil) })
		})
	}
}

func (r *role) Step() replica.Instant {
	wake := replica.Never
	r.waiters = slices.DeleteFunc(r.waiters, func(w waiter) bool {
		if r.leader.Now() < w.until {
			wake = min(wake, w.until)
			return false
		}
		w.reply(&emptypb.Empty{}, nil)
		return true
	})
	return wake
}
