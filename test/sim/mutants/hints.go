package main

import (
	"os"
	"regexp"
	"slices"
	"strings"
)

// hintsFile names, for each mutant, a test that has caught it. That test runs first, which spares the suites.
// A hint that is missing or out of date costs only time.
const hintsFile = "test/sim/mutants/hints.txt"

// readHints returns a test's name, or "", for each of the mutants.
func readHints() ([]string, error) {
	text, err := os.ReadFile(hintsFile)
	hints := make([]string, len(mutants))
	for line := range strings.Lines(string(text)) {
		name, test, _ := strings.Cut(strings.TrimSpace(line), " ")
		if at := slices.IndexFunc(mutants, func(m mutant) bool { return m.name == name }); at >= 0 {
			hints[at] = test
		}
	}
	return hints, err
}

func writeHints(hints []string) error {
	var lines []string
	for i, test := range hints {
		if test != "" {
			lines = append(lines, mutants[i].name+" "+test+"\n")
		}
	}
	slices.Sort(lines)
	return os.WriteFile(hintsFile, []byte(strings.Join(lines, "")), 0o600)
}

// suitesAfter returns the suites, with the hint's test ahead of them. Nearly any change gives a numbered storm another
// course, so the other storms of its test come next.
func suitesAfter(hint string) [][]string {
	if hint == "" {
		return suites
	}
	first := [][]string{{"-test.run", patternOf(hint)}}
	if test, storm, _ := strings.Cut(hint, "/"); storm != "" && strings.Trim(storm, "0123456789") == "" {
		first = append(first, []string{"-test.run", patternOf(test)})
	}
	return slices.Concat(first, suites)
}

// patternOf returns the value of -test.run that chooses one test or subtest.
func patternOf(test string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
}
