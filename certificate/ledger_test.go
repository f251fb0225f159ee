package certificate

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

func wantReport(t *testing.T, text []byte, want LedgerReport, certificates ...*Certificate) {
	t.Helper()
	if got, err := CheckLedger(bytes.NewReader(text), certificates...); err != nil || got != want {
		t.Fatalf("got %+v and %v, want %+v", got, err, want)
	}
}

func TestLedgerInAnyOrderAndForSeveralRoots(t *testing.T) {
	h, other, oldEpoch := forced(), fleet(otherRoot, 3, 100), fleet(ident.NewRoot("run-42", 1), 2, 5)
	rows := slices.Concat(h.rows, other.rows, oldEpoch.rows)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	text := bytes.ReplaceAll(export(rows), []byte("\n"), []byte(" \r\n\r\n"))
	wantReport(t, text, LedgerReport{Matched: 8, OtherRoots: 105}, h.verified(t))
	wantReport(t, text, LedgerReport{Matched: 108, OtherRoots: 5}, h.verified(t), other.verified(t))
}

func TestWrongLedgers(t *testing.T) {
	const changed, added = "do not give the signed digest", "added or repeated"
	set := func(edit func(*Row)) func([]Row) []Row {
		return func(rows []Row) []Row { edit(&rows[0]); return rows }
	}
	for name, tc := range map[string]struct {
		edit func([]Row) []Row
		want string
	}{
		"empty":               {func([]Row) []Row { return nil }, "has 0 of its"},
		"a missing row":       {func(rows []Row) []Row { return rows[1:] }, "has 2 of its 3 rows"},
		"a repeated row":      {func(rows []Row) []Row { return append(rows, rows[0]) }, added},
		"one row for another": {func(rows []Row) []Row { rows[2] = rows[0]; return rows }, added},
		"a rejected one's row": {
			set(func(r *Row) { r.Carrier, r.Service, r.ID = "run-42/2/3", "mail", "mail-1-1" }), added,
		},
		"another key":           {set(func(r *Row) { r.Key += "x" }), changed},
		"another payload":       {set(func(r *Row) { r.PayloadDigest[0]++ }), changed},
		"another outcome":       {set(func(r *Row) { r.Outcome = "unknown" }), added},
		"another sequence":      {set(func(r *Row) { r.ID += "0" }), changed},
		"another partition":     {set(func(r *Row) { r.ID = "x" + r.ID }), added},
		"another service":       {set(func(r *Row) { r.Service = "mail" }), "does not allow"},
		"a stranger":            {set(func(r *Row) { r.Carrier = "run-42/2/99" }), "does not allow"},
		"moved to another root": {set(func(r *Row) { r.Epoch++ }), "has 2 of its 3 rows"},
		"no acceptance":         {set(func(r *Row) { r.Outcome = "declined" }), "line 1: row"},
		"no digest":             {set(func(r *Row) { r.PayloadDigest = nil }), "is no acceptance"},
		"no id":                 {set(func(r *Row) { r.ID = "" }), "not an acceptance id"},
		"a long line": {
			set(func(r *Row) { r.Key = strings.Repeat("k", MaxRowSize) }), "line 1 is longer than",
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := quiescent()
			c := h.verified(t)
			_, err := CheckLedger(bytes.NewReader(export(tc.edit(h.rows))), c)
			wantError(t, err, tc.want)
		})
	}
	c := quiescent().verified(t)
	_, err := CheckLedger(strings.NewReader("\nid,root,epoch\n"), c)
	wantError(t, err, "line 2 is not a receipt in JSON")
	_, err = CheckLedger(strings.NewReader(""), c, c)
	wantError(t, err, "two certificates")
	_, err = CheckLedger(strings.NewReader(""), &Certificate{})
	wantError(t, err, "that Verify returned")
}

func TestLedgerExposesALeafThatMiscountsOutcomes(t *testing.T) {
	h := forced()
	h.editLeaf = func(l *leafv1.Leaf) {
		for _, c := range l.Counts {
			for i, unknown := range c.Unknown {
				c.Committed[i], c.Unknown[i] = c.Committed[i]+unknown, 0
			}
		}
	}
	_, err := CheckLedger(bytes.NewReader(export(h.rows)), h.verified(t))
	wantError(t, err, "its outcome was changed")

	for want, edit := range map[string]func(*leafv1.Leaf){
		"that its leaf does not list": func(l *leafv1.Leaf) { l.Grounds = nil },
		"for more rows than have it": func(l *leafv1.Leaf) {
			l.Grounds = append(l.Grounds, &leafv1.Ground{Outcome: "read", Count: 1, Declaration: "other"})
		},
	} {
		h = mixed()
		h.editLeaf = edit
		_, err = CheckLedger(bytes.NewReader(export(h.rows)), h.verified(t))
		wantError(t, err, want)
	}
}

// changeField gives a field of a row another value of the same form.
func changeField(field reflect.Value) {
	switch value := field.Addr().Interface().(type) {
	case *string:
		*value += "1"
	case *[]byte:
		if len(*value) == 0 {
			*value = []byte{0}
		}
		(*value)[len(*value)-1]++
	case *uint32:
		*value++
	case *int64:
		*value++
	}
}

