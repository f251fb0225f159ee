package main

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// trial is a run on a simulated clock, in which each job takes its expected time.
type trial struct {
	cores, busy float64
	// failing names a job that fails.
	failing        string
	interruptAfter time.Duration

	began, ended map[string]time.Duration
	// peak is the most cores that were given out at once.
	peak   float64
	output strings.Builder
	err    error
}

func (tr *trial) run(t *testing.T, jobs ...*job) {
	tr.began, tr.ended = map[string]time.Duration{}, map[string]time.Duration{}
	r := &report{out: &tr.output, logs: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), cmp.Or(tr.interruptAfter, time.Hour))
		defer cancel()
		var mu sync.Mutex
		var used float64
		r.began = time.Now()
		note := func(times map[string]time.Duration, j *job, change float64) {
			mu.Lock()
			defer mu.Unlock()
			if _, again := times[j.name]; again {
				t.Errorf("%s was run twice", j.name)
			}
			used += change
			times[j.name], tr.peak = time.Since(r.began), max(tr.peak, used)
		}
		execute := func(ctx context.Context, j *job) result {
			note(tr.began, j, j.cores)
			defer note(tr.ended, j, -j.cores)
			select {
			case <-ctx.Done():
				return result{job: j, err: ctx.Err()}
			case <-time.After(j.wall):
			}
			if j.name == tr.failing {
				return result{job: j, err: errors.New("exit status 1")}
			}
			return result{job: j}
		}
		p := &pool{cores: tr.cores, busy: func() float64 { return tr.busy }, execute: execute, report: r}
		p.run(ctx, jobs)
		tr.err = r.finish(jobs)
	})
}

func (tr *trial) order() string {
	byStart := func(a, b string) int { return cmp.Compare(tr.began[a], tr.began[b]) }
	return strings.Join(slices.SortedFunc(maps.Keys(tr.began), byStart), " ")
}

func newJob(name string, c class, cores, wallSeconds float64) *job {
	return &job{name: name, class: c, cores: cores, wall: seconds(wallSeconds)}
}

func eightJobs() (jobs []*job) {
	for _, name := range strings.Fields("a b c d e f g h") {
		jobs = append(jobs, newJob(name, clocked, 2, 20))
	}
	return jobs
}

func TestTheBusierTheMachineTheFewerCoresAreGivenOut(t *testing.T) {
	for busy, want := range map[float64]float64{0.2: 10, 0.7: 6, 1: 2} {
		tr := &trial{cores: 8, busy: busy}
		if tr.run(t, eightJobs()...); tr.peak != want || tr.err != nil {
			t.Errorf("at %v, %v cores were given out, and the run ended with %v", busy, tr.peak, tr.err)
		}
	}
}

func TestTheLongestChainStartsFirstAndNoneOvertakes(t *testing.T) {
	first, second := newJob("first", clocked, 2, 20), newJob("second", clocked, 1, 60)
	second.after = []*job{first}
	tr := &trial{cores: 4, busy: 0.7}
	tr.run(t, newJob("small", clocked, 1, 10), newJob("wide", clocked, 30, 70), first, second)
	if got := tr.order(); got != "first wide second small" || tr.began["wide"] < tr.ended["first"] {
		t.Errorf("the jobs began as %q: %v", got, tr.began)
	}
}

func TestNoClockedJobRunsBesideABuild(t *testing.T) {
	tr := &trial{cores: 8}
	tr.run(t, newJob("test", clocked, 1, 100), newJob("build", build, 8, 30), newJob("model", clockless, 1, 10))
	if tr.began["test"] < tr.ended["build"] || tr.began["model"] != 0 || tr.err != nil {
		t.Errorf("the jobs began at %v, and the run ended with %v", tr.began, tr.err)
	}
}

func TestAFailureStopsOnlyTheJobsThatNeedIt(t *testing.T) {
	link, needy, later := newJob("link", build, 1, 1), newJob("needy", clocked, 1, 1), newJob("later", clocked, 1, 1)
	needy.needs, later.after = []*job{link}, []*job{link, needy}
	tr := &trial{cores: 2, failing: "link"}
	tr.run(t, link, needy, later)
	if tr.order() != "link later" || tr.err == nil {
		t.Errorf("%q were run, and the run ended with %v", tr.order(), tr.err)
	}
	for _, want := range []string{"00:01 FAILED link", "not run, since link did not pass", "1 of 3 jobs passed"} {
		if !strings.Contains(tr.output.String(), want) {
			t.Errorf("the output lacks %q:\n%s", want, &tr.output)
		}
	}
}

func TestAnInterruptedRunFails(t *testing.T) {
	tr := &trial{cores: 2, interruptAfter: 30 * time.Second}
	if tr.run(t, eightJobs()...); tr.order() != "a b" || tr.err == nil {
		t.Errorf("%q were run, and the run ended with %v", tr.order(), tr.err)
	}
}

func TestAMissingResultFailsTheRun(t *testing.T) {
	jobs := eightJobs()[:2]
	r := &report{out: t.Output(), logs: t.TempDir()}
	r.add(result{job: jobs[0]})
	if err := r.finish(jobs); err == nil {
		t.Error("the run has passed")
	}
}

func TestTheLoadIsThatOfTheAllowedCores(t *testing.T) {
	const stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 1 2 3 40 5 6 7 8 100 100\n" +
		"cpu1 9 9 9 9 9 9 9 9 9 9\ncpu3 10 0 0 20 0 0 0 0 0 0\ncpu4 0 0 0 1 0 0 0 0 0 0\nintr 5 5\n"
	if taken, idle := countTicks(stat, allowedCores("Cpus_allowed_list:\t0,3-4\n")); taken != 37 || idle != 66 {
		t.Errorf("%v ticks were taken, and %v idle", taken, idle)
	}
}
