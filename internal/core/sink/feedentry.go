package sink

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// The numbers of fields in feed.proto.
const (
	deliverItems                        = 3
	itemFence, itemGrant                = 1, 2
	fenceRoot, fenceDigest              = 1, 2
	grantCarrier, grantRoot, grantShard = 1, 2, 3
)

// feedEntry reads an encoded pb.Deliver one item at a time, and refuses what store.Decode and checkFeed would.
// Every replica applies a fence for each root and service of a mass revoke, so a plain fence or grant
// is read without allocating. See journal/the-cost-of-a-mass-revoke.md.
type feedEntry struct {
	// head has all but the items.
	head  pb.Deliver
	items [][]byte

	plain pb.FeedItem
	fence pb.Fence
	grant pb.Grant
}

func readFeedEntry(data []byte) (*feedEntry, error) {
	e := new(feedEntry)
	var head []byte
	for rest := wireFields(data); len(rest) > 0; {
		if item, found := rest.bytes(deliverItems); found {
			e.items = append(e.items, item)
			continue
		}
		field, _, size := protowire.ConsumeField(rest)
		if size < 0 || field == deliverItems {
			return nil, errors.New("the feed's entry is malformed")
		}
		head, rest = append(head, rest[:size]...), rest[size:]
	}
	return e, store.Decode(head, &e.head)
}

// item decodes one. The result is valid until the next call, and its bytes may be the entry's.
func (e *feedEntry) item(i int) (*pb.FeedItem, error) {
	rest := wireFields(e.items[i])
	e.plain.Fence, e.plain.Grant = nil, nil
	body, found := rest.bytes(itemFence)
	if found {
		e.plain.Fence = &e.fence
		e.fence.Root, _ = body.bytes(fenceRoot)
		e.fence.ManifestDigest, _ = body.bytes(fenceDigest)
	} else if body, found = rest.bytes(itemGrant); found {
		e.plain.Grant = &e.grant
		e.grant.Carrier, _ = body.bytes(grantCarrier)
		e.grant.Root, _ = body.bytes(grantRoot)
		e.grant.Shard = body.uint32(grantShard)
	}
	if found && len(body)+len(rest) == 0 {
		return &e.plain, nil
	}
	item := new(pb.FeedItem)
	return item, cmp.Or(store.Decode(e.items[i], item), checkFeed([]*pb.FeedItem{item}))
}

// wireFields is the unread part of a message. Its methods take the next field only if it has that number, which is
// below 16, and a value that is not empty and is spelled as an encoder would. Otherwise they take nothing.
type wireFields []byte

func (f *wireFields) bytes(field protowire.Number) (value wireFields, found bool) {
	if !f.startsWith(field, protowire.BytesType) {
		return nil, false
	}
	value, size := protowire.ConsumeBytes((*f)[1:])
	if len(value) == 0 || size != protowire.SizeBytes(len(value)) {
		return nil, false
	}
	*f = (*f)[1+size:]
	return value, true
}

func (f *wireFields) uint32(field protowire.Number) uint32 {
	if !f.startsWith(field, protowire.VarintType) {
		return 0
	}
	value, size := protowire.ConsumeVarint((*f)[1:])
	if value == 0 || value>>32 != 0 || size != protowire.SizeVarint(value) {
		return 0
	}
	*f = (*f)[1+size:]
	return uint32(value)
}

func (f *wireFields) startsWith(field protowire.Number, kind protowire.Type) bool {
	return len(*f) > 0 && uint64((*f)[0]) == protowire.EncodeTag(field, kind)
}
