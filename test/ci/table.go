package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	// tableFile decides when each job starts, and which tests get jobs of their own. It never decides what is run.
	tableFile = ".ci/times.txt"
	// measuredFile is among a run's logs, and has the times of the jobs that passed.
	measuredFile = "times.txt"

	tableHead = "# Seconds of wall time and of processor time, the cores kept busy, and the job. See test/ci.\n"
)

// timing is what a job took.
type timing struct {
	wall, processor time.Duration
	cores           float64
}

func newTiming(wall, processor time.Duration) timing {
	return timing{wall, processor, processor.Seconds() / max(wall.Seconds(), 1)}
}

// table has timings by the jobs' names.
type table map[string]timing

func readTable(path string) (table, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := table{}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") || strings.TrimSpace(line) == "" {
			continue
		}
		var wall, processor, cores float64
		var name string
		if _, err := fmt.Sscan(line, &wall, &processor, &cores, &name); err != nil {
			return nil, fmt.Errorf("%s: %q is not three numbers and a name: %w", path, line, err)
		}
		t[name] = timing{seconds(wall), seconds(processor), cores}
	}
	return t, nil
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (t timing) String() string {
	return fmt.Sprintf("%5.0f %5.0f %5.1f", t.wall.Seconds(), t.processor.Seconds(), t.cores)
}

func (t table) write(path string) error {
	text := []byte(tableHead)
	for _, name := range slices.Sorted(maps.Keys(t)) {
		text = fmt.Appendf(text, "%v %s\n", t[name], name)
	}
	return os.WriteFile(path, text, 0o666)
}

// updated takes what a run has measured, keeps the rest, and drops the jobs that no longer exist.
func (t table) updated(jobs []*job, measured table) table {
	next := table{}
	for _, j := range jobs {
		if took, ok := measured[j.name]; ok {
			next[j.name] = took
		} else if took, ok := t[j.name]; ok {
			next[j.name] = took
		}
	}
	return next
}

func record(times table, jobs []*job, path string) error {
	measured, err := readTable(path)
	if err != nil {
		return err
	}
	return times.updated(jobs, measured).write(tableFile)
}
