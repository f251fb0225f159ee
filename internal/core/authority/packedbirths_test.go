package authority

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/spawns"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

var bothForms = []topology.Version{topology.SeventhVersion, topology.EighthVersion}

func spawnOf(parent ident.Carrier, names ...string) spawns.Spawn {
	s := spawns.Spawn{Parent: parent}
	for _, name := range names {
		s.Children = append(s.Children, spawns.Child{Name: name, Kind: "task", Services: mail})
	}
	return s
}

func TestBirthsSurviveTheLogInEitherForm(t *testing.T) {
	root := ident.NewRoot("run", 1)
	births := []waitingBirth{
		{birth: &birth{root, []byte("first"), true, []byte("holder")}},
		{birth: &birth{root, []byte("second"), false, nil}},
	}
	for _, version := range bothForms {
		in, count := readBirths(birthsCommand(version, births))
		for _, want := range births {
			if got := in.next(); count != len(births) || !reflect.DeepEqual(got, *want.birth) {
				t.Errorf("at version %d: got %v of %d, want %v", version, got, count, want.birth)
			}
		}
	}
}

// The cluster's version, which decides a request's form, rises before the shard's, which decides an entry's.
// A program of version 7 stops at a packed entry, and reads no brief outcome.
func TestSpawnsHaveTheSameOutcomesInEveryForm(t *testing.T) {
	for _, ofCluster := range bothForms {
		for _, ofShard := range bothForms {
			g := newRig(t)
			g.version = ofShard
			live, cut, far := g.root(issuer, "live", 0), g.root(issuer, "cut", 0), g.root(issuer, "far", 1)
			old, rebound := g.child(itself(live), "old"), g.child(itself(live), "rebound")
			g.want(g.rebind(issuer, rebound, far), "")
			g.want(g.cut(cut), "")
			at := func(ordinal uint32) ident.Carrier { return ident.Carrier{Birth: live, Ordinal: ordinal} }
			asked := []spawns.Spawn{
				spawnOf(itself(cut), "late", "later"), spawnOf(old, "a"), spawnOf(rebound, "b"),
				spawnOf(itself(live), "c", "old", "d"), spawnOf(old, "a"), spawnOf(itself(live), "old"),
			}
			want := [][]ident.Carrier{nil, {at(3)}, {{Birth: far, Ordinal: 1}}, {at(4), old, at(5)}, {at(3)}, {old}}

			g.proposed = nil
			reply, err := g.ask(live, spawns.Request(ofCluster, asked...))
			g.want(err, "")
			replies := reply.(*pb.SpawnReplies)
			outcomes, ok := spawns.Outcomes(nil, replies, asked...)
			wantInFull := map[topology.Version]int{topology.SeventhVersion: len(asked), topology.EighthVersion: 2}
			if !ok || len(replies.Replies) != wantInFull[ofCluster] ||
				ofCluster < topology.EighthVersion && replies.Brief != nil {
				t.Fatalf("at the cluster's version %d, the reply is %v", ofCluster, replies)
			}
			g.want(outcomes[0].Err(), reason.Revoked)
			for i := range want {
				for j, child := range want[i] {
					if got, birth := outcomes[i].Child(j); got != child || !birth.ScopedKeys {
						t.Errorf("child %d of spawn %d is %s with %v, want %s", j, i, got, birth, child)
					}
				}
			}
			for _, births := range birthsIn(g) {
				onlyMessages := proto.Equal(births, &pb.Births{Births: births.Births})
				if onlyMessages != (ofShard < topology.EighthVersion) {
					t.Errorf("at the shard's version %d, an entry has %v", ofShard, births)
				}
			}
		}
	}
}

func birthsIn(g *rig) (all []*pb.Births) {
	for _, data := range g.proposed {
		var entry pb.ShardEntry
		g.want(store.Decode(data[1:], &entry), "")
		for _, command := range entry.GetBatch().GetEntries() {
			if births := command.GetBirths(); births != nil {
				all = append(all, births)
			}
		}
	}
	if all == nil {
		g.t.Fatal("no entry has births")
	}
	return all
}

func TestAMalformedOrForeignSpawnReachesNoLog(t *testing.T) {
	g := newRig(t)
	near, far := g.root(issuer, "near", 0), g.root(issuer, "far", 1)
	unknownKind, entries := spawnOf(itself(near), "b"), g.entries
	unknownKind.Children[0].Kind = "daemon"
	for _, version := range bothForms {
		for _, bad := range []spawns.Spawn{spawnOf(itself(far), "b"), spawnOf(itself(near)), unknownKind, {}} {
			_, err := g.ask(near, spawns.Request(version, spawnOf(itself(near), "a"), bad))
			g.want(err, reason.Invalid)
		}
	}
	if g.entries != entries {
		t.Error("an entry was made")
	}
}

// A packed birth without a newest holder has an empty one, where a message has none.
func TestAParentWhoseNewRootIsCutSpawnsAtHomeInEitherForm(t *testing.T) {
	for _, version := range bothForms {
		g := newRig(t)
		g.version = version
		home, far := g.root(issuer, "home", 0), g.root(issuer, "far", 1)
		parent := g.child(itself(home), "parent")
		g.want(g.rebind(issuer, parent, far), "")
		g.want(g.cut(far), "")
		if child := g.child(parent, "child"); child.Birth != home {
			t.Errorf("at version %d the child is %s", version, child)
		}
	}
}
