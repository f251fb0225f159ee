package spawns_test

import (
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/spawns"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

var (
	home, other = ident.NewRoot("home", 1), ident.NewRoot("other", 7)
	mail, both  = []string{"mail"}, []string{"mail", "pay"}
	some        = []spawns.Spawn{
		{ident.Carrier{Birth: home}, []spawns.Child{{"a", "task", both}, {"b", "job", mail}}},
		{ident.Carrier{Birth: other, Ordinal: 300}, []spawns.Child{{"c", "step", mail}}},
		{ident.Carrier{Birth: home, Ordinal: 1}, []spawns.Child{{"d", "call", both}}},
	}
)

func TestSpawnsSurviveTheWireInEitherForm(t *testing.T) {
	for _, version := range []topology.Version{topology.SeventhVersion, topology.EighthVersion} {
		var request pb.Spawns
		must.Do(t, proto.Unmarshal(must.Get(proto.Marshal(spawns.Request(version, some...))), &request))
		got, ok := spawns.Read(&request)
		if !ok || !reflect.DeepEqual(got, some) || spawns.Count(&request) != len(some) {
			t.Errorf("at version %d: got %v", version, got)
		}
		onlyMessages := proto.Equal(&request, &pb.Spawns{Spawns: request.Spawns})
		if onlyMessages != (version < topology.EighthVersion) {
			t.Errorf("at version %d the request is %v", version, &request)
		}
	}
}

// A malformed spawn in the log would stop every replica.
func FuzzWhatIsReadIsWellFormed(f *testing.F) {
	whole := spawns.Request(topology.EighthVersion, some...)
	for cut := range len(whole.Packed) + 1 {
		f.Add(whole.Packed[:cut], whole.Count)
	}
	f.Add(whole.Packed, whole.Count-1)
	f.Add(whole.Packed, ^uint32(0))
	f.Fuzz(func(t *testing.T, packed []byte, count uint32) {
		all, ok := spawns.Read(&pb.Spawns{Packed: packed, Count: count, ServiceLists: whole.ServiceLists})
		if !ok || len(packed) == 0 {
			return
		}
		unknown := func(c spawns.Child) bool { return limits.Kind(c.Kind) != nil || c.Services == nil }
		for _, s := range all {
			if s.Parent.Birth == "" || len(s.Children) == 0 || slices.ContainsFunc(s.Children, unknown) {
				t.Fatalf("%v was read", s)
			}
		}
		if again, _ := spawns.Read(spawns.Request(topology.EighthVersion, all...)); !reflect.DeepEqual(again, all) ||
			len(all) != int(count) || len(packed) < len(spawns.Request(topology.EighthVersion, all...).Packed) {
			t.Errorf("%x was read as %v", packed, all)
		}
	})
}

func TestOutcomesMustAccountForEachSpawn(t *testing.T) {
	elsewhere, layouts := ident.Carrier{Birth: home, Ordinal: 9}, ident.Layouts{"mail": 40}
	reply := &pb.SpawnReplies{
		Brief: []uint64{spawns.Brief(1, true), spawns.Brief(1<<32-1, false), 0, 0},
		Replies: []*pb.SpawnReply{
			{
				Carriers: [][]byte{elsewhere.Key()}, ScopedKeys: []bool{true},
				Layouts: []*pb.RootLayouts{{Root: []byte(home), Layouts: layouts}},
			},
			{Error: reason.ToProto(reason.Revoked.Errorf("revoked"))},
		},
	}
	outcomes, ok := spawns.Outcomes(nil, reply, some...)
	if !ok || outcomes[0].Err() != nil || outcomes[1].Err() != nil || reason.Of(outcomes[2].Err()) != reason.Revoked {
		t.Fatalf("got %v", outcomes)
	}
	for _, want := range []struct {
		spawn, child int
		carrier      ident.Carrier
		birth        token.Birth
	}{
		{0, 0, ident.Carrier{Birth: home, Ordinal: 1}, token.Birth{ScopedKeys: true}},
		{0, 1, ident.Carrier{Birth: home, Ordinal: 1<<32 - 1}, token.Birth{}},
		{1, 0, elsewhere, token.Birth{ScopedKeys: true, Layouts: layouts}},
	} {
		got, birth := outcomes[want.spawn].Child(want.child)
		if got != want.carrier || !reflect.DeepEqual(birth, want.birth) {
			t.Errorf("got %v and %v, want %v", got, birth, want)
		}
	}
	for _, spoil := range []func(*pb.SpawnReplies){
		func(r *pb.SpawnReplies) { r.Brief = r.Brief[:3] },
		func(r *pb.SpawnReplies) { r.Brief = append(r.Brief, 2) },
		func(r *pb.SpawnReplies) { r.Brief[1] = 0 },
		func(r *pb.SpawnReplies) { r.Brief = nil },
		func(r *pb.SpawnReplies) { r.Replies = r.Replies[:1] },
		func(r *pb.SpawnReplies) { r.Replies = append(r.Replies, r.Replies[1]) },
		func(r *pb.SpawnReplies) { r.Replies[0].Carriers = nil },
	} {
		spoiled := proto.CloneOf(reply)
		spoil(spoiled)
		if _, ok := spawns.Outcomes(nil, spoiled, some...); ok {
			t.Errorf("%v passes", spoiled)
		}
	}
}
