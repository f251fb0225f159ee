package intake

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/credit"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// cluster is a backend that answers perStep calls in each step, the oldest first, and sheds as nodes do.
// It gives the door its verdicts.
type cluster struct {
	door  *Door
	tally credit.Tally
	queue []waiting
	// requests has one for each root.
	requests [][]byte
	// waited is that of the last answer, and longest the most since somebody cleared it.
	waited, longest time.Duration
}

type waiting struct {
	Ticket
	since time.Time
}

const step, perStep, shedAfter = 10 * time.Millisecond, 100, 500 * time.Millisecond

func newCluster() *cluster {
	c, keyring := new(cluster), &token.Keyring{Masters: map[uint16][]byte{0: make([]byte, 32)}}
	c.door = NewDoor(c)
	for root := range 20_000 {
		text := keyring.Mint(ident.Carrier{Birth: ident.NewRoot(fmt.Sprint("run-", root), 1)}, nil)
		c.requests = append(c.requests, must.Get(proto.Marshal(&apiv1.CommitRequest{Token: text})))
	}
	return c
}

func (c *cluster) Take(batch *Batch) {
	for _, call := range batch.Calls {
		c.queue = append(c.queue, waiting{call.Ticket, time.Now()})
	}
}

// kind is callers who offer perStep calls in each step, for one root or for any. It counts their answers.
type kind struct {
	op                       framing.Op
	manner                   Manner
	perStep                  int
	isOneRoot                bool
	served, refused, flushes int
}

func (k *kind) Answer(_ framing.Op, _ uint64, answer []byte) {
	if len(answer) == 0 {
		k.served++
	} else {
		k.refused++
	}
}
func (*kind) Leader(framing.Op, uint32, uint64) {}
func (k *kind) Flush()                          { k.flushes++ }
func (*kind) Gone() bool                        { return false }

func (c *cluster) offer(k *kind, on readloop.Worker) {
	root := 0
	if !k.isOneRoot {
		root = 1 + rand.N(len(c.requests)-1)
	}
	call := Call{Ticket: Ticket{Caller: k, Op: k.op}, Request: c.requests[root]}
	c.door.Take(&Batch{Manner: k.manner, Worker: on, Calls: []Call{call}})
}

// run counts from zero. In each step, all the calls of one kind come before any of the next.
func (c *cluster) run(lasts time.Duration, kinds ...*kind) {
	for _, k := range kinds {
		k.served, k.refused = 0, 0
	}
	c.longest = 0
	for range lasts / step {
		for _, k := range kinds {
			for range k.perStep {
				c.offer(k, nil)
			}
		}
		time.Sleep(step)
		var answers Answers
		for ; len(c.queue) > 0 && time.Since(c.queue[0].since) > shedAfter; c.queue = c.queue[1:] {
			answers.Refuse(&c.queue[0].Ticket, errFull)
		}
		for range min(perStep, len(c.queue)) {
			c.waited = time.Since(c.queue[0].since)
			answers.Give(&c.queue[0].Ticket, nil)
			c.queue, c.longest = c.queue[1:], max(c.longest, c.waited)
			if v, hasEnded := c.tally.End(time.Now()); hasEnded {
				c.door.NoteVerdict(v, time.Now())
			}
			c.tally.Add(credit.Of(c.waited, false))
		}
		answers.Flush()
	}
}

func commits(perStep int) *kind { return &kind{op: framing.Commit, perStep: perStep} }

// overload leaves the cluster with a settled limit.
func (c *cluster) overload(kinds ...*kind) {
	c.run(time.Second, commits(perStep/2))
	c.run(4*time.Second, kinds...)
}

func TestAnOverloadedEdgeKeepsItsClusterBusyAndTimelyAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, first, second := newCluster(), commits(2*perStep), commits(2*perStep)
		c.overload(first, second)
		c.run(3*time.Second, first, second)
		const capacity = int(3*time.Second/step) * perStep
		if first.served+second.served < capacity*9/10 || c.longest > 2*credit.LateAfter || !c.door.isStrained() {
			t.Errorf("%d and %d calls of %d were served, after up to %v",
				first.served, second.served, capacity, c.longest)
		}
		if second.served < first.served/2 {
			t.Errorf("the callers who come first got %d answers, and the others %d", first.served, second.served)
		}
		calm := commits(perStep * 8 / 10)
		c.run(time.Second, calm)
		if c.run(2*time.Second, calm); calm.refused > 0 || c.door.isLimited.Load() || c.door.isStrained() {
			t.Errorf("after the peak, %d calls were refused, and the limit is %d", calm.refused, c.door.limit.Bound())
		}
	})
}

