//go:build linux && amd64

package main

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/experiments/roofline/sys"
)

// load plays the agents, the operator and the upstreams, and judges what they are told.
type load struct {
	endpoints []*endpoint
	cores     []core
	agents    []*agent
	operator  *operator
	payloads  [1 << 12][]byte
	digests   [1 << 12][32]byte
	// zipf has each root in proportion to its weight.
	zipf         []uint16
	acknowledged [roots]atomic.Bool
	wrong        atomic.Int64
	busy         float64
}

func rootName(i uint16) (n name) {
	copy(n[:], "agent-run-")
	le.PutUint16(n[14:], i)
	return n
}

func rootNumber(n []byte) uint16 { return le.Uint16(n[14:]) }

func (l *load) expect(ok bool, what string) {
	if !ok && l.wrong.Add(1) < 5 {
		fmt.Fprintln(os.Stderr, "wrong:", what)
	}
}

func newLoad(ends [][]*os.File) *load {
	l, random := &load{endpoints: make([]*endpoint, len(ends)-upstreamID())}, rand.New(rand.NewPCG(1, 1))
	var all sync.WaitGroup
	for i := range l.endpoints {
		all.Go(func() { l.endpoints[i] = connect(upstreamID()+i, ends[upstreamID()+i], false) })
	}
	for i := range l.payloads {
		l.payloads[i] = make([]byte, min(max(int(128*math.Exp(0.894*random.NormFloat64())), 20), 4096))
		sys.Must(rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(l.payloads[i]))
		l.digests[i] = sha256.Sum256(l.payloads[i])
	}
	for root := range uint16(roots) {
		l.zipf = append(l.zipf, slices.Repeat([]uint16{root}, int(2*roots/(float64(root)+1)+0.5))...)
	}
	all.Wait()
	l.operator = &operator{load: l, endpoint: l.endpoints[1], order: random.Perm(roots), certified: map[uint16]uint32{}}
	l.cores = []core{&upstream{l, l.endpoints[0]}, l.operator}
	for c, e := range l.endpoints[2:] {
		a := &agent{load: l, endpoint: e, number: c, random: rand.New(rand.NewPCG(2, uint64(c)))}
		n := int(*rate*(*seconds+1)*1.1)/(*clients) + 1<<16
		a.sent, a.waits = sys.Table[sent](n, true)[:1], sys.Table[wait](n, true)[:0]
		for s := range *services {
			a.signers, a.arrivals = append(a.signers, newSigner(s)), append(a.arrivals, 0)
		}
		// Each connection has its own phase, except that a node which gathers needs its peers to get work when it does.
		for i := range e.links {
			phase := (float64(c) + float64(i)/float64(len(e.links))) / float64(*clients)
			if *gather > 0 {
				phase = float64(c) / float64(*clients)
			}
			a.sendAt = append(a.sendAt, int64(phase*float64(*linger)))
		}
		l.agents, l.cores = append(l.agents, a), append(l.cores, a)
	}
	return l
}

func (l *load) run() {
	var all sync.WaitGroup
	for i, e := range l.endpoints {
		all.Go(func() { e.run(l.cores[i]) })
	}
	for _, at := range []int64{start + warmUp, end} {
		time.Sleep(time.Duration(at - sys.Now()))
		own, _ := sys.Usage()
		l.busy = sys.CoresBusy() - own - l.busy
	}
	all.Wait()
}

type upstream struct {
	*load
	*endpoint
}

func (u *upstream) frame(from *link, _ uint32, body []byte) {
	c := &sys.Cast[call](body)[0]
	u.expect(!u.acknowledged[rootNumber(c.Root[:])].Load(), "an upstream was called after the acknowledgement")
	from.send(fCalled, sys.BytesOf(c))
}

func (u *upstream) step(int64) int64 { u.flush(); return never }

type operator struct {
	*load
	*endpoint
	order       []int
	next        int
	due         [roots]int64
	acks, certs []int64
	certified   map[uint16]uint32
}

func (o *operator) step(now int64) int64 {
	for ; *revokes > 0; o.next++ {
		// The jitter keeps revokes out of step with the clients' messages.
		due := start + warmUp + int64((float64(o.next)+float64(o.order[o.next]%100)/200)*1e9 / *revokes)
		if due > end {
			break
		} else if due > now {
			return due
		}
		root := rootName(uint16(o.order[o.next]))
		o.due[o.order[o.next]] = due
		o.links[0].send(fRevoke, root[:])
		o.flush()
	}
	return never
}

func (o *operator) frame(_ *link, kind uint32, body []byte) {
	root := rootNumber(body)
	if took := sys.Now() - o.due[root]; kind == fAcknowledged {
		o.acknowledged[root].Store(true)
		o.acks = append(o.acks, took)
	} else {
		o.certs, o.certified[root] = append(o.certs, took), le.Uint32(body[16:])
	}
}

// sent is an effect. A replay names the first attempt, and a probe is sent after its root's acknowledgement.
type sent struct {
	due                     int64
	first, row              uint32
	root, carrier, payload  uint16
	service                 uint8
	probe, forged, answered bool
}

// wait is a live effect's latency in microseconds, and whether its service is external.
type wait struct{ micros, external int32 }

type agent struct {
	*load
	*endpoint
	number           int
	random           *rand.Rand
	signers          []*signer
	arrivals, sendAt []int64
	sent             []sent
	waits            []wait
	accepted         [roots]uint32
	request          request
}

