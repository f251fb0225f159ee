package sink

import (
	"cmp"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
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
