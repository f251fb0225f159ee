package certificate

import (
	"testing"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
)

// grown has one carrier, which acted at a partition that was added to payments as group 9.
func grown() *history {
	h := newHistory(runRoot)
	h.Services, h.Layouts = []string{"mail", "payments"}, Layouts{runRoot.Name(): {"payments": 9}}
	h.act(h.spawn(ident.Carrier{}, "payer", "task", "mail", "payments"), "payments", ident.Committed)
	h.editLeaf = func(l *leafv1.Leaf) {
		if l.Service == "payments" {
			l.Layout, l.FirstSlot, l.LastSlot = 9, 0, uint32(ident.LastSlot)
		}
	}
	return h
}

func TestOnlyTheLeafOfACarriersOwnLayoutSettlesIt(t *testing.T) {
	c, err := Verify(grown().issue(t), trust)
	if err != nil || c.Verdict != VerdictQuiescent || c.Counts.Effects != 1 || c.Layouts["run-42"]["payments"] != 9 {
		t.Fatalf("got %+v, %v", c, err)
	}
	// Any partition signs an empty leaf for a fence that the authority sends it.
	fromLayout0 := func(c *Certificate) {
		rewriteLeaf(&c.Leaves[1], "payments", func(l *leafv1.Leaf) { l.Layout, l.Counts, l.RowsDigest = 0, nil, nil })
	}
	for name, tc := range map[string]struct {
		edit func(*Certificate)
		want string
	}{
		"another layout's leaf": {fromLayout0, "still waits for"},
		"and no layouts":        {func(c *Certificate) { fromLayout0(c); c.Layouts = nil }, "another manifest"},
		"another number":        {func(c *Certificate) { c.Layouts["run-42"]["payments"] = 8 }, "another manifest"},
		"a layout of 0":         {func(c *Certificate) { c.Layouts["run-42"]["mail"] = 0 }, "name layout 0"},
		"an id without any":     {func(c *Certificate) { c.Layouts["other"] = ident.Layouts{} }, "are empty"},
		"rows in another layout": {func(c *Certificate) {
			rewriteLeaf(&c.Leaves[1], "payments", func(l *leafv1.Leaf) { l.Layout = 8 })
		}, "does not reach"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Verify(forge(t, grown(), func(s *statement) { tc.edit(&s.Predicate) }), trust)
			wantError(t, err, tc.want)
		})
	}
}