func TestEveryFieldIsCheckedOrIsSaidNotToBe(t *testing.T) {
	c := mixed().verified(t)
	want := LedgerReport{Matched: uint64(len(mixed().rows)), PartlyChecked: uint64(mixed().chained)}
	wantReport(t, export(mixed().rows), want, c)
	for at := range mixed().rows {
		for field := range reflect.TypeFor[Row]().Fields() {
			h := mixed()
			changeField(reflect.ValueOf(&h.rows[at]).Elem().FieldByIndex(field.Index))
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			saidUnchecked := at < h.chained && slices.Contains(strings.Fields(strings.ReplaceAll(UncheckedFields, ",",
				"")), name)
			if _, err := CheckLedger(bytes.NewReader(export(h.rows)), c); err == nil && !saidUnchecked {
				t.Errorf("a change to %s of row %d went unnoticed", name, at)
			}
		}
	}
}

func TestAnExportOfTheFirstFormatIsPartlyChecked(t *testing.T) {
	read := func(name string) []byte { return must.Get(os.ReadFile("testdata/format-1/" + name)) }
	c := must.Get(Verify(read("forced.dsse.json"), trust))
	wantReport(t, read("forced.jsonl"), LedgerReport{Matched: 8, PartlyChecked: 8}, c)
	changed := bytes.Replace(read("forced.jsonl"), []byte("key-1"), []byte("key-9"), 1)
	_, err := CheckLedger(bytes.NewReader(changed), c)
	wantError(t, err, "do not give the signed digest")
}

func TestRowsInOrderAreCheckedAsTheyCome(t *testing.T) {
	h := mixed()
	for dropped := range len(h.rows) + 1 {
		check := must.Get(NewLedgerCheck(h.verified(t)))
		var failures []error
		for i := range h.rows {
			if i != dropped {
				failures = append(failures, check.Add(&h.rows[i]))
			}
		}
		_, err := check.Finish()
		if err = errors.Join(append(failures, err)...); (err == nil) != (dropped == len(h.rows)) {
			t.Errorf("without row %d: %v", dropped, err)
		}
	}
}

func TestLedgerExportedAfterAProvisionalCertificate(t *testing.T) {
	h := pending()
	c := h.verified(t)
	wantReport(t, export(h.rows), LedgerReport{Matched: 5, Unsettled: 1}, c)
	h.act(h.Manifest[idle].Carrier, "mail", ident.Committed)
	wantReport(t, export(h.rows), LedgerReport{Matched: 5, Unsettled: 2}, c)

	// It had one open permit, so a second effect is one behind the fence.
	h.act(h.Manifest[idle].Carrier, "mail", ident.Committed)
	_, err := CheckLedger(bytes.NewReader(export(h.rows)), c)
	wantError(t, err, "added or repeated")
}

func TestRowReadsEveryFieldOfAReceipt(t *testing.T) {
	h := fleet(runRoot, 1, 0)
	row := h.attempt(h.Manifest[0].Carrier, "mail", ident.Committed)
	row.Result, row.Declaration, row.SettledBy, row.Note = make([]byte, 66<<10), "declared", "ann", "noted"
	receipt := &apiv1.Receipt{
		Id: row.ID, Root: row.Root, Epoch: row.Epoch, Outcome: row.Outcome, Carrier: row.Carrier, Service: row.Service,
		Key: row.Key, PayloadDigest: row.PayloadDigest, TimeMs: row.TimeMs, Result: row.Result,
		AttemptId: row.AttemptID, Operation: row.Operation, ExternalRef: row.ExternalRef,
		Declaration: row.Declaration, SettledBy: row.SettledBy, Note: row.Note,
	}
	const neverExported = 1 // amends
	set := 0
	receipt.ProtoReflect().Range(func(protoreflect.FieldDescriptor, protoreflect.Value) bool { set++; return true })
	if all := receipt.ProtoReflect().Descriptor().Fields().Len() - neverExported; set != all {
		t.Fatalf("a receipt has %d fields, and this test sets %d; add the new ones here and to Row", all, set)
	}
	wantReport(t, must.Get(protojson.Marshal(receipt)), LedgerReport{Matched: 1}, h.verified(t))
}

func TestAPersonIsNamedEvenWhereTheLeafHasNoRoomForTheNote(t *testing.T) {
	for person, want := range map[string]string{"": "", "another": "that its leaf does not list"} {
		h := mixed()
		h.editLeaf = func(l *leafv1.Leaf) {
			for _, g := range l.Grounds {
				if g.SettledBy != "" {
					g.Carrier, g.Note, g.SettledBy = "", "", g.SettledBy+person
				}
			}
		}
		c := h.verified(t)
		if c.onPersonsWord() == 0 {
			t.Fatal("no outcome stands on a person's word")
		}
		_, err := CheckLedger(bytes.NewReader(export(h.rows)), c)
		if want == "" {
			must.Do(t, err)
		} else {
			wantError(t, err, want)
		}
	}
}
