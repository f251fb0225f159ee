package store

import "testing"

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
