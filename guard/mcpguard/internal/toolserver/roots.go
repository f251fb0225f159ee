package toolserver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/ident"
)

// rootCheckInterval is how often the sink is asked whether a root still needs its process.
const rootCheckInterval = 200 * time.Millisecond

var errNoRoom = fmt.Errorf("%w: each of its processes is busy for another root; try again", ErrNotSent)

// rootProcess is the run of a command that serves one root's carriers, and no other's.
type rootProcess struct {
	root ident.Root
	// ready is closed once link or err is set, and gone once the process has ended.
	ready, gone chan struct{}
	link        *link
	err         error
	life        context.Context
	end         context.CancelFunc
	// shared means that it is the one that serves all roots instead.
	shared bool
	// ownTools means that it has announced a change to its tools.
	ownTools atomic.Bool

	// The table's lock guards the rest.
	users    int
	lastUsed time.Time
	// leaving counts the users that will send nothing, and only wait until its start is over.
	leaving int
	// looks counts the calls and tasks that are over, and whose helpers may have no hold yet.
	looks int
	// mayWork means that a task or a call with no result may still run in it.
	mayWork bool
	// askedAt is when it last answered input_required.
	askedAt time.Time
	// rounds counts each carrier's calls that have asked for input, and whose next round has not come.
	rounds map[ident.Carrier]int
	// tasks has the ids of those that may run, as long as the server has not called them failed or cancelled.
	tasks map[string]bool
	// tokens has the carriers that have used it and are not known to be revoked.
	tokens map[ident.Carrier]string
	// callers has the tokens of the carriers that may have left work in it, until watchStops knows how they ended.
	callers map[ident.Carrier]string
	// stopped has those that an operator has stopped. With any, the process is spent: it is to end once nothing is
	// under way in it. No fence waits for that, so it still takes calls.
	stopped map[ident.Carrier]bool
	// unfinished has the carrier of each call that the server may still be at, and whose permit is open.
	unfinished map[*spare]ident.Carrier
	// effects counts each carrier's calls under way that hold a revoke, and holds has its permit for helpers.
	effects map[ident.Carrier]int
	holds   map[ident.Carrier]*hold
	// holdsAside are those that a fence has met at a shared process. They cover no later call.
	holdsAside []*hold
	// ending means that its helpers have lost their authority. It takes no more calls, and is killed after the last.
	ending bool
}

func newRootProcess(serverLife context.Context, root ident.Root) *rootProcess {
	p := &rootProcess{
		root: root, ready: make(chan struct{}), gone: make(chan struct{}),
		tokens: map[ident.Carrier]string{}, callers: map[ident.Carrier]string{}, tasks: map[string]bool{},
		effects: map[ident.Carrier]int{}, holds: map[ident.Carrier]*hold{}, rounds: map[ident.Carrier]int{},
		stopped: map[ident.Carrier]bool{}, unfinished: map[*spare]ident.Carrier{},
	}
	p.life, p.end = context.WithCancel(serverLife)
	return p
}

func (p *rootProcess) started() bool {
	select {
	case <-p.ready:
		return p.err == nil
	default:
		return false
	}
}

// rootProcesses is the table of a command's processes. Only an admitted call adds to it.
type rootProcesses struct {
	server *Server
	limit  int

	mu     sync.Mutex
	byRoot map[ident.Root]*rootProcess
	// retired has those that are ending, and have left byRoot.
	retired map[*rootProcess]bool
	// running has the processes by their link's run, until they have ended with all their helpers.
	running map[string]*rootProcess
	// lostUpTo has, by root, the Number of the last session that began before the root lost a process.
	lostUpTo recent.Map[uint64]
	// untold has the carriers that have yet to hear of such a loss.
	untold recent.Map[bool]
	// leftHelpers has the runs that have ended with no proof that their helpers have.
	leftHelpers recent.Map[bool]
	// sharersTokens has those of the carriers that have begun a task at a shared process.
	sharersTokens recent.Map[string]
	// spares has each *spare by the attempt of its call, until it is released.
	spares sync.Map
}

