package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTenantsOfOneStoreActAsIfEachHadItsOwn(t *testing.T) {
	random, volume := rand.New(rand.NewPCG(1, 0)), NewMemory()
	open := func(name string) DB {
		db, err := volume.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		return db
	}
	key := func() (key []byte) {
		for range 1 + random.IntN(3) {
			key = append(key, []byte{0, 1, 'a', 'b', 0xff}[random.IntN(5)])
		}
		return key
	}
	list := func(r Reader, from, to []byte, limit int) (pairs []string) {
		r.Scan(from, to, func(key, value []byte) bool {
			pairs = append(pairs, fmt.Sprintf("%q=%s", key, value))
			return len(pairs) < limit
		})
		return pairs
	}
	for step := range 2000 {
		tenant := Tenant(254 + random.IntN(3))
		shared, own := tenant.DB(open("shared")), open(fmt.Sprint("own-", tenant))
		a, b, action, limit := key(), key(), random.IntN(20), 1+random.IntN(30)
		for _, db := range []DB{shared, own} {
			err := db.Commit(func(w Writer) {
				switch action {
				case 0:
					w.DeleteRange(a, b)
				case 1, 2:
					w.Delete(a)
				default:
					w.Set(a, fmt.Append(nil, step))
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		for _, bounds := range [][2][]byte{{nil, nil}, {a, b}, {a, nil}, {nil, b}} {
			got, want := list(shared.Snapshot(), bounds[0], bounds[1], limit), list(own, bounds[0], bounds[1], limit)
			if !slices.Equal(got, want) {
				t.Fatalf("step %d: the range %q has %v, and should have %v", step, bounds, got, want)
			}
		}
		got, _ := shared.Get(b)
		if want, found := own.Get(b); string(got) != string(want) || shared.MayHave(b) != found {
			t.Fatalf("step %d: the key %q has %q, and should have %q", step, b, got, want)
		}
	}
}
