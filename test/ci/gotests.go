package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const testLimit = 30 * time.Minute

// suite is one way to build and run the tests of a module's packages.
type suite struct {
	kind, module, pattern string
	flags                 []string
}

var suites = []suite{
	{"test", ".", "./...", nil},
	{"race", ".", "./...", []string{"-race"}},
	{"integration", ".", "./test/integration/...", []string{"-tags=integration"}},
	{"integration", "test/integration/temporal", "./...", []string{"-tags=integration"}},
}

func (s suite) goCommand(verb string, args ...string) []string {
	return slices.Concat([]string{"go", "-C", s.module, verb}, s.flags, args)
}

func (f *finder) findGoTests() error {
	top, err := os.Getwd()
	if err != nil {
		return err
	}
	for _, s := range suites {
		const format = "{{if or .TestGoFiles .XTestGoFiles .Error}}{{.Dir}}{{end}}"
		dirs, err := lines("", s.goCommand("list", "-e", "-f", format, s.pattern)...)
		if err != nil {
			return err
		}
		// One command compiles all, so that no two compile the same package. It leaves errors to the links.
		compile := s.goCommand("list", "-e", "-export", "-deps", "-test", "-f={{if false}}{{end}}")
		name := strings.TrimSuffix(s.kind+":"+s.module, ":.")
		compiled := f.addBuild(name, append(compile, dirs...)...)
		for _, dir := range dirs {
			path, err := filepath.Rel(top, dir)
			if err != nil {
				return err
			}
			f.addPackage(s, path, dir, compiled)
		}
	}
	return nil
}

// addPackage links a package's tests once, and runs them as one job or several.
func (f *finder) addPackage(s suite, path, dir string, compiled *job) {
	name := s.kind + ":" + path
	program := filepath.Join(f.work, s.kind, path, filepath.Base(path)+".test")
	// The job "lint" vets every package.
	link := s.goCommand("test", "-c", "-vet=off", "-ldflags=-s -w", "-o", program, dir)
	needs := []*job{f.add(job{name: "link:" + name, class: build, argv: link, needs: []*job{compiled}})}
	if path == "test/integration/rolling" {
		releases := f.goTest(s, "build:releases", dir, program, "-test.run=^TestEachReleaseBuilds$")
		// The cases have compiled most of these.
		releases.class, releases.needs, releases.after = build, slices.Clone(needs), []*job{f.casesBuilt}
		needs = append(needs, f.add(releases))
	}
	if s.kind == "integration" {
		needs = append(needs, f.setup)
	}
	for _, p := range partsOf(name, f.times) {
		j := f.goTest(s, p.name, dir, program, p.flags...)
		j.needs = needs
		f.add(j)
	}
}

// part is some of a package's tests.
type part struct {
	name  string
	flags []string
}

// partsOf gives a job to each test or subtest that the table names as PACKAGE:TEST. The package's own job runs all
// the others, so a test that is new or renamed is never left out.
func partsOf(name string, times table) (parts []part) {
	var apart []string
	for _, listed := range slices.Sorted(maps.Keys(times)) {
		if test, ok := strings.CutPrefix(listed, name+":"); ok {
			pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
			apart, parts = append(apart, pattern), append(parts, part{listed, []string{"-test.run=" + pattern}})
		}
	}
	if apart == nil {
		return []part{{name: name}}
	}
	return append(parts, part{name, []string{"-test.skip=" + strings.Join(apart, "|")}})
}

// goTest runs a test program as `go test` does.
func (f *finder) goTest(s suite, name, dir, program string, flags ...string) job {
	j := job{name: name, dir: dir, env: []string{"ROOTFENCE_TEST_PROGRAMS=" + filepath.Join(f.work, "programs")}}
	limit, atOnce, goFlags := testLimit, min(f.cores, 16), os.Getenv("GOFLAGS")+" -p=8"
	switch s.kind {
	case "race":
		// The detector would sleep for a second at each exit. The same tests also run on the disk, without it.
		j.env = append(j.env, "GORACE=atexit_sleep_ms=0", f.inMemory())
	case "integration":
		atOnce = f.cores // Many of these only wait for a timeout.
	}
	switch {
	case racedNodes.MatchString(name):
		atOnce, goFlags = min(atOnce, 4), goFlags+" -race"
	case comparesTimes.MatchString(name):
		j.cores = reservedShare * float64(f.cores)
	case simulates.MatchString(name):
		atOnce, limit = f.threads(0.125), idleLimit-time.Minute
		j.class, j.cores, j.env = clockless, float64(atOnce), append(j.env, fmt.Sprint("GOMAXPROCS=", atOnce))
	case walksTree.MatchString(name):
		j.class, j.after = build, []*job{f.setup}
	case crossCompiles.MatchString(name):
		j.env = append(j.env, "GOCACHE="+filepath.Join(f.work, "cache"), f.inMemory())
	case writesSDKs.MatchString(name):
		j.after = f.named(writesSDKs)
	}
	j.env = append(j.env, "GOFLAGS="+goFlags)
	j.argv = append([]string{
		program, "-test.paniconexit0", fmt.Sprint("-test.timeout=", limit), fmt.Sprint("-test.parallel=", atOnce),
		fmt.Sprint("-test.v=", f.verbose),
	}, flags...)
	return j
}