func TestWorkThatHasBegunGoesFirstAndSpawnsLastButNoneIsShutOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, effects, spawns := newCluster(), commits(4*perStep), &kind{op: framing.Spawn, perStep: 4 * perStep}
		begun := &kind{op: framing.Commit, manner: Begun, perStep: 10}
		settlements, checks := &kind{op: framing.Settle, perStep: 5}, &kind{op: framing.Check, perStep: 5}
		c.overload(spawns, begun, effects, settlements, checks)
		c.run(3*time.Second, spawns, begun, effects, settlements, checks)
		if settlements.refused+checks.refused > 0 || begun.refused > begun.served/20 {
			t.Errorf("settlements got %+v, checks %+v, and work that had begun %+v", settlements, checks, begun)
		}
		if spawns.served > effects.served*2/3 || spawns.served < effects.served/20 {
			t.Errorf("%d effects were served, and %d spawns", effects.served, spawns.served)
		}
	})
}

func TestOnlyARootThatFloodsIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, others, flood := newCluster(), commits(perStep/5), commits(4*perStep)
		flood.isOneRoot = true
		c.overload(flood, others)
		c.run(3*time.Second, flood, others)
		if others.refused > 0 || flood.refused == 0 || c.longest > 2*credit.LateAfter ||
			!c.door.AdmitsProxied(nil, nil) {
			t.Errorf("the flood got %+v, and the others %+v after up to %v", flood, others, c.longest)
		}
	})
}

func TestWhatBringsALimit(t *testing.T) {
	verdicts := func(all ...credit.Verdict) func(*Door) {
		return func(d *Door) {
			for _, v := range all {
				d.NoteVerdict(v, time.Now())
			}
		}
	}
	for name, c := range map[string]struct {
		tell    func(*Door)
		periods int
		want    bool
	}{
		"late leaders":    {verdicts(credit.Late, credit.Late, credit.Timely), 10, true},
		"a stall":         {verdicts(credit.Late), credit.LastingPeriods - 1, false},
		"one late leader": {verdicts(credit.Timely, credit.Late, credit.Timely), 10, false},
		"slow upstreams":  {verdicts(credit.None), 10, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := NewDoor(nil)
			for range c.periods {
				time.Sleep(credit.Period)
				c.tell(d)
			}
			if got := d.isLimited.Load(); got != c.want {
				t.Errorf("after %s there is a limit: %v", name, got)
			}
		})
	}
}

type refuser struct {
	readloop.Worker
	refusals Refusals
	waited   time.Duration
}

func (r *refuser) Waited() time.Duration { return r.waited }
func (r *refuser) Refusals() *Refusals   { return &r.refusals }

func TestALoopGathersTheRefusalsOfAPipelinedCallerIntoOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, loop, k := newCluster(), new(refuser), commits(0)
		c.overload(commits(4 * perStep))
		for range 100 {
			c.offer(k, loop)
		}
		due := loop.refusals.Flush(time.Now())
		if k.refused < 10 || k.flushes > 0 || time.Until(due) != gatherFor {
			t.Fatalf("the caller has got %+v, and is due more at %v", k, due)
		}
		if next := loop.refusals.Flush(due); k.flushes != 1 || !next.IsZero() {
			t.Errorf("the caller has got %+v, and is due more at %v", k, next)
		}
	})
}

func (d *Door) haveBacklog(periods int) {
	for range periods {
		time.Sleep(credit.Period)
		d.NoteBacklog(time.Now())
	}
}

func TestMostNewWorkThatHasLainUnreadIsRefusedButNotAfterOneStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, loop := newCluster(), &refuser{waited: time.Second}
		effects, settlements := commits(0), &kind{op: framing.Settle}
		offer := func() {
			for range 1000 {
				c.offer(effects, loop)
				c.offer(settlements, loop)
			}
		}
		c.door.haveBacklog(4)
		if offer(); effects.refused > 0 {
			t.Errorf("after a stall, effects got %+v", effects)
		}
		c.door.haveBacklog(1)
		if offer(); effects.refused < 900 || effects.refused == 1000 || settlements.refused > 0 {
			t.Errorf("effects got %+v, and settlements %+v", effects, settlements)
		}
	})
}

func TestNoLotIsLostLongAfterAnOverloadThatEndedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, later := newCluster(), commits(perStep/2)
		c.overload(commits(16 * perStep))
		var answers Answers
		for i := range c.queue {
			answers.Give(&c.queue[i].Ticket, nil)
		}
		answers.Flush()
		c.queue = nil
		time.Sleep(time.Minute)
		if c.run(step, later); later.refused > 0 {
			t.Errorf("the next calls got %+v", later)
		}
	})
}

// hurried is the socket of a caller that never pauses.
type hurried struct{ net.Conn }

func (hurried) Silence() (time.Duration, bool) { return 0, true }

func TestAnotherRootsBacklogGetsNoCallerRefusedForNotPausing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, _ := net.Pipe()
		r := newRig()
		conn := r.pool.Add(hurried{socket})
		for range 20 {
			r.door.haveBacklog(5)
			if !r.door.isStrained() || !r.door.AdmitsProxied(conn, nil) {
				t.Fatal("the call is refused, or the edge is not overloaded")
			}
		}
	})
}
