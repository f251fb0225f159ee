package store

import (
	"strings"
	"testing"
)

func TestAFetchFillsTheCacheAndHidesNoWrite(t *testing.T) {
	db, err := NewMemory().Open("state")
	if err != nil {
		t.Fatal(err)
	}
	set := func(value string) {
		err := db.Commit(func(w Writer) {
			w.Set([]byte("ta"), []byte(value))
			w.Set([]byte("tb"), []byte(value))
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	set("stored")
	table := NewBytesTable(db, 't', 0)
	fetch := table.Fetch(nil, "a", "b", "absent")[0]
	fetch.Read()
	table.Put("b", []byte("written meanwhile"))
	table.Trim()
	table.Trim()
	fetch.Keep()
	set("read again")
	if a, b := string(table.Get("a")), string(table.Get("b")); a != "stored" || b != "written meanwhile" {
		t.Errorf("got %q and %q", a, b)
	}
	if again := table.Fetch(nil, "a", "b", "absent"); len(again) > 0 {
		t.Error("keys that are in memory are fetched")
	}
}

func TestKeysMergesStoredAndUnwrittenOnes(t *testing.T) {
	db, err := NewMemory().Open("state")
	if err != nil {
		t.Fatal(err)
	}
	table := NewBytesTable(db, 't', 0)
	put := func(keys ...string) {
		for _, key := range keys {
			table.Put(key, []byte{1})
		}
	}
	put("a1", "b1", "b2", "b4", "b6", "c1")
	if err := db.Commit(table.Checkpoint().Write); err != nil {
		t.Fatal(err)
	}
	put("a2", "b3", "b4", "b7", "c0")
	for limit, want := range map[int]string{3: "2 3 4", 9: "2 3 4 6 7"} {
		if got := strings.Join(table.Keys("b", "1", limit)(), " "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
