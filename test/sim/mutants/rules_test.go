package main

import "testing"

// A mutant whose text has left the code would otherwise fail only in the slow run of all mutants.
func TestEveryMutantFindsItsText(t *testing.T) {
	t.Chdir("../../..")
	for _, m := range mutants {
		if _, err := m.writeOverlay(t.TempDir()); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}
