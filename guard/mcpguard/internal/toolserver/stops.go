package toolserver

import (
	"maps"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
)

// A tool may leave a thread or a timer in the server, which nothing outside can see. So the stop of a carrier that
// has called one ends the process, as the revoke of its root does.
// No permit stands for such work, so the end can wait for all the siblings' work. A seal spares the process.

// stopChecks is how many of a process's callers the sink is asked about in each rootCheckInterval.
const stopChecks = 8

func (t *rootProcesses) noteCaller(p *rootProcess, client Client) {
	if t.server.noHelpers {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	p.callers[client.Carrier] = client.Token
}

// watchStops returns when the process has ended.
func (t *rootProcesses) watchStops(p *rootProcess) {
	for pause.For(p.life, rootCheckInterval) {
		t.mu.Lock()
		callers := maps.Clone(p.callers)
		t.mu.Unlock()
		checked := 0
		for carrier, token := range callers {
			t.checkCaller(p, carrier, token)
			if checked++; checked%stopChecks == 0 && !pause.For(p.life, rootCheckInterval) {
				return
			}
		}
	}
}

// checkCaller notes a caller's stop. It forgets a caller that has ended, and the rounds that it can no longer send.
func (t *rootProcesses) checkCaller(p *rootProcess, carrier ident.Carrier, token string) {
	if !t.server.sink.IsRevoked(p.life, token) {
		return
	}
	stopped, err := t.server.sink.IsStopped(p.life, token)
	if err != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(p.callers, carrier)
	delete(p.rounds, carrier)
	if stopped {
		p.stopped[carrier] = true
	}
}

// endIfSpent begins the end of a spent process, at a moment when that cuts off nobody's work.
// It needs the table's lock.
func (t *rootProcesses) endIfSpent(p *rootProcess) {
	if p == nil || len(p.stopped) == 0 || p.users+p.looks+len(p.tasks)+len(p.holds) > 0 || t.awaitsRound(p) {
		return
	}
	for _, carrier := range p.unfinished {
		if !p.stopped[carrier] {
			return
		}
	}
	p.ending = true
}

// beginCall keeps a spent process until endCall, also if the call times out or gets an error that lets it work on.
func (t *rootProcesses) beginCall(p *rootProcess, s *spare, carrier ident.Carrier) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.unfinished[s] = carrier
}

func (t *rootProcesses) endCall(p *rootProcess, s *spare) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(p.unfinished, s)
}

// beginLook keeps a spent process from the end of a call or a task until the helpers that it has left have a hold.
func (t *rootProcesses) beginLook(p *rootProcess) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.looks++
}

func (t *rootProcesses) endLook(p *rootProcess) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.looks--
}
