package certificate

import (
	"bytes"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func TestStrippingLeavesEverySignedField(t *testing.T) {
	old := must.Get(verifyBundle(bundleOf(t, 1, func(int) *history { return mixed() })))
	var file bytes.Buffer
	must.Do(t, old.WriteStripped(&file))
	// The later rows' digest covers all their fields, so they would not match if they had lost one.
	got := must.Get(verifyBundle(file.Bytes())).Summaries[0].Ledger
	want := LedgerReport{Matched: uint64(len(mixed().rows))}
	if old.PartlyChecked() != uint64(mixed().chained) || got != want {
		t.Errorf("%d rows were partly checked, and now the report is %+v", old.PartlyChecked(), got)
	}
}
