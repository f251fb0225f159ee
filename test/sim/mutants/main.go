// Command mutants removes one rule at a time from the production code, and
// requires the simulator's tests to report a broken promise. Run it at the
// repository's root; arguments choose mutants by name.
//
// No file is changed: each mutant is compiled through the go command's -overlay.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// mutant replaces pieces of text, each of which must occur exactly once.
type mutant struct {
	name  string
	edits []edit
}

type edit struct{ file, old, new string }

// slowScripts each play many storms.
const slowScripts = "Test(Webhook|SuspensionStorm|Version)Scripts"

// suites are flags of go test. They are tried in order, until one fails.
var suites = [][]string{{"-run", "Scripts", "-skip", slowScripts}, {"-run", slowScripts}, {"-run", "TestSeeds"}}

var violation = regexp.MustCompile(`--- FAIL: (\S+) \S+\n[^\n]*violation of ("[^"]*")`)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(mutants, func(m mutant) bool { return m.name == name }) {
			return fmt.Errorf("there is no mutant %q; test/sim/mutants/rules.go lists them", name)
		}
	}
	if caught, err := (mutant{}).try(); caught != "" || err != nil {
		return errors.Join(fmt.Errorf("the unchanged code fails the simulator's tests, so fix that first:%s", caught),
			err)
	}
	errs := make([]error, len(mutants))
	var tries errgroup.Group
	// One try keeps about four cores busy.
	tries.SetLimit(max(runtime.GOMAXPROCS(0)/4, 1))
	for i, m := range mutants {
		if len(names) == 0 || slices.Contains(names, m.name) {
			tries.Go(func() error {
				errs[i] = m.report()
				return nil
			})
		}
	}
	return errors.Join(tries.Wait(), errors.Join(errs...))
}

func (m mutant) report() error {
	switch caught, err := m.try(); {
	case err != nil:
		return fmt.Errorf("%s: %w", m.name, err)
	case caught == "":
		return fmt.Errorf("%s survives; add a script or a check that catches it", m.name)
	default:
		fmt.Printf("%s is caught:%s\n", m.name, caught)
		return nil
	}
}

// try returns how the mutant was caught, or "" if it was not.
func (m mutant) try() (caught string, err error) {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := m.writeOverlay(dir)
	if err != nil {
		return "", err
	}
	for _, suite := range suites {
		// It may have only the cores that other tests leave, so it gets more time than go test gives.
		args := []string{"test", "./test/sim", "-overlay", overlay, "-vet=off", "-count=1", "-timeout=1h"}
		args = append(args, suite...)
		output, err := exec.Command("go", args...).CombinedOutput()
		for _, found := range violation.FindAllSubmatch(output, 3) {
			caught += fmt.Sprintf("\n    %s by %s", found[2], found[1])
		}
		if caught != "" {
			return caught, nil
		}
		if err != nil {
			return "", fmt.Errorf("the tests failed without naming a promise: %w\n%s", err, output)
		}
	}
	return "", nil
}

func (m mutant) writeOverlay(dir string) (path string, err error) {
	replace := map[string]string{}
	for i, e := range m.edits {
		source := e.file
		if edited, ok := replace[e.file]; ok {
			source = edited
		}
		text, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if n := strings.Count(string(text), e.old); n != 1 {
			return "", fmt.Errorf("%s has %q %d times; update the mutant in test/sim/mutants/rules.go",
				e.file, e.old, n)
		}
		replace[e.file] = filepath.Join(dir, fmt.Sprintf("%d.go", i))
		if err := os.WriteFile(replace[e.file], []byte(strings.Replace(string(text), e.old, e.new, 1)),
			0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	path = filepath.Join(dir, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, overlay, 0o600))
}
