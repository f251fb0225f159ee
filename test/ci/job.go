package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A class says what may run beside a job.
type class uint8

const (
	// A clocked job runs real processes, which fail if they are kept waiting. It starts once every build has ended.
	clocked class = iota
	// A build may take every core, and write much to the disk.
	build
	// A clockless job only computes. It runs at idle priority, so it gives way to the others at once.
	clockless
)

// job is one command, whose exit status is its result.
type job struct {
	name  string
	class class
	dir   string
	// env is added to this program's environment.
	env  []string
	argv []string
	// needs must have passed, and choosing this job chooses them. Those in after must only have ended, if chosen.
	needs, after []*job
	// cores is how many are kept for the job, and wall is how long it is expected to take.
	cores float64
	wall  time.Duration
	// limit is when it is taken to hang.
	limit time.Duration
}

// choose returns the jobs that match a pattern, with those that they need. With no pattern, all match.
func choose(all []*job, patterns []string, skip string) ([]*job, error) {
	skipped, err := regexp.Compile(skip)
	if err != nil {
		return nil, err
	}
	chosen := map[*job]bool{}
	var add func(j *job)
	add = func(j *job) {
		if !chosen[j] && (skip == "" || !skipped.MatchString(j.name)) {
			chosen[j] = true
			for _, needed := range j.needs {
				add(needed)
			}
		}
	}
	if len(patterns) == 0 {
		patterns = []string{""}
	}
	for _, pattern := range patterns {
		if strings.HasPrefix(pattern, "-") {
			return nil, fmt.Errorf("%s is after a pattern; put the flags first", pattern)
		}
		wanted, err := regexp.Compile(pattern)
		if err != nil {
			return nil, err
		}
		found := false
		for _, j := range all {
			if wanted.MatchString(j.name) {
				add(j)
				found = found || chosen[j]
			}
		}
		if !found {
			return nil, fmt.Errorf("no job matches %q; -list prints the jobs", pattern)
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(j *job) bool { return !chosen[j] }), nil
}
