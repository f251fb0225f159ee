// Command mutants removes one rule at a time from the production code, and
// requires the simulator's tests to report a broken promise. Run it at the
// repository's root; arguments choose mutants by name.
//
// No file is changed: each mutant is compiled through the go command's -overlay.
package main

import (
	"encoding/json"
	"errors"
	"flag"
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

// suites are flags of the test program. They are tried in order, until one fails.
var suites = [][]string{
	{"-test.run", "Scripts", "-test.skip", slowScripts}, {"-test.run", slowScripts}, {"-test.run", "TestSeeds"},
}

var violation = regexp.MustCompile(`--- FAIL: (\S+) \S+\n[^\n]*violation of ("[^"]*")`)

// catch is a test, and the promise that it found broken.
type catch struct{ test, promise string }

func (c catch) String() string { return c.promise + " by " + c.test }

func main() {
	update := flag.Bool("update", false, "write to "+hintsFile+" which test caught each mutant")
	flag.Parse()
	if err := run(flag.Args(), *update); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(names []string, update bool) error {
	for _, name := range names {
		if !slices.ContainsFunc(mutants, func(m mutant) bool { return m.name == name }) {
			return fmt.Errorf("there is no mutant %q; test/sim/mutants/rules.go lists them", name)
		}
	}
	hints, err := readHints()
	if err != nil {
		return err
	}
	if caught, err := (mutant{}).try(suites); err != nil {
		return fmt.Errorf("the unchanged code: %w", err)
	} else if caught != nil {
		return fmt.Errorf("the unchanged code fails the simulator's tests, so fix that first: %s", caught)
	}
	errs := make([]error, len(mutants))
	var tries errgroup.Group
	// One try keeps about four cores busy.
	tries.SetLimit(max(runtime.GOMAXPROCS(0)/4, 1))
	for i, m := range mutants {
		if len(names) == 0 || slices.Contains(names, m.name) {
			tries.Go(func() error {
				errs[i] = m.report(&hints[i])
				return nil
			})
		}
	}
	err = errors.Join(tries.Wait(), errors.Join(errs...))
	if update {
		return errors.Join(err, writeHints(hints))
	}
	return err
}

// report prints the mutant's fate at once, and sets the hint to the test that caught it.
func (m mutant) report(hint *string) error {
	caught, err := m.try(suitesAfter(*hint))
	if err == nil && caught == nil {
		err = errors.New("it survives; add a script or a check that catches it")
	}
	if err != nil {
		err = fmt.Errorf("%s FAILED: %w", m.name, err)
		fmt.Println(err)
		return err
	}
	fmt.Printf("%s is caught: %s\n", m.name, caught)
	*hint = caught.test
	return nil
}

// try returns how the mutant was caught, or nil if it was not.
func (m mutant) try(suites [][]string) (*catch, error) {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	overlay, err := m.writeOverlay(dir)
	if err != nil {
		return nil, err
	}
	program := filepath.Join(dir, "sim.test")
	build := exec.Command("go", "test", "-c", "-o", program,
		"-overlay", overlay, "-vet=off", "-ldflags=-s", "./test/sim")
	if output, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("it does not compile: %w\n%s", err, output)
	}
	for _, suite := range suites {
		// It may have only the cores that other tests leave, so it gets more time than go test gives.
		tests := exec.Command(program, append([]string{"-test.timeout=1h"}, suite...)...)
		tests.Dir = "test/sim"
		output, err := tests.CombinedOutput()
		if found := violation.FindStringSubmatch(string(output)); found != nil {
			return &catch{test: found[1], promise: found[2]}, nil
		}
		if err != nil {
			return nil, fmt.Errorf("the tests failed without naming a promise: %w\n%s", err, output)
		}
	}
	return nil, nil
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
