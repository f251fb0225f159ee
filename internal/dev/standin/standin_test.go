package standin_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/service"
)

type state map[string][]byte

func (s state) Get(key string) []byte        { return s[key] }
func (s state) Set(key string, value []byte) { s[key] = value }

// apply discards the writes of a declined effect, as a partition does.
func (s state) apply(handler, root, payload string) string {
	draft := maps.Clone(s)
	effect := service.Effect{
		Carrier: ident.Carrier{Birth: ident.NewRoot(root, 1), Ordinal: 1}, Payload: []byte(payload),
	}
	result, err := standin.Atomic(handler).Apply(draft, effect)
	if err != nil {
		return err.Error()
	}
	maps.Copy(s, draft)
	return string(result)
}

func TestPaymentsKeepsEachRootsAccounts(t *testing.T) {
	s := state{}
	for _, step := range []struct{ root, payload, want string }{
		{"a", `{"to":"x","cents":100}`, "100"},
		{"a", "\uFEFF{\r\n \"memo\": \"a \\\"b\\\"\", \"cents\": 30, \"from\": \"x\", \"to\": \"y\"}\r\n", "70"},
		{"a", `{"from":"x","cents":71}`, "overdraft"},
		{"b", `{"from":"x","cents":1}`, "overdraft"},
		{"a", `{"from":"x","to":"x","cents":70}`, "70"},
		{"a", `{"to":"y","cents":9223372036854775777}`, "9223372036854775807"},
		{"a", `{"from":"x","to":"y","cents":1}`, "the balance would overflow"},
		{"a", `{"from":"\u0078","cents":70}`, "0"},
	} {
		got, _, _ := strings.Cut(s.apply("payments", step.root, step.payload), ":")
		if !strings.HasPrefix(got+";", step.want+";") {
			t.Errorf("%s of %s got %q, want %q", step.payload, step.root, got, step.want)
		}
	}
}

var malformedPayments = []string{
	``, `null`, `[]`, `{}`, `{"cents":1}`, `{"to":"a"}`, `{"to":"a","cents":0}`, `{"to":"a","cents":-5}`,
	`{"to":"a","cents":1.5}`, `{"to":"a","cents":1e2}`, `{"to":"a","cents":"1"}`, `{"to":"a","cents":01}`,
	`{"to":"a","cents":9223372036854775808}`,
	`{"to":"a","cents":18446744073709551617}`, `{"to":"a","cents":1,"cents":2}`,
	`{"to":"a","cents":1,"other":1}`,
	`{"to":"a","cents":1,"memo":[[]]}`, `{"to":"a","cents":1}x`, `{"to":"a","cents":1}{}`,
	`{"to":"a","cents":1`, `{"to":"` + strings.Repeat("a", 65) + `","cents":1}`,
}

func TestPaymentsDeclinesMalformedPayloads(t *testing.T) {
	for _, payload := range malformedPayments {
		if got := (state{}).apply("payments", "a", payload); !strings.HasPrefix(got, "not a payment") {
			t.Errorf("%s got %q", payload, got)
		}
	}
}

// A panic in Apply would stop every replica.
func FuzzPayments(f *testing.F) {
	for _, payload := range append(malformedPayments, `{"to":"a","cents":1,"memo":"\u00e9"}`) {
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload string) {
		s := state{}
		s.apply("payments", "a", payload)
		if len(s) > 0 && !json.Valid([]byte(strings.TrimPrefix(payload, "\uFEFF"))) {
			t.Errorf("%q is not JSON, and moved money", payload)
		}
	})
}

func TestAppendPaymentIsAcceptedAtEverySize(t *testing.T) {
	for size := range 100 {
		payload := standin.AppendPayment(nil, size)
		got := (state{}).apply("payments", "a", string(payload))
		if got != "1" || len(payload) != max(size, standin.MinPayment) {
			t.Errorf("size %d gave %s, which got %q", size, payload, got)
		}
	}
}

func TestTicketsAreNumberedForEachRoot(t *testing.T) {
	s := state{}
	got := s.apply("tickets", "a", "") + s.apply("tickets", "a", "printer on fire") +
		s.apply("tickets", "b", strings.Repeat("\xff", 1000))
	if got != "121" || !bytes.Contains(s["a"], []byte("printer on fire")) {
		t.Errorf("the numbers are %s, and the board is %q", got, s["a"])
	}
}

func TestGenericCounts(t *testing.T) {
	s := state{}
	got := s.apply("generic", "a", "x") + s.apply("generic", "b", "")
	if got != "" || !bytes.Equal(s["count"], []byte{2}) {
		t.Errorf("got %q, and the state %v", got, s)
	}
}

func TestEveryNameHasAHandler(t *testing.T) {
	handlers := map[string]int{}
	for _, name := range append([]string{"crm"}, standin.Names...) {
		handlers[standin.Handler(name)]++
	}
	want := map[string]int{"": 1, "payments": 1, "tickets": 1, "upstream": 2, "generic": 8}
	if !maps.Equal(handlers, want) {
		t.Errorf("got %v", handlers)
	}
}

func BenchmarkApply(b *testing.B) {
	for _, handler := range []string{"payments", "tickets", "generic"} {
		b.Run(handler, func(b *testing.B) {
			s, atomic := state{}, standin.Atomic(handler)
			effect := service.Effect{
				Carrier: ident.Carrier{Birth: ident.NewRoot("root-12345", 1)}, Payload: standin.AppendPayment(nil, 256),
			}
			b.ReportAllocs()
			for b.Loop() {
				if _, err := atomic.Apply(s, effect); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
