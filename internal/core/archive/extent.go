package archive

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// bucketBytes is the mean size of a bucket, which is what the replay of one key reads of an extent.
const bucketBytes = 16 << 10

var errMalformedRow = errors.New("a row is malformed")

// bucketOf is part of the format. All the rows of one key share a bucket: its failures and its amendment
// are filed under the key, a control character and more.
func bucketOf(carrier ident.Carrier, key []byte, buckets int) int {
	if end := slices.IndexFunc(key, func(b byte) bool { return b <= 1 }); end >= 0 {
		key = key[:end]
	}
	return int(crc32.Update(crc32.ChecksumIEEE(carrier.Key()), crc32.IEEETable, key) % uint32(buckets))
}

// AddExtent adds consecutive rows of a root, as ledger.AppendArchived wrote them. It returns their index's place.
func (p *Pack) AddExtent(root ident.Root, rows []byte) *pb.Location {
	if len(rows) < 2*bucketBytes {
		return p.Add(store.Encode(&pb.ExtentIndex{Rows: rows}))
	}
	buckets := make([][]byte, len(rows)/bucketBytes)
	var row ledger.Row
	for in := (codec.Reader{Rest: rows}); len(in.Rest) > 0; {
		from := in.Rest
		ledger.ReadArchived(&in, root, &row)
		bucket := &buckets[bucketOf(row.Carrier, row.Key, len(buckets))]
		*bucket = append(*bucket, from[:len(from)-len(in.Rest)]...)
	}
	index := &pb.ExtentIndex{}
	for _, bucket := range buckets {
		index.BucketBytes = append(index.BucketBytes, uint32(len(bucket)))
		index.BucketDigests = append(index.BucketDigests, digestOf(bucket))
		p.data = append(p.data, bucket...)
	}
	return p.Add(store.Encode(index))
}

// ItemsOf returns an item in each of the packs that have the rows, or their index.
func ItemsOf(rows *pb.ArchivedRows) (items []*pb.Location) {
	for _, extent := range rows.GetExtents() {
		items = append(items, extent.Index)
	}
	return append(items, rows.GetIndexPages()...)
}

// extentIndex is a decoded pb.ExtentIndex. It has either the rows or their buckets.
type extentIndex struct {
	rows    []byte
	buckets []*pb.Location
}

func decodeIndex(at *pb.Location, item []byte) (extentIndex, error) {
	var stored pb.ExtentIndex
	if proto.Unmarshal(item, &stored) != nil || len(stored.BucketBytes) != len(stored.BucketDigests) {
		return extentIndex{}, errors.New("the index of an extent is malformed")
	}
	index, end := extentIndex{stored.Rows, make([]*pb.Location, len(stored.BucketBytes))}, at.Offset
	for i, size := range slices.Backward(stored.BucketBytes) {
		end -= size
		index.buckets[i] = &pb.Location{
			AfterLoss:  at.AfterLoss,
			Generation: at.Generation, Pack: at.Pack, Offset: end, Length: size, Digest: stored.BucketDigests[i],
		}
	}
	return index, nil
}

// appendRows decodes the rows that keep accepts. They point into the data.
func appendRows(rows []ledger.Row, root ident.Root, data []byte, keep func(*ledger.Row) bool) ([]ledger.Row, error) {
	var row ledger.Row
	for in := (codec.Reader{Rest: data}); len(in.Rest) > 0; {
		if !ledger.ReadArchived(&in, root, &row) {
			return nil, errMalformedRow
		}
		if keep(&row) {
			rows = append(rows, row)
		}
	}
	return rows, nil
}

// ReadExtent returns an extent's rows with a sequence above after, in order and without upstreams' answers.
func (f Folder) ReadExtent(root ident.Root, extent *pb.Extent, after uint64) ([]ledger.Row, error) {
	item, err := f.Read(extent.Index)
	if err != nil {
		return nil, err
	}
	index, err := decodeIndex(extent.Index, item)
	if err != nil {
		return nil, err
	}
	if len(index.buckets) > 0 {
		if index.rows, err = f.readBuckets(extent.Index, index.buckets); err != nil {
			return nil, err
		}
	}
	rows, err := appendRows(nil, root, index.rows, func(row *ledger.Row) bool {
		row.Result = row.ExportedResult()
		return row.Sequence > after
	})
	slices.SortFunc(rows, func(a, b ledger.Row) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return rows, err
}

// readBuckets reads them all at once.
func (f Folder) readBuckets(index *pb.Location, buckets []*pb.Location) ([]byte, error) {
	f.Generation = index.Generation
	name, start := f.packName(index.Pack), buckets[0].Offset
	data, err := f.Store.Get(name, int64(start), int64(index.Offset-start))
	if err != nil {
		return nil, err
	}
	in := codec.Reader{Rest: data}
	for _, bucket := range buckets {
		if !slices.Equal(digestOf(in.Fixed(uint64(bucket.Length))), bucket.Digest) {
			return nil, damaged(name, fmt.Sprintf("the rows at %d have another digest", bucket.Offset))
		}
	}
	return data, nil
}
