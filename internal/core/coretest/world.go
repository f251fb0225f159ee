package coretest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/service"
)

// The settings of every world.
const (
	Cluster       = "00000000000000aa"
	Lease         = 3 * time.Second
	ManifestLimit = 50
	Tick          = 5 * time.Millisecond
)

// counter counts its effects, and declines the payload "no".
type counter struct{}

func (counter) Apply(state service.State, effect service.Effect) ([]byte, error) {
	count := []byte{1}
	if old := state.Get("count"); old != nil {
		count[0] += old[0]
	}
	state.Set("count", count)
	if string(effect.Payload) == "no" {
		return nil, errors.New("refused")
	}
	return count, nil
}

type call struct {
	from     *Group
	to       topology.GroupID
	request  proto.Message
	deadline time.Duration
	Done     replica.Reply
}

// World has two shards, and two partitions each of the atomic "pay" and the external "mail".
type World struct {
	T       *testing.T
	Now     time.Duration
	Layout  *topology.Map
	Groups  map[topology.GroupID]*Group
	Signers map[string]certificate.Signer
	Trust   *certificate.Trust

	Work  []func()
	Calls []*call
	// Hold says which requests between groups stay on their way. A held one still lands after its caller's timeout.
	Hold        func(from, to *topology.Group, request proto.Message) bool
	LowOnDisk   bool
	NearReserve bool
	// StoreIsBehind is what every leader says.
	StoreIsBehind bool
	// Intercept may take a reply between groups, to hand it over later.
	Intercept func(request proto.Message, deliver func()) bool
	// HoldJob may take a job that a group has offloaded, to run it later.
	HoldJob func(group *topology.Group, run func()) bool
	// LargestEntry is the size of the largest proposal so far.
	LargestEntry int
	// Entries counts the proposals so far.
	Entries int
	// WallStep is how far every wall clock is ahead.
	WallStep time.Duration
	// SinkArchive is the archive that partitions get when they next start.
	SinkArchive *archive.Config
}

// NewWorld can add atomic services like "pay".
func NewWorld(t *testing.T, moreServices ...string) *World {
	p := &apiv1.ClusterMap{
		ClusterId: Cluster, LeaseMs: uint32(Lease.Milliseconds()), ManifestLimit: ManifestLimit,
		Nodes: []*apiv1.Node{{Id: 1}}, Services: []*apiv1.Service{{Name: "pay"}, {Name: "mail", External: true}},
		ClusterVersion: uint32(topology.HighestVersion),
	}
	for _, name := range moreServices {
		p.Services = append(p.Services, &apiv1.Service{Name: name})
	}
	w := &World{T: t, Groups: map[topology.GroupID]*Group{}, Signers: map[string]certificate.Signer{}}
	w.Trust = &certificate.Trust{Version: certificate.TrustVersion, Cluster: Cluster}
	for _, owner := range append([]string{"authority", "pay", "mail"}, moreServices...) {
		seed := sha256.Sum256([]byte(owner))
		w.Signers[owner] = certificate.Signer{KeyID: owner, Key: ed25519.NewKeyFromSeed(seed[:])}
		w.Trust.Keys = append(w.Trust.Keys, w.Signers[owner].Trusted(owner))
		for i := range 2 {
			first, last := topology.Range(i, 2)
			g := &apiv1.Group{
				Id: uint32(len(p.Groups) + 2), Name: fmt.Sprintf("%s.%d", owner, i), Kind: topology.KindAuthority,
				FirstSlot: uint32(first), LastSlot: uint32(last), Members: []uint64{1},
			}
			if owner != "authority" {
				g.Kind, g.Service = topology.KindSink, owner
			}
			p.Groups = append(p.Groups, g)
		}
	}
	var err error
	w.Layout, err = topology.New(p)
	w.Must(err)
	for _, spec := range w.Layout.Groups {
		db, err := store.NewMemory().Open("state")
		w.Must(err)
		w.start(spec, db, 0)
	}
	w.Run(Tick)
	return w
}

// Must ends the test on an error.
func (w *World) Must(err error) {
	w.T.Helper()
	if err != nil {
		w.T.Fatal(err)
	}
}

func (w *World) start(spec *topology.Group, db store.DB, index uint64) {
	open := authority.Open(authority.Config{SigningKeyID: "authority"})
	if spec.Kind == topology.KindSink {
		open = sink.Open(sink.Config{
			Cluster: Cluster, Signers: w.Signers, Archive: w.SinkArchive,
			NoteAwaited: func(id topology.GroupID, awaited bool) { w.Groups[id].Awaited = awaited },
			Atomic:      map[string]service.Atomic{spec.Service: counter{}}, LedgerMemory: 1 << 20,
		})
	}
	g := &Group{w: w, Spec: spec, DB: db, Machine: open(spec, db), index: index}
	w.Groups[spec.ID] = g
	g.Role = g.Machine.Lead(g)
}

// Restart rebuilds every group from a checkpoint, under a leader that remembers nothing. No row is left young.
func (w *World) Restart() { w.RestartAfter(2) }

// RestartAfter is Restart after at most that many checkpoints. Only young rows earn a group more than one,
// since a second could hide what the first had left out.
func (w *World) RestartAfter(checkpoints int) {
	for _, spec := range w.Layout.Groups {
		g := w.Groups[spec.ID]
		for range checkpoints {
			checkpoint := g.Machine.Checkpoint()
			w.Must(g.DB.Commit(checkpoint.Write))
			checkpoint.Done()
			if spec.Kind != topology.KindSink || !ledger.HasYoungRows(g.DB) {
				break
			}
		}
		w.start(spec, g.DB, g.index)
	}
	w.Run(Tick)
}

