package load

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// ratePerSender is what one goroutine sends with time to spare. The number of senders
// follows from the workload alone, so a seed means the same due times on any machine.
// With many callers, a sender makes each one's system call itself, which can take 60 µs if it has to wake a core.
const ratePerSender, thinRatePerSender = 25_000, 8_000

// poisson starts goroutines that call send for each arrival between from and until.
func (g *Generator) poisson(stream, n int, rate float64, from, until record.Time, send func(*lookahead, record.Time)) {
	senders := int(math.Ceil(rate / ratePerSender))
	if g.w.UsesEdges() && stream != streamOverloadEffects && stream != streamOverloadSpawns {
		senders = int(math.Ceil(rate / thinRatePerSender))
	}
	for index := range senders {
		// Arrivals have their own stream, since what send draws depends on which roots are live.
		ahead := &lookahead{g: g, rng: g.random(stream, n<<24|index), noTokens: stream == streamOverloadEffects}
		arrivals := fork(ahead.rng)
		g.busy.Go(func() {
			gap, now := float64(time.Second)*float64(senders)/rate, record.Time(0)
			for at := float64(from) + arrivals.ExpFloat64()*gap; at < float64(until) &&
				g.ctx.Err() == nil; at += arrivals.ExpFloat64() * gap {
				due := record.Time(at)
				if due > now {
					now = g.rec.Now()
					if due > now {
						g.pause(max(due-now, tick))
					}
				}
				send(ahead, due)
			}
		})
	}
}

// pause sleeps. Only a long sleep is worth the cost of watching the context.
func (g *Generator) pause(d time.Duration) {
	if d < firstPause {
		time.Sleep(d)
	} else {
		g.rec.SleepUntil(g.ctx, g.rec.Now()+d)
	}
}

// closedLoop keeps inFlight requests going, for as long as more says so. Send
// must call its last argument when its request has ended, and may draw senders ahead.
func (g *Generator) closedLoop(
	stream, inFlight int, more func(index, senders, sent int) bool, send func(*lookahead, func()),
) {
	const perSender = 1024
	senders := min((inFlight+perSender-1)/perSender, max(runtime.GOMAXPROCS(0)/2, 1))
	for index := range senders {
		g.busy.Go(func() {
			ahead := &lookahead{g: g, rng: g.random(stream, index)}
			window := make(chan struct{}, (inFlight+index)/senders)
			release := func() { <-window }
			for sent := 0; more(index, senders, sent) && g.ctx.Err() == nil; sent++ {
				window <- struct{}{}
				send(ahead, release)
			}
		})
	}
}

// newEffect adds an effect to the record, and draws its service and size.
func (g *Generator) newEffect(
	rng *rand.Rand, class record.Class, r *root, carrier record.CarrierID, due record.Time,
) (record.EffectID, *record.Effect) {
	return g.newEffectAt(r.reach.draw(rng), rng, class, r, carrier, due)
}

func (g *Generator) newEffectAt(
	service int, rng *rand.Rand, class record.Class, r *root, carrier record.CarrierID, due record.Time,
) (record.EffectID, *record.Effect) {
	id, e := g.rec.Effects.Add()
	e.Carrier, e.Root, e.Due = carrier, r.id, due
	e.Describe(class, service, payloadSize(rng, g.w.PayloadBytes.Low, g.w.PayloadBytes.High))
	return id, e
}

// History commits the workload's history as fast as the product takes it.
func (g *Generator) History() error {
	if g.w.HistoryEffects == 0 {
		return nil
	}
	if g.ranks.first(0, hasWorkers) == nil {
		return errors.New("history_effects needs carriers, and no root drew any; raise start_carriers")
	}
	more := func(index, senders, sent int) bool { return sent*senders+index < g.w.HistoryEffects }
	g.closedLoop(streamHistory, 512*runtime.GOMAXPROCS(0), more, func(ahead *lookahead, done func()) {
		s := ahead.next()
		if s.worker == record.NoCarrier {
			s.root = g.ranks.any(ahead.rng, hasWorkers)
			s.worker = g.worker(ahead.rng, s.root)
		}
		id, e := g.newEffect(ahead.rng, record.History, s.root, s.worker, g.rec.Now())
		g.deliver(id, &e.Reply, untilDone, "", func() {
			if e.Answer != record.Confirmed {
				g.stop(errors.New("an effect of the history was never confirmed; see the nodes' logs"))
			}
			done()
		})
	})
	g.busy.Wait()
	return context.Cause(g.ctx)
}

func (g *Generator) startLive() {
	if g.InFlight == 0 {
		g.poisson(streamLive, 0, g.w.EffectsPerSecond, g.rec.Start, g.rec.End, g.sendDue)
		return
	}
	g.later(g.rec.Start, func() {
		more := func(_, _, _ int) bool { return g.rec.Now() < g.rec.End }
		g.closedLoop(streamLive, g.InFlight, more, func(ahead *lookahead, done func()) {
			g.sendLive(ahead.rng, ahead.next(), g.rec.Now(), done)
		})
	})
}

func (g *Generator) startPeaks() {
	for n, p := range g.w.Peaks {
		from := g.rec.Start + p.At.Duration()
		until := min(from+p.For.Duration(), g.rec.End)
		g.poisson(streamPeak, n, p.EffectsPerSecond, from, until, g.sendDue)
	}
}

