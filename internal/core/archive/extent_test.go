package archive

import (
	"errors"
	"fmt"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/test/must"
)

// oneObject is a store with room for one.
type oneObject struct {
	Store
	data []byte
}

func (o *oneObject) Put(_ string, data []byte) error {
	o.data = data
	return nil
}

func (o *oneObject) Get(_ string, offset, length int64) ([]byte, error) {
	end := min(offset+length, int64(len(o.data)))
	return o.data[min(offset, end):end], nil
}

func TestAnExtentGivesItsRowsInOrderOrNone(t *testing.T) {
	root := ident.NewRoot("run", 1)
	for _, count := range []uint64{3, 5000} {
		var rows []byte
		for n := uint64(1); n <= count; n++ {
			rows = ledger.AppendArchived(rows, root, &ledger.Row{
				Sequence: n, Carrier: ident.Carrier{Birth: root, Ordinal: uint32(n%7 + 1)},
				Key: fmt.Append(nil, n), Outcome: ident.Committed,
			})
		}
		object, pack := &oneObject{}, &Pack{}
		folder, extent := Folder{Store: object, Generation: 1}, &pb.Extent{Index: pack.AddExtent(root, rows)}
		must.Do(t, folder.upload(pack))

		got := must.Get(folder.ReadExtent(root, extent, 1))
		for i, row := range got {
			if row.Sequence != uint64(i+2) || string(row.Key) != fmt.Sprint(i+2) {
				t.Fatalf("row %d is %+v", i, row)
			}
		}
		if uint64(len(got)) != count-1 {
			t.Errorf("got %d of %d rows", len(got), count-1)
		}
		for at := 0; at < len(object.data); at += len(object.data)/100 + 1 {
			object.data[at] ^= 1
			if _, err := folder.ReadExtent(root, extent, 0); !errors.Is(err, ErrDamaged) {
				t.Fatalf("with byte %d changed, got %v", at, err)
			}
			object.data[at] ^= 1
		}
		object.data = object.data[:len(object.data)-1]
		if _, err := folder.ReadExtent(root, extent, 0); !errors.Is(err, ErrDamaged) {
			t.Errorf("with the last byte gone, got %v", err)
		}
	}
}
