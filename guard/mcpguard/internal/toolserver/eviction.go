package toolserver

import (
	"cmp"
	"time"

	"github.com/rootfence/rootfence/ident"
)

// need is what would be lost with a process, from the least to the most.
type need int

const (
	// keepsState has nothing under way.
	keepsState need = iota
	// inDoubt had a call or a task that ended with no result. The process has nothing more to say of it.
	inDoubt
	// betweenRounds has asked for input, and may be the only one that can take the call's next round.
	betweenRounds
	// busy has a call or a task, whose outcome only it can tell. That goes for a revoked root's too.
	busy
)

func (p *rootProcess) need() need {
	switch {
	case p.users > 0, len(p.tasks) > 0:
		return busy
	case time.Since(p.askedAt) < maxSessionIdle:
		return betweenRounds
	case p.mayWork:
		return inDoubt
	}
	return keepsState
}

// leastNeeded returns the process to end for another root's, or nil if all are busy.
func (t *rootProcesses) leastNeeded() (least *rootProcess) {
	for _, p := range t.byRoot {
		if p.need() != busy && !t.awaitsRound(p) &&
			(least == nil || cmp.Or(cmp.Compare(p.need(), least.need()), p.lastUsed.Compare(least.lastUsed)) < 0) {
			least = p
		}
	}
	return least
}

// noteRound counts a call that asks for input, until its next round comes.
func (t *rootProcesses) noteRound(p *rootProcess, carrier ident.Carrier, request Request, reply Reply) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(p.askedAt) >= t.server.timeout {
		clear(p.rounds)
	}
	if request.Params.Has("requestState") || request.Params.Has("inputResponses") {
		if p.rounds[carrier]--; p.rounds[carrier] <= 0 {
			delete(p.rounds, carrier)
		}
	}
	if reply.Result().AsksForInput() {
		p.askedAt = time.Now()
		p.rounds[carrier]++
	}
}

// awaitsRound lets a live carrier keep its process between two rounds for as long as it could with one slow call.
func (t *rootProcesses) awaitsRound(p *rootProcess) bool {
	for carrier := range p.rounds {
		if p.tokens[carrier] != "" {
			return time.Since(p.askedAt) < t.server.timeout
		}
	}
	return false
}
