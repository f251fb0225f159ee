package toolserver

import (
	"maps"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
)

// A tool may leave a thread or a timer in the server, which nothing outside can see. So the stop of a carrier that
// has called one ends the process, as the revoke of its root does.
// No permit stands for such work, and a seal spares it.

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
			if t.isStopped(p, carrier, token) {
				t.outlastTasks(p)
				t.kill(p)
				return
			}
			if checked++; checked%stopChecks == 0 && !pause.For(p.life, rootCheckInterval) {
				return
			}
		}
	}
}

// isStopped forgets a caller that has ended in another way.
func (t *rootProcesses) isStopped(p *rootProcess, carrier ident.Carrier, token string) bool {
	if !t.server.sink.IsRevoked(p.life, token) {
		return false
	}
	stopped, err := t.server.sink.IsStopped(p.life, token)
	if err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(p.callers, carrier)
	}
	return stopped
}

// outlastTasks waits for the tasks that run now. They put off the kill anyway, so siblings keep the process so long.
func (t *rootProcesses) outlastTasks(p *rootProcess) {
	t.mu.Lock()
	defer t.mu.Unlock()
	running := slices.Collect(maps.Keys(p.tasks))
	for p.life.Err() == nil && slices.ContainsFunc(running, func(id string) bool { return p.tasks[id] }) {
		t.mu.Unlock()
		pause.For(p.life, rootCheckInterval)
		t.mu.Lock()
	}
}
