package mcpwire

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

// Digests of calls are made from what these two return, and ledgers hold those of earlier releases.
func FuzzObjectsAreReadAndWrittenAsByTheStandardLibrary(f *testing.F) {
	for _, text := range []string{
		"", "null", "[]", "{}", `{} {}`, `{"a":1,}`, `{"a":1,"a":null,"A":2}`, `{ "n" : [ 1e400 , 0.10 ] }`,
		`{"\ud800<":"\ud800\u003c<"}`, "{\"\xff\u2028\":\"\xff\u2028\"}", "{\"a\":\"\n\"}",
		strings.Repeat(`{"a":`, 10_001) + "1" + strings.Repeat("}", 10_001),
	} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var want Object
		if json.Unmarshal(text, &want) != nil {
			want = nil
		}
		if got := AsObject(text); !reflect.DeepEqual(got, want) {
			t.Fatalf("read %q, want %q", got, want)
		}
		for _, value := range []any{want, string(text)} {
			var written bytes.Buffer
			encoder := json.NewEncoder(&written)
			encoder.SetEscapeHTML(false)
			if err := encoder.Encode(value); err != nil || string(Encode(value))+"\n" != written.String() {
				t.Fatalf("wrote %q, want %q (%v)", Encode(value), &written, err)
			}
		}
	})
}
