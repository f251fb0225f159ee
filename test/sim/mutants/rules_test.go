package main

import (
	"os"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

// A mutant whose text has left the code would otherwise fail only in the slow run of all mutants.
func TestEveryMutantFindsItsText(t *testing.T) {
	t.Chdir("../../..")
	for _, m := range mutants {
		if _, err := m.sources(); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}

func TestOnlyMutantsOfBodiesShareAProgram(t *testing.T) {
	t.Chdir(t.TempDir())
	const text = "package a\nconst k = 1\nfunc f(_ int, n ...int) int { return k }\n"
	must.Do(t, os.WriteFile("a.go", []byte(text), 0o600))
	all, apart, err := together([]mutant{
		{"body", []edit{{"a.go", "return k", "return 0"}}},
		{"constant", []edit{{"a.go", "return k", "return -k"}, {"a.go", "k = 1", "k = 2"}}},
		{"signature", []edit{{"a.go", "_ int", "k int"}}},
	})
	must.Do(t, err)
	const want = "package a\nconst k = 1\nfunc f(_ int, n ...int) int {\n" +
		`if chosenMutant == "body" { return func(n []int) int { return 0 }(n) }` + "\n return k }\n"
	if all["a.go"] != want || !slices.Equal(apart, []string{"constant", "signature"}) {
		t.Errorf("%v are apart, and the file is:\n%s", apart, all["a.go"])
	}
}