// call starts the root's process if it has none. An agent whose state went with an earlier one is told so first.
func (t *rootProcesses) call(ctx context.Context, client Client, request Request) (reply Reply, _ Route, err error) {
	p, err := t.take(client, request.HoldsRevoke, t.server.noHelpers)
	var looked <-chan struct{}
	if errors.Is(err, errStartNeedsHold) {
		p, looked, err = t.takeUnderHold(ctx, client, request.HoldsRevoke)
	}
	if p == nil {
		return Reply{SessionLost: err == nil}, Route{}, err
	}
	mayWork, task := false, ""
	var s *spare
	defer func() {
		t.beginLook(p)
		defer t.endLook(p)
		t.release(p, client.Carrier, request.HoldsRevoke, mayWork, task)
		reply, err = t.afterCall(s, p, client, request, reply, err)
	}()
	if err := t.awaitStart(ctx, p, request); err != nil {
		return Reply{}, Route{}, err
	}
	if looked != nil {
		<-looked
	}
	if s, err = t.spareBefore(p, client, request); err != nil {
		return Reply{}, Route{}, err
	}
	c := p.link.own()
	reply, err = c.call(ctx, request)
	t.noteRound(p, client.Carrier, request, reply)
	if request.HoldsRevoke && (request.Method == "tools/call" || request.isInDoubt(reply, err)) {
		t.noteCaller(p, client)
	}
	announced := reply.Result().AnnouncedTask()
	mayWork, task = reply.Result() == nil || announced != nil, announced.Text("taskId")
	return reply, Route{Version: c.version, Run: p.link.run}, err
}

// awaitStart returns nil if the request may be sent. A start can leave helpers too, and no hold covers them yet.
// So a call that holds a revoke stays until the process has started, or has been killed.
func (t *rootProcesses) awaitStart(ctx context.Context, p *rootProcess, request Request) error {
	if p.started() {
		return nil
	}
	var fenced, givenUp <-chan struct{}
	if request.Fenced != nil {
		fenced = request.Fenced().Done()
	}
	if !request.HoldsRevoke {
		givenUp = ctx.Done()
	}
	select {
	case <-p.ready:
		if p.err == nil {
			return nil
		}
	case <-givenUp:
	case <-fenced:
	}
	if !request.HoldsRevoke {
		return ErrNotSent
	}
	t.mu.Lock()
	p.leaving++
	t.dropIfUnwanted(p)
	t.mu.Unlock()
	if <-p.ready; errors.Is(p.err, ErrHelpersLeft) {
		return ErrHelpersLeft
	}
	return ErrNotSent
}

// dropIfUnwanted breaks off a start for which only fenced calls wait.
func (t *rootProcesses) dropIfUnwanted(p *rootProcess) {
	if !p.started() && p.leaving > 0 && p.leaving == p.users {
		t.drop(p)
	}
}

// take returns nil and no error if the client's state is lost.
// coversStart means that a hold is open until the process has started, or that the owner has ruled helpers out.
func (t *rootProcesses) take(client Client, isEffect, coversStart bool) (*rootProcess, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	root, carrier := client.Carrier.Birth, client.Carrier.String()
	t.dropIfBroken(t.byRoot[root])
	t.endIfSpent(t.byRoot[root])
	if p := t.byRoot[root]; p != nil && p.ending {
		// A carrier that was rebound or resumed goes on in another process, while this one finishes its work.
		t.retire(p)
		t.retired[p] = true
	}
	upTo, lost := t.lostUpTo.Get(string(root))
	untold, _ := t.untold.Get(carrier)
	if untold {
		t.untold.Put(carrier, false)
	}
	if client.Session == "" && untold || client.Session != "" && lost && client.Stamp.Number <= upTo {
		return nil, nil
	}
	p := t.byRoot[root]
	if !coversStart && (p == nil || !p.started()) {
		return nil, errStartNeedsHold
	}
	if p == nil {
		var victim *rootProcess
		if len(t.byRoot)+len(t.retired) >= t.limit {
			if victim = t.leastNeeded(); victim == nil {
				return nil, errNoRoom
			}
			t.drop(victim)
		}
		p = newRootProcess(t.server.life, root)
		t.byRoot[root] = p
		t.server.workers.Go(func() { t.run(p, victim) })
	}
	p.use(client, isEffect)
	return p, nil
}

// use counts one more user, until release. It needs the table's lock.
func (p *rootProcess) use(client Client, isEffect bool) {
	p.users, p.tokens[client.Carrier] = p.users+1, client.Token
	if isEffect {
		p.effects[client.Carrier]++
	}
}

func (t *rootProcesses) release(p *rootProcess, carrier ident.Carrier, isEffect, mayWork bool, task string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.users, p.lastUsed, p.mayWork = p.users-1, time.Now(), p.mayWork || mayWork
	if task != "" {
		p.tasks[task] = true
	}
	t.dropIfBroken(p)
	t.dropIfUnwanted(p)
	if isEffect {
		if p.effects[carrier]--; p.effects[carrier] == 0 {
			delete(p.effects, carrier)
		}
	}
}

// noteTask takes what the server has said of a task. Its permit may stay open, which must not hold the process.
func (t *rootProcesses) noteTask(task Task, status string) {
	if status != "failed" && status != "cancelled" {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.withRun(task.Run); p != nil {
		// The delay leaves the resolver time to ask for a failed task's result.
		time.AfterFunc(noticeTimeout, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			delete(p.tasks, task.ID)
		})
	}
}

