package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// excerptLines of a failed job's log are printed from its start, and as many from its end.
const excerptLines = 60

var (
	failedTest = regexp.MustCompile(`(?m)^ *--- FAIL.*|^UNEXPECTED.*|^panic: .*|^WARNING: DATA RACE`)
	// rerun is what package stall prints.
	rerun = regexp.MustCompile(`RERUN AFTER A STALL: (\S+)`)
)

// report prints each result as it comes, and a summary at the end.
type report struct {
	out     io.Writer
	logs    string
	began   time.Time
	results []result
	// reruns counts the second tries of each test.
	reruns map[string]int
}

func (r *report) printf(format string, args ...any) {
	since := time.Since(r.began)
	fmt.Fprintf(r.out, "%02d:%02d "+format+"\n",
		append([]any{int(since.Minutes()), int(since.Seconds()) % 60}, args...)...)
}

func (r *report) add(ended result) {
	r.results = append(r.results, ended)
	log, _ := os.ReadFile(ended.log) // A job that was not run has none.
	for _, found := range rerun.FindAllSubmatch(log, -1) {
		if r.reruns == nil {
			r.reruns = map[string]int{}
		}
		r.reruns[ended.job.name+" "+string(found[1])]++
	}
	switch {
	case ended.err == nil:
		r.printf("passed %s in %.0f s", ended.job.name, ended.took.wall.Seconds())
	case !errors.Is(ended.err, errNotRun):
		r.printf("FAILED %s (%v); its log is %s\n%s", ended.job.name, ended.err, ended.log, excerpt(string(log)))
	}
}

func excerpt(log string) string {
	lines := strings.Split(strings.TrimSpace(log), "\n")
	if left := len(lines) - 2*excerptLines; left > 0 {
		lines = slices.Replace(lines, excerptLines, excerptLines+left, fmt.Sprintf("... %d more lines ...", left))
	}
	for i, line := range lines {
		lines[i] = fmt.Sprintf("    | %.400s", line)
	}
	return strings.Join(lines, "\n")
}

func (r *report) progress(running map[*job]time.Time, waiting int, busy float64) {
	oldest := slices.SortedFunc(maps.Keys(running), func(a, b *job) int { return running[a].Compare(running[b]) })
	var names []string
	for _, j := range oldest[:min(len(oldest), 5)] {
		names = append(names, fmt.Sprintf("%s (%.0f s)", j.name, time.Since(running[j]).Seconds()))
	}
	r.printf("STATUS %d ended, %d waiting, %d running, and the machine %.0f%% busy. The oldest: %s",
		len(r.results), waiting, len(running), 100*busy, strings.Join(names, ", "))
	// This lets a run that is killed leave its times. finish reports an error.
	_ = r.passed().write(filepath.Join(r.logs, measuredFile))
}

func (r *report) passed() table {
	passed := table{}
	for _, ended := range r.results {
		if ended.err == nil {
			passed[ended.job.name] = ended.took
		}
	}
	return passed
}

// finish returns an error unless each of the jobs has passed.
func (r *report) finish(jobs []*job) error {
	r.printTimes()
	fmt.Fprintf(r.out, "\n%d tests tried again after a stall\n", len(r.reruns))
	for _, test := range slices.Sorted(maps.Keys(r.reruns)) {
		fmt.Fprintf(r.out, "%5d times: %s\n", r.reruns[test], test)
	}
	r.printFailures()
	passed := r.passed()
	missing := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { _, ok := passed[j.name]; return ok })
	r.printf("%d of %d jobs passed. To keep their times: .ci/run -record %s",
		len(jobs)-len(missing), len(jobs), r.logs)
	err := passed.write(filepath.Join(r.logs, measuredFile))
	if len(missing) > 0 {
		return errors.Join(fmt.Errorf("%d jobs did not pass, such as %s", len(missing), missing[0].name), err)
	}
	return err
}

func (r *report) printTimes() {
	const head = "\n wall   cpu cores"
	sums, counts := table{}, map[string]int{}
	for _, ended := range r.results {
		kind, _, _ := strings.Cut(ended.job.name, ":")
		sums[kind] = newTiming(sums[kind].wall+ended.took.wall, sums[kind].processor+ended.took.processor)
		counts[kind]++
	}
	fmt.Fprintln(r.out, head, "the longest jobs")
	longest := slices.SortedFunc(slices.Values(r.results), func(a, b result) int {
		return cmp.Compare(b.took.wall, a.took.wall)
	})
	for _, ended := range longest[:min(len(longest), 20)] {
		fmt.Fprintln(r.out, ended.took, ended.job.name)
	}
	fmt.Fprintln(r.out, head, "the sums for each kind")
	for _, kind := range slices.Sorted(maps.Keys(sums)) {
		fmt.Fprintf(r.out, "%v %s (%d)\n", sums[kind], kind, counts[kind])
	}
}

func (r *report) printFailures() {
	notRun := map[string]int{}
	for _, ended := range r.results {
		if errors.Is(ended.err, errNotRun) {
			notRun[ended.err.Error()]++
		} else if ended.err != nil {
			fmt.Fprintf(r.out, "\nFAILED %s (%v): %s\n", ended.job.name, ended.err, ended.log)
			log, _ := os.ReadFile(ended.log) // add has shown whether there is one.
			for _, line := range failedTest.FindAll(log, 10) {
				fmt.Fprintf(r.out, "    %.200s\n", line)
			}
		}
	}
	for _, why := range slices.Sorted(maps.Keys(notRun)) {
		fmt.Fprintf(r.out, "\nFAILED: %d jobs were %s\n", notRun[why], why)
	}
}
