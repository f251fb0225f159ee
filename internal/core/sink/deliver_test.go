package sink

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestAFeedItemOfAnUnknownKindIsNeverConfirmed(t *testing.T) {
	newer := &pb.FeedItem{}
	newer.ProtoReflect().SetUnknown(
		protowire.AppendString(protowire.AppendTag(nil, 99, protowire.BytesType), "suspend"))
	for name, item := range map[string]*pb.FeedItem{"newer": newer, "empty": {}} {
		t.Run(name, func(t *testing.T) {
			db := must.Get(store.NewMemory().Open("partition"))
			m := Open(Config{LedgerMemory: 1 << 20})(&topology.Group{Last: ident.LastSlot, External: true},
				db).(*machine)
			delivery := &pb.Deliver{Shard: 2, Items: []*pb.FeedItem{item}}
			var refusal error
			(&role{machine: m}).deliver(delivery, func(_ *pb.Delivered, err error) { refusal = err })
			if !errors.Is(refusal, reason.Unavailable) {
				t.Errorf("the leader answered %v", refusal)
			}
			defer func() {
				if recover() == nil || m.record.Applied[delivery.Shard] != 0 {
					t.Error("a replica that found the item in its log went on")
				}
			}()
			m.Apply(replica.Entry{
				Version: topology.HighestVersion, Data: store.AppendEncoded([]byte{entryFeed}, delivery),
			})
		})
	}
}
