package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// usedShare of the cores is given to jobs. The rest takes their bursts, since a sink sheds work after 250 ms.
	usedShare = 0.75
	// While the machine is busier than usedShare, whatever the table says, each class gets only this share.
	crowdedShare = 0.25
	// While it is less busy than calm, the jobs are using less than the table says, and they get calmShare.
	calm, calmShare = 0.5, 1.25
	// clocklessShare is the most that clockless jobs get while clocked ones wait, which could otherwise start late.
	clocklessShare = 0.375
	// rampTime is the least in which clocked jobs fill the machine, since most begin by starting clusters.
	rampTime = 8 * time.Second

	tick          = 100 * time.Millisecond
	progressEvery = time.Minute
)

// pool starts the longest jobs first, as far as their cores and classes allow.
type pool struct {
	cores float64
	// busy returns the share of the machine that has lately been in use.
	busy    func() float64
	execute func(context.Context, *job) result
	report  *report

	// waiting is in the order of starting.
	waiting []*job
	// running has when each job began.
	running map[*job]time.Time
	failed  map[*job]bool
	// nextStart is the earliest for a clocked job.
	nextStart time.Time
}

// run reports a result for each job, also if ctx ends first.
func (p *pool) run(ctx context.Context, jobs []*job) {
	p.waiting, p.running, p.failed = longestFirst(jobs), map[*job]time.Time{}, map[*job]bool{}
	ended := make(chan result)
	ticks, progress := time.NewTicker(tick), time.NewTicker(progressEvery)
	defer ticks.Stop()
	defer progress.Stop()
	for {
		p.dropHopeless(ctx)
		busy := p.busy()
		for j := p.next(busy); j != nil; j = p.next(busy) {
			p.take(j)
			p.running[j] = time.Now()
			if j.class == clocked {
				p.nextStart = time.Now().Add(time.Duration(float64(rampTime) * p.weight(j) / p.cores))
			}
			go func() { ended <- p.execute(ctx, j) }()
		}
		if len(p.waiting)+len(p.running) == 0 {
			return
		}
		select {
		case r := <-ended:
			delete(p.running, r.job)
			p.note(r)
		case <-progress.C:
			p.report.progress(p.running, len(p.waiting), busy)
		case <-ticks.C:
		}
	}
}

// longestFirst counts, with each job, the longest chain of those that wait for it. A job is listed after its needs.
func longestFirst(jobs []*job) []*job {
	behind := map[*job]time.Duration{}
	for _, j := range slices.Backward(jobs) {
		for _, earlier := range slices.Concat(j.needs, j.after) {
			behind[earlier] = max(behind[earlier], j.wall+behind[j])
		}
	}
	return slices.SortedStableFunc(slices.Values(jobs), func(a, b *job) int {
		return cmp.Compare(b.wall+behind[b], a.wall+behind[a])
	})
}

func (p *pool) take(j *job) {
	p.waiting = slices.DeleteFunc(p.waiting, func(other *job) bool { return other == j })
}

func (p *pool) note(r result) {
	p.failed[r.job] = r.err != nil
	p.report.add(r)
}

// dropHopeless fails the jobs that can no longer start.
func (p *pool) dropHopeless(ctx context.Context) {
	for _, j := range slices.Clone(p.waiting) {
		var err error
		if ctx.Err() != nil {
			err = fmt.Errorf("%w, since the run was interrupted", errNotRun)
		} else if at := slices.IndexFunc(j.needs, func(needed *job) bool { return p.failed[needed] }); at >= 0 {
			err = fmt.Errorf("%w, since %s did not pass", errNotRun, j.needs[at].name)
		} else {
			continue
		}
		p.take(j)
		p.note(result{job: j, err: err})
	}
}

var errNotRun = errors.New("not run")

// next returns the job to start now, or nil. No job overtakes a longer one that waits only for cores.
func (p *pool) next(busy float64) *job {
	unended, remains, used := map[*job]bool{}, map[class]bool{}, map[class]float64{}
	for _, j := range slices.AppendSeq(slices.Clone(p.waiting), maps.Keys(p.running)) {
		unended[j], remains[j.class] = true, true
	}
	for j := range p.running {
		used[j.class] += p.weight(j)
	}
	fits := func(j *job, beside, share float64) bool { return beside == 0 || beside+p.weight(j) <= share*p.cores }
	hasRoom := func(j *job) bool {
		all := used[clocked] + used[clockless]
		switch {
		case busy < calm:
			return fits(j, all, calmShare)
		case busy > usedShare:
			return fits(j, all, usedShare) && fits(j, used[j.class], crowdedShare)
		}
		return fits(j, all, usedShare)
	}
	mustWait := func(earlier *job) bool { return unended[earlier] || p.failed[earlier] }
	for _, j := range p.waiting {
		switch {
		case slices.ContainsFunc(j.needs, mustWait):
		case slices.ContainsFunc(j.after, func(earlier *job) bool { return unended[earlier] }):
		case j.class == build:
			if fits(j, used[build], 1) {
				return j
			}
		case j.class == clocked && remains[build]:
		case j.class == clockless && remains[clocked] && !fits(j, used[clockless], clocklessShare):
		case j.class == clocked && time.Now().Before(p.nextStart), !hasRoom(j):
			// A clockless job that waits holds up no build, and no job that it would give way to.
			if j.class == clocked || !remains[build] && !remains[clocked] {
				return nil
			}
		default:
			return j
		}
	}
	return nil
}

// weight is the job's cores, as far as this machine has them.
func (p *pool) weight(j *job) float64 { return min(j.cores, usedShare*p.cores) }
