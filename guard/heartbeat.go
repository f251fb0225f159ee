package guard

import (
	"context"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
)

// heartbeatInterval keeps a holder's silence under the second after which the sink may call a resolver.
const heartbeatInterval = 300 * time.Millisecond

// heartbeat checks the permits of slow acts again and again, which tells the sink that
// their holder is alive. One timer serves them all, and a quick act never meets it.
type heartbeat struct {
	sink Sink
	life context.Context
	end  context.CancelFunc

	mu     sync.Mutex
	acts   []*slowAct
	armed  bool
	checks sync.WaitGroup
}

type slowAct struct {
	permit string
	// position is its place in heartbeat.acts.
	position int
	// seen is set by the first beat that finds the act, so the second is the first to check it.
	seen, checking bool
	// fenced is made when the act first asks for it.
	fenced     context.Context
	noteFenced context.CancelFunc
	heartbeat  *heartbeat
}

// whenFenced returns a context that ends once a check has found the permit's root fenced.
func (a *slowAct) whenFenced() context.Context {
	a.heartbeat.mu.Lock()
	defer a.heartbeat.mu.Unlock()
	if a.fenced == nil {
		a.seen = true
		a.fenced, a.noteFenced = context.WithCancel(context.Background())
	}
	return a.fenced
}

func newHeartbeat(sink Sink) *heartbeat {
	life, end := context.WithCancel(context.Background())
	return &heartbeat{sink: sink, life: life, end: end}
}

func (p *heartbeat) add(permit string) *slowAct {
	a := &slowAct{permit: permit, heartbeat: p}
	p.mu.Lock()
	defer p.mu.Unlock()
	a.position, p.acts = len(p.acts), append(p.acts, a)
	if !p.armed {
		p.armed = true
		time.AfterFunc(heartbeatInterval, p.beat)
	}
	return a
}

func (p *heartbeat) remove(a *slowAct) {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.acts) - 1
	p.acts[last].position = a.position
	p.acts[a.position], p.acts[last] = p.acts[last], nil
	p.acts = p.acts[:last]
}

func (p *heartbeat) beat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.armed = len(p.acts) > 0 && p.life.Err() == nil
	if !p.armed {
		return
	}
	time.AfterFunc(heartbeatInterval, p.beat)
	for _, a := range p.acts {
		if a.seen && !a.checking {
			a.checking = true
			p.checks.Go(func() { p.check(a) })
		}
		a.seen = true
	}
}

func (p *heartbeat) check(a *slowAct) {
	// The act has begun, so no answer stops it.
	answer, _ := p.sink.CheckPermit(p.life, &apiv1.CheckPermitRequest{Permit: a.permit})
	p.mu.Lock()
	defer p.mu.Unlock()
	if answer.GetFenced() && a.fenced != nil {
		a.noteFenced()
	}
	a.checking = false
}

func (p *heartbeat) close() {
	p.mu.Lock()
	p.end()
	p.mu.Unlock()
	p.checks.Wait()
}