// step sends each node, at its turn, the Poisson arrivals that have come due since the last.
func (a *agent) step(now int64) (wakeAt int64) {
	wakeAt = never
	for i, l := range a.links {
		if at := start + a.sendAt[i]; at <= now && at < end+int64(*linger) {
			for s := range *services {
				for members(s)[0] == l.id && start+a.arrivals[s] < min(now, end) {
					a.send(l, s, start+a.arrivals[s])
					a.arrivals[s] += int64(a.random.ExpFloat64() * 1e9 * float64(*clients) / (*rate * shares()[s]))
				}
			}
			a.sendAt[i] += (now - at + int64(*linger)) / int64(*linger) * int64(*linger)
		}
		if at := start + a.sendAt[i]; at < end+int64(*linger) {
			wakeAt = min(wakeAt, at)
		}
	}
	a.flush()
	return wakeAt
}

var shares = sync.OnceValue(func() (all []float64) {
	for s := range *services {
		all = append(all, share(s))
	}
	return all
})

func (a *agent) send(to *link, service int, due int64) {
	r, id := a.random, uint32(len(a.sent))
	u := r.Float64()
	e := sent{due: due, first: id, root: a.zipf[r.IntN(len(a.zipf))], carrier: uint16(u * u * carriers),
		payload: uint16(r.IntN(len(a.payloads))), service: uint8(service), forged: r.IntN(10000) == 0}
	for a.acknowledged[e.root].Load() && !e.probe {
		if e.probe = r.IntN(10) == 0; !e.probe {
			e.root = a.zipf[r.IntN(len(a.zipf))]
		}
	}
	for tries, replay := 0, r.IntN(100) == 0; replay && tries < 100; tries++ {
		if old := a.sent[r.Uint32N(id)]; old.row != 0 && old.service == e.service {
			e, replay = old, false
			e.due, e.answered = due, false
		}
	}
	a.sent = append(a.sent, e)
	a.request.ID, a.request.Service = id, uint32(service)
	le.PutUint64(a.request.Key[:], uint64(e.first)<<16|uint64(a.number))
	a.signers[service].mint(a.request.Token[:], rootName(e.root), uint32(e.carrier))
	if e.forged {
		newSigner(*services).mint(a.request.Token[:], rootName(e.root), uint32(e.carrier))
	}
	to.send(fEffect, sys.BytesOf(&a.request), a.payloads[e.payload])
}

func (a *agent) frame(_ *link, _ uint32, body []byte) {
	got := &sys.Cast[answer](body)[0]
	e := &a.sent[got.ID]
	a.expect(!e.answered, "two answers")
	switch e.answered = true; {
	case e.forged:
		a.expect(got.Status == kRefused, "a forged token was taken")
	case e.first != got.ID:
		a.expect(got.Status == kReplayed && got.Row == e.row, "a replay did not get the first receipt")
	case e.probe:
		a.expect(got.Status == kRevoked, "an effect was accepted after the acknowledgement")
	case got.Status == kRevoked:
		e.row = 0 // It raced with a revoke, which print confirms.
	default:
		a.expect(got.Status == kEffect && got.Digest == a.digests[e.payload], "a bad receipt")
		e.row = got.Row
		a.accepted[e.root]++
		if e.due >= start+warmUp {
			a.waits = append(a.waits, wait{int32((sys.Now() - e.due) / 1e3), int32(*external >> e.service & 1)})
		}
	}
}

func (l *load) print(reports []report) {
	var live, outside []int64
	unanswered := 0
	for _, a := range l.agents {
		for _, w := range a.waits {
			if live = append(live, int64(w.micros)*1e3); w.external == 1 {
				outside = append(outside, int64(w.micros)*1e3)
			}
		}
		for _, e := range a.sent[1:] {
			if !e.answered {
				unanswered++
			}
			l.expect(!e.answered || e.row != 0 || e.forged || l.operator.due[e.root] != 0, "a live root was refused")
		}
	}
	for root, rows := range l.operator.certified {
		for _, a := range l.agents {
			rows -= a.accepted[root]
		}
		l.expect(rows == 0 || unanswered > 0, "a certificate's count differs from the receipts")
	}
	l.expect(len(l.operator.certs) == l.operator.next, "a revoke has no certificate")
	var sum counts
	for _, r := range reports {
		for group, checksum := range r.Sums {
			l.expect(checksum == reports[members(group)[0]].Sums[group] || unanswered > 0, "replicas differ")
		}
		for i := range sys.Cast[float64](sys.BytesOf(&sum)) {
			at := func(c *counts) *float64 { return &sys.Cast[float64](sys.BytesOf(c))[i] }
			*at(&sum) += *at(&r.To) - *at(&r.From)
		}
	}
	ms := func(nanos []int64) string {
		if slices.Sort(nanos); len(nanos) == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f/%.1f", float64(nanos[len(nanos)/2])/1e6, float64(nanos[len(nanos)*99/100])/1e6)
	}
	n := float64(len(live))
	fmt.Printf("%.0f/s | µs for an effect: cpu %.2f cores %.2f | ", n / *seconds, sum.CPU/n, l.busy/n)
	fmt.Printf("p50/p99 ms: live %s external %s ack %s cert %s | ",
		ms(live), ms(outside), ms(l.operator.acks), ms(l.operator.certs))
	fmt.Printf("a second: entries %.0f syncs %.0f messages %.0f switches %.0f | ",
		sum.Entries / *seconds, sum.Syncs / *seconds, sum.Messages / *seconds, sum.Switches / *seconds)
	fmt.Printf("wrong %d unanswered %d | %s\n", l.wrong.Load(), unanswered, strings.Join(os.Args[1:], " "))
}
