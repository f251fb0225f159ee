// Package receipts decodes a page of the ledger in a few allocations, where the general decoder makes
// eight for each row.
package receipts

import (
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// A tag is a field's number, shifted past one of these.
const (
	varint    = 0
	delimited = 2

	tagAcceptance = 1<<3 | delimited
	tagPageToken  = 2<<3 | delimited
)

// DecodePage gives what proto.Unmarshal would. The receipts point into encoded, which must
// not change afterwards, and whoever keeps one keeps the whole page in memory.
func DecodePage(encoded []byte) (*apiv1.ListAcceptancesResponse, error) {
	if page := decodeUsual(encoded); page != nil {
		return page, nil
	}
	page := &apiv1.ListAcceptancesResponse{}
	return page, proto.Unmarshal(encoded, page)
}

// decodeUsual returns nil for a page that is malformed, or has a field that it does not know.
func decodeUsual(encoded []byte) *apiv1.ListAcceptancesResponse {
	page, count := &apiv1.ListAcceptancesResponse{}, 0
	in := reader{codec.Reader{Rest: encoded}}
	for ; len(in.Rest) > 0 && in.Rest[0] == tagAcceptance; count++ {
		in.Byte()
		in.Bytes()
	}
	if len(in.Rest) > 0 && in.Rest[0] == tagPageToken {
		in.Byte()
		page.NextPageToken = in.text()
	}
	if in.Failed || len(in.Rest) > 0 {
		return nil
	}
	slab := make([]apiv1.Receipt, count)
	in.Rest, page.Acceptances = encoded, make([]*apiv1.Receipt, count)
	for i := range slab {
		in.Byte()
		page.Acceptances[i] = &slab[i]
		if !decodeReceipt(in.Bytes(), &slab[i]) {
			return nil
		}
	}
	return page
}

func decodeReceipt(encoded []byte, r *apiv1.Receipt) bool {
	in := reader{codec.Reader{Rest: encoded}}
	for len(in.Rest) > 0 {
		switch in.Uvarint() {
		case 1<<3 | delimited:
			r.Id = in.text()
		case 2<<3 | delimited:
			r.Root = in.text()
		case 3<<3 | varint:
			r.Epoch = uint32(in.Uvarint())
		case 4<<3 | delimited:
			r.Outcome = in.text()
		case 5<<3 | delimited:
			r.Carrier = in.text()
		case 6<<3 | delimited:
			r.Service = in.text()
		case 7<<3 | delimited:
			r.Key = in.text()
		case 8<<3 | delimited:
			r.PayloadDigest = in.data()
		case 9<<3 | varint:
			r.TimeMs = int64(in.Uvarint())
		case 10<<3 | delimited:
			r.Result = in.data()
		case 11<<3 | delimited:
			r.AttemptId = in.text()
		case 12<<3 | delimited:
			r.Operation = in.text()
		case 13<<3 | delimited:
			r.ExternalRef = in.text()
		case 14<<3 | delimited:
			r.Declaration = in.text()
		case 15<<3 | delimited:
			r.SettledBy = in.text()
		case 16<<3 | delimited:
			r.Note = in.text()
		case 17<<3 | delimited:
			r.Amends = in.text()
		default:
			return false
		}
	}
	return !in.Failed
}

type reader struct{ codec.Reader }

func (r *reader) text() string {
	b := r.Bytes()
	r.Failed = r.Failed || !utf8.Valid(b)
	return codec.View(b)
}

func (r *reader) data() []byte {
	if b := r.Bytes(); len(b) > 0 {
		return b
	}
	return nil
}