// Run lets the given time pass.
func (w *World) Run(d time.Duration) {
	for end := w.Now + d; w.Now < end; w.Now += Tick {
		for busy := true; busy; {
			for _, spec := range w.Layout.Groups {
				w.Groups[spec.ID].Role.Step()
			}
			w.Travel()
			work := w.Work
			w.Work, busy = nil, len(work) > 0
			for _, do := range work {
				do()
			}
		}
	}
}

// Travel moves the calls between groups that are not held to their receivers.
func (w *World) Travel() {
	calls := w.Calls
	w.Calls = nil
	for _, c := range calls {
		finish := func(reply proto.Message, err error) {
			if done := c.Done; done != nil {
				c.Done = nil
				deliver := func() { c.from.later(func() { done(reply, err) }) }
				if w.Intercept == nil || !w.Intercept(c.request, deliver) {
					deliver()
				}
			}
		}
		if w.Now >= c.deadline {
			finish(nil, reason.OutcomeUnknown.Errorf("timed out"))
		}
		if w.Hold != nil && w.Hold(c.from.Spec, w.Layout.Group(c.to), c.request) {
			w.Calls = append(w.Calls, c)
		} else {
			w.Work = append(w.Work, func() { w.Groups[c.to].Role.Request(c.request, finish) })
		}
	}
}

// Pending is a request from outside.
type Pending struct {
	w       *World
	request proto.Message
	Done    bool
	Reply   proto.Message
	Err     error
}

// Send hands a request to a group's leader, and does not wait.
func (w *World) Send(to *topology.Group, request proto.Message) *Pending {
	return w.SendTo(w.Groups[to.ID], request)
}

// SendTo hands a request to the given leader, which may be a deposed one.
func (w *World) SendTo(g *Group, request proto.Message) *Pending {
	p := &Pending{w: w, request: request}
	g.Role.Request(request, func(reply proto.Message, err error) { p.Done, p.Reply, p.Err = true, reply, err })
	return p
}

// Wait lets time pass until the reply has come.
func (p *Pending) Wait() (proto.Message, error) {
	p.w.T.Helper()
	for end := p.w.Now + time.Minute; !p.Done; p.w.Run(Tick) {
		if p.w.Now > end {
			p.w.T.Fatal("a request was never answered")
		}
	}
	return p.Reply, p.Err
}

// Group is one run of a group's machine, and its replica.Leader.
type Group struct {
	// Awaited is what a partition has last told sink.Config.NoteAwaited.
	Awaited bool

	w       *World
	Spec    *topology.Group
	DB      store.DB
	Machine replica.Machine
	Role    replica.Role
	index   uint64
}

func (g *Group) later(do func()) {
	g.w.Work = append(g.w.Work, func() {
		if g.w.Groups[g.Spec.ID] == g {
			do()
		}
	})
}

// Now implements replica.Leader.
func (g *Group) Now() replica.Instant { return g.w.Now }

// Arrived implements replica.Leader.
func (g *Group) Arrived() replica.Instant { return g.w.Now }

// WallTime implements replica.Leader.
func (g *Group) WallTime() time.Time { return time.Unix(1_800_000_000, 0).Add(g.w.Now + g.w.WallStep) }

// Map implements replica.Leader.
func (g *Group) Map() *topology.Map { return g.w.Layout }

// Hurry implements replica.Leader.
func (g *Group) Hurry() {}

// Round implements replica.Leader. Every step is part of one.
func (g *Group) Round() bool { return true }

// CheckpointSoon implements replica.Leader.
func (g *Group) CheckpointSoon() {}

// StoreIsBehind implements replica.Leader.
func (g *Group) StoreIsBehind() bool { return g.w.StoreIsBehind }

// NearReserve implements replica.Leader.
func (g *Group) NearReserve() bool { return g.w.NearReserve }

// LowOnDisk implements replica.Leader.
func (g *Group) LowOnDisk() bool { return g.w.LowOnDisk }

// Suspect implements replica.Leader.
func (g *Group) Suspect() bool { return false }

// ClearSuspicion implements replica.Leader.
func (g *Group) ClearSuspicion() {}

// Read implements replica.Leader.
func (g *Group) Read(ready func()) { g.later(ready) }

// Offload implements replica.Leader.
func (g *Group) Offload(_ replica.Priority, job, done func()) {
	run := func() {
		g.later(job)
		g.later(done)
	}
	if g.w.HoldJob == nil || !g.w.HoldJob(g.Spec, run) {
		run()
	}
}

// Version implements replica.Leader.
func (g *Group) Version() topology.Version { return g.w.Layout.ClusterVersion() }

// Propose implements replica.Leader.
func (g *Group) Propose(data []byte, applied func(any)) {
	g.w.LargestEntry = max(g.w.LargestEntry, len(data))
	g.w.Entries++
	g.later(func() {
		g.index++
		entry := replica.Entry{Index: g.index, Term: 1, Version: g.Version(), Data: data, Awaited: true}
		applied(g.Machine.Apply(entry))
	})
}

// Call implements replica.Leader.
func (g *Group) Call(to topology.GroupID, request proto.Message, options replica.CallOptions, done replica.Reply) {
	c := &call{from: g, to: to, request: request, deadline: g.w.Now + options.Timeout, Done: done}
	g.w.Calls = append(g.w.Calls, c)
}

// Deposed is a leader that has lost its majority and has not noticed. It commits and confirms nothing.
type Deposed struct{ *Group }

// Read never calls back.
func (Deposed) Read(func()) {}

// Propose never calls back.
func (Deposed) Propose([]byte, func(any)) {}
