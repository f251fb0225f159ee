package ledger

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/test/must"
)

func TestSealedCarriersLeaveTheTalliesAndChangeNoSum(t *testing.T) {
	const carriers, perSeal = 40_000, 1000
	root := ident.NewRoot("run", 1)
	upTo := func(last uint32) func(ident.Carrier) bool {
		return func(c ident.Carrier) bool { return c.Ordinal > 1 && c.Ordinal <= last }
	}
	fill := func(perCheckpoint uint32, seals bool) Summary {
		db := must.Get(store.NewMemory().Open("state"))
		l := Open(db, 64<<20, []byte("secret"))
		for ordinal := uint32(1); ordinal <= carriers; ordinal++ {
			carrier := ident.Carrier{Birth: root, Ordinal: ordinal}
			l.Root(root).Append(&Row{Carrier: carrier, Key: fmt.Append(nil, ordinal), Outcome: ident.Committed})
			if seals && ordinal%perSeal == 0 {
				l.Seal(root, upTo(ordinal))
			}
			if ordinal%perCheckpoint == 0 {
				checkpoint := l.Checkpoint()
				if err := db.Commit(checkpoint.Write); err != nil {
					t.Fatal(err)
				}
				checkpoint.Done()
			}
		}
		return l.Root(root).Rows().Summary()
	}
	for _, perCheckpoint := range []uint32{700, 9990} {
		got, all := fill(perCheckpoint, true), upTo(carriers)
		if len(got.Tallies) > 3*perSeal {
			t.Errorf("%d tallies are left", len(got.Tallies))
		}
		if want := fill(perCheckpoint, false).Sealed(root, all); !reflect.DeepEqual(got.Sealed(root, all), want) {
			t.Errorf("got %+v, want %+v", got.Sealed(root, all), want)
		}
	}
}
