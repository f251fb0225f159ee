package store_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/test/must"
)

// A table must act like a map whatever is cached, frozen or stored.
func TestTableActsLikeAMap(t *testing.T) {
	t.Run("small cache", func(t *testing.T) { compareWithMap(t, 20, 2, 1) })
	t.Run("many changes between checkpoints", func(t *testing.T) { compareWithMap(t, 200, 150, 60) })
}

func TestPassingValuesLeaveTheCacheAndStayInTheTable(t *testing.T) {
	db := must.Get(store.NewMemory().Open("state"))
	table := store.NewBytesTable(db, 't', 1<<30).Passing(func(value []byte) bool { return string(value) == "ended" })
	// A cached value is the very slice that was put.
	live, ended := []byte("live"), []byte("ended")
	table.Put("live", live)
	for i := range 20_000 {
		table.Put(fmt.Sprint(i), ended)
		table.Trim()
	}
	if got := table.Get("0"); string(got) != "ended" || &got[0] == &ended[0] || &table.Get("live")[0] != &live[0] {
		t.Errorf("got %q, or the wrong one is cached", got)
	}
}

func compareWithMap(t *testing.T, keys, capacity, stageEvery int) {
	db, err := store.NewMemory().Open("state")
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	table, neighbour := store.NewBytesTable(db, 't', capacity), store.NewBytesTable(db, 'u', 2)
	table.Passing(func([]byte) bool { return true })
	want := map[string]string{}
	neighbour.Put("5", []byte("not ours"))
	// A checkpoint advances one stage at a time, between other operations.
	checkpoint, stage := store.Checkpoint(nil), 0
	for step := range 60_000 {
		key := fmt.Sprint(random.IntN(keys))
		switch random.IntN(6) {
		case 0:
			want[key] = fmt.Sprint(step)
			table.Put(key, []byte(want[key]))
		case 1:
			delete(want, key)
			table.Delete(key)
		case 2:
			if step%stageEvery != 0 {
				break
			}
			stage = (stage + 1) % 3
			switch stage {
			case 1:
				checkpoint = store.Checkpoints{table.Checkpoint(), neighbour.Checkpoint()}
			case 2:
				if err := db.Commit(checkpoint.Write); err != nil {
					t.Fatal(err)
				}
			default:
				checkpoint.Done()
			}
		case 3:
			var got, expected []string
			limit := 1 + random.IntN(20)
			table.Scan(key, func(k string, v []byte) bool {
				got = append(got, k+"="+string(v))
				return len(got) < limit
			})
			for _, k := range slices.Sorted(maps.Keys(want)) {
				if k > key && len(expected) < limit {
					expected = append(expected, k+"="+want[k])
				}
			}
			if !slices.Equal(got, expected) {
				t.Fatalf("step %d: scanned %v, want %v", step, got, expected)
			}
		default:
			if _, present := want[key]; random.IntN(2) == 0 && table.Has(key) != present {
				t.Fatalf("step %d: Has(%q) is not %v", step, key, present)
			}
			if got := string(table.Get(key)); got != want[key] {
				t.Fatalf("step %d: got %q, want %q", step, got, want[key])
			}
		}
		table.Trim()
	}
}

// A checkpoint holds each message as it stood, however it is changed in place while that is written.
func TestACheckpointIgnoresLaterChangesInPlace(t *testing.T) {
	db, err := store.NewMemory().Open("state")
	if err != nil {
		t.Fatal(err)
	}
	const keys, rounds = 50, 20
	open := func() *store.Table[*wrapperspb.Int64Value] { return store.NewTable[wrapperspb.Int64Value](db, 't', 8) }
	table := open()
	raise := func() {
		for i := range keys {
			key := fmt.Sprint(i)
			value := cmp.Or(table.Get(key), &wrapperspb.Int64Value{})
			value.Value++
			table.Put(key, value)
			table.Trim()
		}
	}
	raise()
	for round := range int64(rounds) {
		checkpoint, written := table.Checkpoint(), make(chan error)
		raise()
		go func() { written <- db.Commit(checkpoint.Write) }()
		raise()
		if err := <-written; err != nil {
			t.Fatal(err)
		}
		checkpoint.Done()
		for i, stored := 0, open(); i < keys; i++ {
			if was, is := stored.Get(fmt.Sprint(i)).GetValue(), table.Get(fmt.Sprint(i)).GetValue(); was != 2*round+1 ||
				is != was+2 {
				t.Fatalf("round %d: key %d is stored as %d, and is now %d", round, i, was, is)
			}
		}
	}
}

// Neither a message nor bytes that their owner keeps can reach a checkpoint that has begun.
func TestACheckpointIgnoresChangesToAKeptValue(t *testing.T) {
	db := opened(t, store.NewMemory(), "state")
	messages, raw := store.NewTable[wrapperspb.Int64Value](db, 'm', 8), store.NewBytesTable(db, 'r', 8)
	message, data := wrapperspb.Int64(1), []byte{1}
	messages.Put("kept", message)
	messages.Put("empty", &wrapperspb.Int64Value{})
	raw.Put("kept", data)
	checkpoint := store.Checkpoints{messages.Checkpoint(), raw.Checkpoint()}
	message.Value, data[0] = 2, 2
	if err := db.Commit(checkpoint.Write); err != nil {
		t.Fatal(err)
	}
	messages, raw = store.NewTable[wrapperspb.Int64Value](db, 'm', 8), store.NewBytesTable(db, 'r', 8)
	if m, b := messages.Get("kept"), raw.Get("kept"); m.Value != 1 || b[0] != 1 || !messages.Has("empty") {
		t.Errorf("the checkpoint has %v and %v, and the empty message: %v", m, b, messages.Has("empty"))
	}
}

func TestValuesPreloadTheKeysThatFit(t *testing.T) {
	volume, large := store.NewMemory(), strings.Repeat("2", 4<<10)
	create(t, volume, "state", map[string]string{"s": "before", "ta": "1", "tb": large, "tc": "3", "u": "after"})
	values := store.OpenValues(opened(t, volume, "state"), 't', len(large))
	volume.Corrupt("state")
	if a, b := values.Get("a"), values.Get("b"); string(a) != "1" || string(b) != large {
		t.Errorf("the values are %q and %q", a, b)
	}
	if !isReadError(readError(func() { values.Get("c") })) {
		t.Error("a key past the capacity was cached")
	}
}
