package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func TestValuesAgreeWithAMap(t *testing.T) {
	for seed := range uint64(20) {
		random, db := rand.New(rand.NewPCG(seed, 1)), must.Get(NewMemory().Open("s"))
		capacity, keys := []int{0, 40 << 10, 1 << 30}[seed%3], 1+random.IntN(3000)
		v, model, saved := OpenValues(db, 's', capacity), map[string][]byte{}, map[string][]byte{}
		// steps has what is left of the checkpoint under way.
		var steps []func()
		for range 20_000 {
			key := fmt.Sprint(random.IntN(keys))[1:]
			key += fmt.Sprint(random.IntN(keys))[1:]
			switch n := random.IntN(1000); {
			case n < 500:
				if got, want := v.Get(key), model[key]; !bytes.Equal(got, want) || (got == nil) != (want == nil) {
					t.Fatalf("seed %d: %q is %q, want %q", seed, key, got, want)
				}
			case n < 980:
				model[key] = [][]byte{nil, {}, fmt.Append(nil, n), make([]byte, n)}[random.IntN(4)]
				write := AppendWrite(nil, key, model[key])
				if v.Apply(write[:len(write)-1]) || !v.Apply(write) {
					t.Fatalf("seed %d: a write was taken in part, or refused whole", seed)
				}
				clear(write)
			case n == 980:
				v, model, steps = OpenValues(db, 's', capacity), maps.Clone(saved), nil
			case len(steps) > 0:
				steps[0]()
				steps = steps[1:]
			default:
				c, frozen := v.Checkpoint(), maps.Clone(model)
				steps = []func(){func() {
					if err := db.Commit(c.Write); err != nil {
						t.Fatal(err)
					}
					saved = frozen
				}, c.Done}
			}
		}
	}
}

func TestAValueThatWasReadOrFrozenNeverChanges(t *testing.T) {
	db := must.Get(NewMemory().Open("s"))
	v := OpenValues(db, 's', 0)
	set := func(value string) { v.Apply(AppendWrite(nil, "k", []byte(value))) }
	set("1")
	read := v.Get("k")
	set("2")
	c := v.Checkpoint()
	set("3")
	readDuring := v.Get("k")
	must.Do(t, db.Commit(c.Write))
	c.Done()
	set("4")
	write := AppendWrite(nil, "k", []byte("5"))
	if allocations := testing.AllocsPerRun(10, func() { v.Apply(write) }); allocations != 0 {
		t.Errorf("overwriting a value that nobody has read took %v allocations", allocations)
	}
	stored, _ := db.Get([]byte("sk"))
	if got := fmt.Sprintf("%s%s%s%s", read, stored, readDuring, v.Get("k")); got != "1235" {
		t.Errorf("the values are %s, want 1235", got)
	}
}
