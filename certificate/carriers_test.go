package certificate

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/test/must"
)

// Every field of a Carrier is filled by reflection, so one that writeStatement does not know fails this.
func FuzzCarriersAreSpelledAsJSONWould(f *testing.F) {
	for _, text := range []string{"plain", `"carriers":[]`, "<é>\u2028\\\n\x7f", "\xff", ""} {
		f.Add(text, uint32(len(text)))
	}
	f.Fuzz(func(t *testing.T, text string, number uint32) {
		var full Carrier
		for _, field := range reflect.ValueOf(&full).Elem().Fields() {
			switch {
			case field.CanInt():
				field.SetInt(int64(number))
			case field.CanUint():
				field.SetUint(uint64(number))
			case field.Kind() == reflect.Bool:
				field.SetBool(number > 0)
			default:
				field.SetString(text)
			}
		}
		s := must.Get(derive(quiescent().input()))
		s.Predicate.Carriers = append(s.Predicate.Carriers, full, Carrier{})
		s.Predicate.Reason, s.Predicate.Labels = text, map[string]string{"carriers": text, text + `"carriers`: "[]"}
		want, wantErr := json.Marshal(s, json.Deterministic(true))
		var got bytes.Buffer
		err := writeStatement(&got, s)
		if (err == nil) != (wantErr == nil) || err == nil && got.String() != string(want) {
			t.Errorf("got %s, %v; want %s, %v", &got, err, want, wantErr)
		}
	})
}
