package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// leastCores is kept even for a job that mostly waits, since its processes work in bursts, and sync.
	leastCores = 0.6
	// A job that the table lacks is taken to need this much.
	usualWall, usualCores = time.Minute, 1.5

	// usualLimit is longer than testLimit, at which a Go test prints its own stacks.
	usualLimit = testLimit + time.Minute
	// idleLimit is for jobs that get only the cores that others leave.
	idleLimit = 2 * time.Hour
	// fullCores is the machine that the limits are for. On a smaller one, jobs that only compute get more time.
	fullCores = 8
)

// finder makes the jobs from what the repository has. It lists each job after those that it waits for.
type finder struct {
	times table
	// work is for built programs, and is removed after the run.
	work    string
	cores   int
	verbose bool

	jobs                         []*job
	setup, generated, casesBuilt *job
}

// add completes a job from the table. Cores that the job already has are the least that are kept for it.
func (f *finder) add(j job) *job {
	took, known := f.times[j.name]
	if !known {
		took = timing{wall: usualWall, cores: usualCores}
	}
	j.wall, j.cores, j.limit = took.wall, max(j.cores, took.cores, leastCores), usualLimit
	if j.class == clockless {
		j.limit = idleLimit
	}
	if j.class != clocked {
		j.limit *= time.Duration(max(fullCores/f.cores, 1))
		j.env = append(j.env, f.inMemory())
	}
	f.jobs = append(f.jobs, &j)
	return &j
}

func (f *finder) inMemory() string { return "TMPDIR=" + filepath.Dir(f.work) }

// threads returns a share of the cores, for a job that uses as many as it is given.
func (f *finder) threads(share float64) int { return max(int(share*float64(f.cores)), 1) }

func (f *finder) addBuild(name string, argv ...string) *job {
	// The generator rewrites files that every build reads.
	after := []*job{f.generated}
	// Builds that ran side by side would each compile the packages that they share.
	first := "^build:test$"
	if slices.Contains(argv, "-race") {
		first = "^build:race$"
	}
	after = append(after, f.named(regexp.MustCompile(first))...)
	return f.add(job{name: "build:" + name, class: build, argv: argv, after: after})
}

func (f *finder) find() ([]*job, error) {
	f.setup = f.add(job{name: "setup", class: build, argv: []string{"make", "setup"}})
	f.generated = f.add(job{name: "generated", class: build, argv: []string{"make", "check-generated"}})
	// These walk the tree, which the set-up changes.
	settled := []*job{f.setup, f.generated}
	f.add(job{name: "tidy", class: build, argv: []string{"make", "check-tidy"}, after: settled})
	linter := f.addBuild("linter", "make", "linter")
	f.casesBuilt = f.addBuild("cases", f.casesCommand("--build")...)
	f.addComputation("lint", append(settled, linter), 0.125, "make", "lint")
	for _, find := range []func() error{f.findModels, f.findGoTests, f.findCases} {
		if err := find(); err != nil {
			return nil, err
		}
	}
	f.addComputation("mutants", f.named(regexp.MustCompile("^(generated|build:test)$")), 0.25, "make", "mutants")
	f.addIndependentCheck()
	f.addSync()
	return f.jobs, nil
}

func (f *finder) addComputation(name string, after []*job, share float64, argv ...string) {
	threads := f.threads(share)
	f.add(job{
		name: name, class: clockless, argv: argv, after: after,
		cores: float64(threads), env: []string{fmt.Sprint("GOMAXPROCS=", threads)},
	})
}

// addSync has the builds' writes reach the disk before any node starts.
func (f *finder) addSync() {
	builds := slices.DeleteFunc(slices.Clone(f.jobs), func(j *job) bool { return j.class != build })
	f.add(job{name: "sync", class: build, argv: []string{"sync"}, after: builds})
}

func (f *finder) addIndependentCheck() {
	program := func(name, source string, flags ...string) (path string, built *job) {
		path = filepath.Join(f.work, name, filepath.Base(source))
		return path, f.addBuild(name, slices.Concat([]string{"go", "build", "-o", path}, flags, []string{source})...)
	}
	check, checkBuilt := program("independent", "./test/independent")
	plain, plainBuilt := program("faults", "./cmd/rootfence", "-tags=faults")
	raced, racedBuilt := program("faults-race", "./cmd/rootfence", "-tags=faults", "-race")
	add := func(name, binary, flags string, needs ...*job) {
		const short = "-seed 1 -rate 2000 -scenes=false -faults 0 -effects 0 " +
			"-adapters 0 -clusters 0 -edges 0 -proxies 0 -repairs 0 "
		f.add(job{
			name: "independent:" + name, needs: append(needs, checkBuilt),
			argv: append([]string{check, "-binary", binary}, strings.Fields(short+flags)...),
		})
	}
	add("race", raced, "-duration 30s -stories 10 -clusters 1", racedBuilt)
	// The adapters' agents do not wait for answers, so nodes under the race detector can fall behind for good.
	add("adapters", plain, "-duration 120s -stories 6 -adapters 1", plainBuilt, f.setup)
	add("edges", plain, "-duration 50s -stories 10 -edges 1", plainBuilt)
	add("proxies", plain, "-duration 60s -stories 6 -proxies 1", plainBuilt, f.setup)
}

func (f *finder) findModels() error {
	models, err := filepath.Glob("model/*.pml")
	if err != nil || len(models) == 0 {
		return fmt.Errorf("no models were found (%w)", err)
	}
	for _, model := range models {
		name := "model:" + strings.TrimSuffix(filepath.Base(model), ".pml")
		f.add(job{name: name, class: clockless, argv: []string{"model/run.sh", model}, env: []string{"SEARCHES=1"}})
	}
	return nil
}

func (f *finder) casesCommand(args ...string) []string {
	return append([]string{"test/cases/run", "--programs", filepath.Join(f.work, "cases")}, args...)
}

func (f *finder) findCases() error {
	names, err := lines("", f.casesCommand("--list")...)
	if err != nil {
		return err
	}
	f.add(job{name: "lint:cases", class: build, argv: []string{"make", "lint-cases"}, needs: []*job{f.setup}})
	writers := f.named(writesSDKs)
	for _, name := range names {
		j := f.add(job{name: "case:" + name, argv: f.casesCommand("--exact", name)})
		j.needs = []*job{f.setup, f.casesBuilt}
		if readsSDKs.MatchString(name) {
			j.after = writers
		}
	}
	return nil
}

// lines returns what a command prints, which must be something.
func lines(dir string, argv ...string) ([]string, error) {
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir, command.Stderr = dir, os.Stderr
	output, err := command.Output()
	if text := strings.TrimSpace(string(output)); err == nil && text != "" {
		return strings.Split(text, "\n"), nil
	}
	return nil, fmt.Errorf("%s found no jobs (%w)", strings.Join(argv, " "), err)
}
