package sink

import (
	"encoding/binary"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const (
	pageBytes = 1 << 20
	// maxPackedRows bounds how long one page keeps other reads waiting.
	maxPackedRows = 8000
	countBytes    = 2
	// sampleRows are packed before the rest of a page gets its room at once.
	sampleRows = 32
)

// scanner visits a root's rows with a sequence above after, in order.
type scanner interface {
	Scan(after uint64, visit func(*ledger.Row) bool)
}

// packRows writes the number of acceptances, and then each as a Result followed by its carrier and key. Roots are
// left out where they are the one asked for. The asker builds the receipts.
func (n Names) packRows(request *pb.ListAcceptances, rows scanner) *pb.AcceptancePage {
	root, limit := ident.Root(request.Root), min(max(request.Rows, 1), maxPackedRows)
	// What a receipt adds to a row counts too, since the page that must fit is the client's.
	const labelsAndDigits = 32
	spelling := 2*len(root) + len(n.Group.Name) + len(n.Group.Service) + labelsAndDigits
	page, count := &pb.AcceptancePage{}, 0
	packed := make([]byte, countBytes, 4<<10)
	rows.Scan(request.After, func(row *ledger.Row) bool {
		if row.Exported() {
			birth := row.Carrier.Birth
			if birth == root {
				birth = ""
			}
			if count == sampleRows {
				packed = slices.Grow(packed, min(pageBytes, len(packed)*(int(limit)/sampleRows+1)*9/8))
			}
			exported := Result{Status: Recorded, Row: *row}
			exported.Row.Result = row.ExportedResult()
			packed = exported.append(packed)
			packed = binary.AppendUvarint(codec.AppendBytes(packed, birth), uint64(row.Carrier.Ordinal))
			packed = codec.AppendBytes(packed, row.AgentKey())
			count++
		}
		limit--
		if limit == 0 || len(packed)+count*spelling >= pageBytes {
			page.Next = row.Sequence
		}
		return page.Next == 0
	})
	binary.BigEndian.PutUint16(packed, uint16(count))
	page.Packed = packed
	return page
}

// Unpack returns the receipts of a page of this partition. They share memory with the page and with each other.
func (n Names) Unpack(root ident.Root, page *pb.AcceptancePage) ([]*apiv1.Receipt, error) {
	in := codec.Reader{Rest: page.Packed}
	count := int(in.Byte())<<8 | int(in.Byte())
	slab, digests, receipts := make([]apiv1.Receipt, count), make([][32]byte, count), make([]*apiv1.Receipt, count)
	var result Result
	ids := make([]byte, 0, len(slab)*len(root))
	for i := range slab {
		result.Decode(&in)
		carrier := ident.Carrier{Birth: viewRoot(in.Bytes()), Ordinal: uint32(in.Uvarint())}
		if carrier.Birth == "" {
			carrier.Birth = root
		} else if ident.RootLen(carrier.Birth) != len(carrier.Birth) {
			in.Failed = true
			break
		}
		out, start := &slab[i], len(ids)
		ids, digests[i] = carrier.AppendID(ids), result.Row.PayloadDigest
		out.Carrier, out.Service = codec.View(ids[start:]), n.Group.Service
		out.Key, out.PayloadDigest = codec.View(in.Bytes()), digests[i][:]
		n.FillReceipt(out, root, &result.Row)
		receipts[i] = out
	}
	if in.Failed || len(in.Rest) > 0 {
		return nil, reason.Unavailable.Errorf(
			"a page of the ledger of %s cannot be read; check that all nodes run the same version", n.Group.Name)
	}
	return receipts, nil
}
