package sink

import (
	"cmp"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func FuzzAFeedEntryIsReadAsProtobufReadsIt(f *testing.F) {
	fence := &pb.Fence{Root: []byte("root"), ManifestDigest: []byte("digest")}
	grant := &pb.Grant{Carrier: make([]byte, 200), Root: []byte("other"), Shard: 300}
	newerFence, newerGrant, newerItem := proto.CloneOf(fence), proto.CloneOf(grant), &pb.FeedItem{Fence: fence}
	newerEntry := &pb.Deliver{Shard: 1}
	for _, m := range []proto.Message{newerFence, newerGrant, newerItem, newerEntry} {
		m.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	}
	f.Add(store.Encode(newerEntry))
	for _, item := range []*pb.FeedItem{
		{}, {Fence: &pb.Fence{}}, {Fence: &pb.Fence{Root: []byte("no digest")}}, {Grant: &pb.Grant{Root: []byte("r")}},
		{Fence: fence, Only: &pb.Subset{Root: []byte("stopped")}}, {Fence: fence, Grant: grant}, {Ended: []byte("c")},
		{Fence: newerFence}, {Grant: newerGrant}, newerItem,
	} {
		items := []*pb.FeedItem{{Fence: fence}, {Grant: grant}, item, {Fence: fence}}
		data := store.Encode(&pb.Deliver{Shard: 2, Offset: 700, Items: items, ReserveBytes: new(uint64(0))})
		f.Add(data)
		f.Add(data[:len(data)-5])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		want := new(pb.Deliver)
		wantErr := cmp.Or(store.Decode(data, want), checkFeed(want.Items))
		e, err := readFeedEntry(data)
		for i := 0; err == nil && i < len(e.items); i++ {
			var item *pb.FeedItem
			item, err = e.item(i)
			e.head.Items = append(e.head.Items, proto.CloneOf(item))
		}
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("got the error %v, want %v", err, wantErr)
		}
		if err == nil && !proto.Equal(&e.head, want) {
			t.Fatalf("got %v, want %v", &e.head, want)
		}
	})
}

func TestAMachineKeepsNoByteOfAFeedEntry(t *testing.T) {
	state := must.Get(store.NewMemory().Open("p"))
	m := Open(Config{LedgerMemory: 1 << 20})(&topology.Group{External: true}, state).(*machine)
	root, holder := ident.NewRoot("revoked", 1), ident.NewRoot("holder", 1)
	m.editRoot(root).Indeterminate = true
	data := store.AppendEncoded([]byte{entryFeed}, &pb.Deliver{Shard: 1, Items: []*pb.FeedItem{
		{Grant: &pb.Grant{Carrier: ident.Carrier{Birth: root, Ordinal: 2}.Key(), Root: []byte(holder), Shard: 1}},
		{Fence: &pb.Fence{Root: []byte(root), ManifestDigest: []byte("digest")}},
	}})
	fences := m.Apply(replica.Entry{Index: 1, Term: 1, Version: topology.HighestVersion, Data: data}).(newFences)
	clear(data)

	record := m.roots.Get(string(root))
	if !m.fenced(root) || string(record.ManifestDigest) != "digest" {
		t.Errorf("the root's record is %v", record.SinkRoot)
	}
	if holders, _, _ := record.grants.find(2); len(holders) != 1 || ident.Root(holders[0]) != holder {
		t.Errorf("the carrier's holders are %q, want %q", holders, holder)
	}
	if len(fences.unconfirmed) != 1 || ident.Root(fences.unconfirmed[0]) != root {
		t.Errorf("the unconfirmed roots are %q, want %q", fences.unconfirmed, root)
	}
}