func (t *rootProcesses) dropIfBroken(p *rootProcess) {
	if p != nil && p.started() && p.link.broken() {
		t.drop(p)
	}
}

func (t *rootProcesses) drop(p *rootProcess) {
	t.retire(p)
	delete(t.retired, p)
	p.end()
}

// retire gives a process no more calls, and has its carriers told that their state is lost.
func (t *rootProcesses) retire(p *rootProcess) {
	if t.byRoot[p.root] != p {
		return
	}
	delete(t.byRoot, p.root)
	if p.started() {
		t.lostUpTo.Put(string(p.root), t.server.sessions.stamped.Load())
		for carrier := range p.tokens {
			t.untold.Put(carrier.String(), true)
		}
	}
}

// run starts a process once the one whose place it takes, if any, has ended. It returns when its own has.
func (t *rootProcesses) run(p, victim *rootProcess) {
	s := t.server
	defer close(p.gone)
	if victim != nil {
		defer func() { <-victim.gone }()
		select {
		case <-victim.gone:
		case <-p.life.Done():
		}
	}
	starting, cancel := context.WithTimeout(p.life, connectTimeout)
	p.link, p.err = s.dialCommand(starting, s.link.Load().stateless != nil, func(message mcpwire.Object) {
		if message.Method() == mcpwire.ToolsChanged {
			p.ownTools.Store(true)
		}
		s.notice(message)
	})
	cancel()
	if p.err != nil {
		if p.life.Err() == nil {
			s.log.Warn("could not start the tool server for a root; if only one can run, it must be shared",
				"error", p.err)
		}
		t.mu.Lock()
		t.drop(p)
		t.mu.Unlock()
		close(p.ready)
		return
	}
	s.watch(p.link)
	t.mu.Lock()
	t.running[p.link.run] = p
	t.mu.Unlock()
	defer func() {
		s.closeLink(p.link)
		t.forget(p)
	}()
	close(p.ready)
	if !s.noHelpers {
		s.workers.Go(func() { t.watchStops(p) })
	}
	for ticks := time.Tick(rootCheckInterval); p.life.Err() == nil; {
		select {
		case <-p.life.Done():
		case <-ticks:
			t.endHoldsIfDone(p)
			t.dropIfOver(p)
		}
	}
}

// forget waits until a process has ended, and takes it out of those that run.
func (t *rootProcesses) forget(p *rootProcess) {
	if !p.link.process.command.KilledAll() {
		t.leftHelpers.Put(p.link.run, true)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.running, p.link.run)
}

// dropIfOver ends a process that has no call and no task, once its carriers are revoked or have long been silent.
func (t *rootProcesses) dropIfOver(p *rootProcess) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dropIfBroken(p)
	t.endIfSpent(p)
	if p.ending && len(p.effects)+len(p.tasks) == 0 {
		p.link.process.command.Hurry()
		t.drop(p)
		return
	}
	lastUsed := p.lastUsed
	// ask is false if the process has been used meanwhile.
	ask := func(question func() bool) bool {
		t.mu.Unlock()
		yes := question()
		t.mu.Lock()
		return yes && p.users == 0 && p.lastUsed.Equal(lastUsed)
	}
	if p.users > 0 {
		return
	}
	sink, anyCarrier := t.server.sink, Agent{Carrier: ident.Carrier{Birth: p.root}}
	for carrier, token := range p.tokens {
		if !ask(func() bool { return sink.IsRevoked(p.life, token) }) {
			break
		}
		delete(p.tokens, carrier)
	}
	isSilent := time.Since(lastUsed) > maxSessionIdle
	if (len(p.tasks) > 0 || p.mayWork && isSilent) &&
		ask(func() bool { return !sink.MayHaveOpenTask(p.life, anyCarrier, "") }) {
		p.mayWork = false
		clear(p.tasks)
	}
	if len(p.tokens) == 0 && p.need() != busy {
		// What it has left running must not go on working for a revoked root.
		p.link.process.command.Hurry()
		t.drop(p)
	} else if p.need() == keepsState && time.Since(p.lastUsed) > maxSessionIdle {
		t.drop(p)
	}
}

func (t *rootProcesses) withRun(run string) *rootProcess {
	if p := t.running[run]; p != nil && p.life.Err() == nil && !p.link.broken() {
		return p
	}
	return nil
}

// linkOf returns the link of the process with this run, or nil.
func (t *rootProcesses) linkOf(run string) *link {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.withRun(run); p != nil {
		return p.link
	}
	return nil
}

func (t *rootProcesses) hasOwnTools(root ident.Root) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.byRoot[root]
	return p != nil && p.ownTools.Load()
}
