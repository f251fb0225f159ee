package replica

import "slices"

// maxOffloaded is how many jobs of a class run at once for one group. Urgent ones wait only for those of
// an earlier leadership, since a service's code must not run twice at once for one partition.
var maxOffloaded = map[Priority]int{Normal: 8, Background: 2}

// offloads is the jobs that one machine's Roles have handed to other goroutines.
type offloads struct {
	classes [Background + 1]offloadClass
	// current counts the jobs since the last checkpoint began.
	current *offloadRound
}

type offloadClass struct {
	running int
	// startedBy is the leadership that has last started one.
	startedBy *leadership
	waiting   []offloaded
}

type offloaded struct {
	owner     *leadership
	round     *offloadRound
	job, done func()
}

// offloadRound is the jobs that were handed over between two checkpoints.
type offloadRound struct {
	unfinished int
	// then writes the second of those checkpoints.
	then func()
}

func (l *leadership) Offload(priority Priority, job, done func()) {
	o := &l.r.offloads
	if o.current == nil {
		o.current = &offloadRound{}
	}
	o.current.unfinished++
	class := &o.classes[priority]
	class.waiting = append(class.waiting, offloaded{l, o.current, job, done})
	l.r.startOffloaded(priority)
}

func (r *replica) startOffloaded(priority Priority) {
	class, start := &r.offloads.classes[priority], r.node.shell.Background
	if priority == Urgent {
		start = r.node.shell.Compute
	}
	for len(class.waiting) > 0 && (priority == Urgent || class.running < maxOffloaded[priority]) {
		next := class.waiting[0]
		if priority == Urgent && class.running > 0 && next.owner == r.leadership && next.owner != class.startedBy {
			return
		}
		class.waiting = slices.Delete(class.waiting, 0, 1)
		if next.owner != r.leadership {
			next.round.finishOne()
			continue
		}
		class.running, class.startedBy = class.running+1, next.owner
		r.startJob(start, func() error {
			next.job()
			return nil
		}, func() {
			class.running--
			next.round.finishOne()
			r.startOffloaded(priority)
			if next.owner == r.leadership {
				next.done()
			}
		})
	}
}

func (round *offloadRound) finishOne() {
	if round.unfinished--; round.unfinished == 0 && round.then != nil {
		round.then()
	}
}

// after runs write once every job so far has ended. Otherwise a checkpoint could
// delete a record that a slow job was told to read, and the store would pass for damaged.
func (o *offloads) after(write func()) {
	round := o.current
	o.current = nil
	if round == nil || round.unfinished == 0 {
		write()
	} else {
		round.then = write
	}
}