func (g *Generator) sendDue(ahead *lookahead, due record.Time) {
	g.sendLive(ahead.rng, ahead.next(), due, nil)
}

// sendLive offers one live effect, from the sender if that has been drawn. If no root is live, it waits for one.
// Then may be nil.
func (g *Generator) sendLive(rng *rand.Rand, s sender, due record.Time, then func()) {
	oneShot := chance(rng, g.w.OneShotFraction)
	replayAt := record.Never
	if chance(rng, g.w.ReplayFraction) {
		replayAt = due + between(rng, g.w.ReplayDelay.Low.Duration(), g.w.ReplayDelay.High.Duration())
	}
	for ; ; s = nobody {
		r := s.root
		if r == nil {
			r = g.ranks.draw(rng)
		}
		switch {
		case r == nil && (g.rec.Now() >= g.rec.End || g.ctx.Err() != nil):
			g.unplaced.Add(1)
			if then != nil {
				then()
			}
			return
		case r == nil:
			time.Sleep(time.Millisecond)
		case oneShot && !g.awaitsStormWhenFull(r) || !hasWorkers(r):
			if g.sendOneShot(rng, r, due, replayAt, then) {
				return
			}
		default:
			if s.worker == record.NoCarrier {
				s.worker = g.worker(rng, r)
			}
			id, _ := g.newEffect(rng, classOf(r), r, s.worker, due)
			g.sendAndRepeat(id, replayAt, then)
			return
		}
	}
}

func classOf(r *root) record.Class {
	if r.surges.Load() > 0 {
		return record.Surge
	}
	return record.Live
}

// sendAndRepeat delivers a live effect, and arranges its replay and redeliveries.
func (g *Generator) sendAndRepeat(id record.EffectID, replayAt record.Time, then func()) {
	e := g.rec.Effects.At(id)
	under := e.Root
	if replayAt != record.Never {
		g.during(replayAt, func() { g.replay(id, under, g.anySink(e.Service()), once, nil) })
	}
	for i := range g.w.Faults {
		if f := &g.w.Faults[i]; hitsWorker(f, id) {
			from, until := g.span(f)
			if now := g.rec.Now(); now >= from-f.Redeliver.Duration() && now < from {
				g.later(until, func() { g.replay(id, under, "", once, nil) })
			}
		}
	}
	g.deliver(id, &e.Reply, liveAttempts, "", then)
}

func (g *Generator) anySink(service int) string {
	nodes := g.services[service].nodes
	return nodes[rand.IntN(len(nodes))]
}

func (g *Generator) replay(id record.EffectID, under record.RootID, node string, attempts int, then func()) {
	_, replay := g.rec.Replays.Add()
	replay.Of, replay.Root = id, under
	g.deliver(id, &replay.Reply, attempts, node, then)
}

// awaitsStormWhenFull reports whether a storm has picked the root, which has no room for another carrier.
// Such a root goes on with the carriers that it has. Or the busiest roots would be idle by their revokes.
func (g *Generator) awaitsStormWhenFull(r *root) bool {
	if !r.revoking.Load() || !hasWorkers(r) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.created >= g.w.CarriersPerRoot && !r.retired
}

// sendOneShot creates a carrier and uses it once. It returns false if the root has no room for it.
func (g *Generator) sendOneShot(rng *rand.Rand, r *root, due, replayAt record.Time, then func()) bool {
	r.mu.Lock()
	room := r.created < g.w.CarriersPerRoot
	if room {
		r.created++
		r.open++
	}
	full, parent := r.created >= g.w.CarriersPerRoot, r.parents[rng.IntN(len(r.parents))]
	r.mu.Unlock()
	if full && !g.awaitsStormWhenFull(r) && g.retire(r) {
		g.replace(r.rank)
	}
	if !room {
		g.endOneShots(r, 0)
		return false
	}
	carrier := g.tokens.addCarriers(g.rec, 1)
	g.describeCarrier(carrier, r, parent)
	id, e := g.newEffect(rng, classOf(r), r, carrier, due)
	end := func() {
		g.endOneShots(r, 1)
		if then != nil {
			then()
		}
	}
	finishes := g.w.FinishFraction > 0 && chance(rng, g.w.FinishFraction)
	g.spawnFor(e, r, func(err error) {
		if err != nil {
			e.Done = g.rec.Now()
			end()
			return
		}
		// The child of a parent that has just been rebound belongs to the successor.
		e.Root = g.rec.Carriers.At(carrier).Root
		if finishes {
			g.sendAndRepeat(id, replayAt, func() {
				if e.Answer == record.Confirmed { // Otherwise a replay may yet be its first effect.
					g.finishCarrier(r, carrier, end)
				} else {
					end()
				}
			})
			return
		}
		if e.Root == r.id {
			r.mu.Lock()
			g.admit(r, carrier)
			r.mu.Unlock()
		}
		g.sendAndRepeat(id, replayAt, end)
	})
	return true
}

// endOneShots notes that n one-shot effects have ended. After a full root's last, its run is over.
func (g *Generator) endOneShots(r *root, n int) {
	r.mu.Lock()
	r.open -= n
	finished := r.open == 0 && r.created >= g.w.CarriersPerRoot
	r.mu.Unlock()
	if finished && r.revoking.CompareAndSwap(false, true) {
		g.finish(r)
	}
}
