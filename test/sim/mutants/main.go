// Command mutants removes one rule at a time from the production code, and
// requires the simulator's tests to report a broken promise. Run it at the
// repository's root; arguments choose mutants by name.
//
// No file is changed: the mutants are compiled through the go command's -overlay.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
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
	all, apart, err := together(mutants)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "mutants")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program, err := all.build(dir)
	if err != nil {
		return fmt.Errorf("the program with all mutants: %w", err)
	}
	errs, catchers := make([]error, len(mutants)), make([]string, len(mutants))
	var tries errgroup.Group
	// Most tries run one script, on one core.
	tries.SetLimit(max(runtime.GOMAXPROCS(0)/2, 1))
	for i, m := range mutants {
		if len(names) == 0 || slices.Contains(names, m.name) {
			tries.Go(func() error {
				var caught *catch
				if suites := suitesAfter(hints[i]); slices.Contains(apart, m.name) {
					caught, errs[i] = m.tryApart(suites)
				} else {
					caught, errs[i] = m.tryIn(program, suites)
				}
				if errs[i] = m.report(caught, errs[i], &hints[i]); errs[i] == nil {
					catchers[i] = caught.test
				}
				return nil
			})
		}
	}
	err = errors.Join(tries.Wait(), errors.Join(errs...))
	if unsound := passUnchanged(program, catchers); unsound != nil {
		return errors.Join(err, unsound)
	}
	if update {
		return errors.Join(err, writeHints(hints))
	}
	return err
}

// passUnchanged requires that the tests pass with no mutant chosen, since their catches would otherwise prove nothing.
func passUnchanged(program string, tests []string) error {
	var patterns []string
	for _, test := range slices.Compact(slices.Sorted(slices.Values(tests))) {
		if test != "" {
			patterns = append(patterns, patternOf(test))
		}
	}
	if patterns == nil {
		return nil
	}
	caught, err := mutant{}.tryIn(program, [][]string{{"-test.run", strings.Join(patterns, "|")}})
	if err != nil {
		return fmt.Errorf("the unchanged code: %w", err)
	} else if caught != nil {
		return fmt.Errorf("the unchanged code fails the simulator's tests, so fix that first: %s", caught)
	}
	return nil
}

// report prints the mutant's fate at once, and sets the hint to the test that caught it.
func (m mutant) report(caught *catch, err error, hint *string) error {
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

// tryApart tries the mutant in a build of its own.
func (m mutant) tryApart(suites [][]string) (*catch, error) {
	changed, err := m.sources()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	program, err := changed.build(dir)
	if err != nil {
		return nil, err
	}
	return m.tryIn(program, suites)
}

// tryIn returns how the program's tests caught the mutant, or nil if they did not.
func (m mutant) tryIn(program string, suites [][]string) (*catch, error) {
	for _, suite := range suites {
		// It may have only the cores that other tests leave, so it gets more time than go test gives.
		tests := exec.Command(program, append([]string{"-test.timeout=1h"}, suite...)...)
		tests.Dir, tests.Env = "test/sim", append(os.Environ(), mutantVariable+"="+m.name)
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
