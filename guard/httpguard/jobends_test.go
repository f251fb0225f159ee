package httpguard

import (
	"testing"

	"github.com/rootfence/rootfence/ident"
)

func TestAPollEndsOnlyThePermitsThatWaitedWhenItBegan(t *testing.T) {
	var ends jobEnds
	expect := func(attempt string, want ident.Outcome) {
		t.Helper()
		running := func() (ident.Outcome, error) { return ident.Open, nil }
		if got, _ := ends.await("/report", attempt, running); got != want {
			t.Errorf("the %s permit is %v, want %v", attempt, got, want)
		}
	}
	expect("earlier", ident.Open)
	_, _ = ends.await("/report", "polling", func() (ident.Outcome, error) {
		expect("later", ident.Open)
		return ident.Committed, nil
	})
	expect("earlier", ident.Committed)
	expect("later", ident.Open)
}
