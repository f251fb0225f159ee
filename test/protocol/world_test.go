package protocol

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
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/service"
)

const (
	cluster       = "00000000000000aa"
	lease         = 3 * time.Second
	manifestLimit = 50
	tick          = 5 * time.Millisecond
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
	from     *group
	to       topology.GroupID
	request  proto.Message
	deadline time.Duration
	done     replica.Reply
}

// world has two shards, and two partitions each of the atomic "pay" and the external "mail".
type world struct {
	t       *testing.T
	now     time.Duration
	layout  *topology.Map
	groups  map[topology.GroupID]*group
	signers map[string]certificate.Signer
	trust   *certificate.Trust

	work  []func()
	calls []*call
	// hold says which requests between groups stay on their way. A held one still lands after its caller's timeout.
	hold      func(from, to *topology.Group, request proto.Message) bool
	lowOnDisk bool
	// intercept may take a reply between groups, to hand it over later.
	intercept func(request proto.Message, deliver func()) bool
	// largestEntry is the size of the largest proposal so far.
	largestEntry int
	// entries counts the proposals so far.
	entries int
}

// newWorld can add atomic services like "pay".
func newWorld(t *testing.T, moreServices ...string) *world {
	p := &apiv1.ClusterMap{
		ClusterId: cluster, LeaseMs: uint32(lease.Milliseconds()), ManifestLimit: manifestLimit,
		Nodes: []*apiv1.Node{{Id: 1}}, Services: []*apiv1.Service{{Name: "pay"}, {Name: "mail", External: true}},
	}
	for _, name := range moreServices {
		p.Services = append(p.Services, &apiv1.Service{Name: name})
	}
	w := &world{t: t, groups: map[topology.GroupID]*group{}, signers: map[string]certificate.Signer{}}
	w.trust = &certificate.Trust{Version: certificate.TrustVersion, Cluster: cluster}
	for _, owner := range append([]string{"authority", "pay", "mail"}, moreServices...) {
		seed := sha256.Sum256([]byte(owner))
		w.signers[owner] = certificate.Signer{KeyID: owner, Key: ed25519.NewKeyFromSeed(seed[:])}
		w.trust.Keys = append(w.trust.Keys, w.signers[owner].Trusted(owner))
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
	w.layout, err = topology.New(p)
	w.must(err)
	for _, spec := range w.layout.Groups {
		db, err := store.NewMemory().Open("state")
		w.must(err)
		w.start(spec, db, 0)
	}
	w.run(tick)
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) start(spec *topology.Group, db store.DB, index uint64) {
	open := authority.Open(authority.Config{SigningKeyID: "authority"})
	if spec.Kind == topology.KindSink {
		open = sink.Open(sink.Config{
			Cluster: cluster, Signers: w.signers,
			Atomic: map[string]service.Atomic{spec.Service: counter{}}, LedgerMemory: 1 << 20,
		})
	}
	g := &group{w: w, spec: spec, db: db, machine: open(spec, db), index: index}
	w.groups[spec.ID] = g
	g.role = g.machine.Lead(g)
}

// restart rebuilds every group from a checkpoint, under a leader that remembers nothing.
func (w *world) restart() {
	for _, spec := range w.layout.Groups {
		g := w.groups[spec.ID]
		checkpoint := g.machine.Checkpoint()
		w.must(g.db.Commit(checkpoint.Write))
		checkpoint.Done()
		w.start(spec, g.db, g.index)
	}
	w.run(tick)
}

// run lets the given time pass.
func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += tick {
		for busy := true; busy; {
			for _, spec := range w.layout.Groups {
				w.groups[spec.ID].role.Step()
			}
			w.travel()
			work := w.work
			w.work, busy = nil, len(work) > 0
			for _, do := range work {
				do()
			}
		}
	}
}

func (w *world) travel() {
	calls := w.calls
	w.calls = nil
	for _, c := range calls {
		finish := func(reply proto.Message, err error) {
			if done := c.done; done != nil {
				c.done = nil
				deliver := func() { c.from.later(func() { done(reply, err) }) }
				if w.intercept == nil || !w.intercept(c.request, deliver) {
					deliver()
				}
			}
		}
		if w.now >= c.deadline {
			finish(nil, reason.OutcomeUnknown.Errorf("timed out"))
		}
		if w.hold != nil && w.hold(c.from.spec, w.layout.Group(c.to), c.request) {
			w.calls = append(w.calls, c)
		} else {
			w.work = append(w.work, func() { w.groups[c.to].role.Request(c.request, finish) })
		}
	}
}

// pending is a request from outside.
type pending struct {
	w     *world
	done  bool
	reply proto.Message
	err   error
}

func (w *world) send(to *topology.Group, request proto.Message) *pending {
	return w.sendTo(w.groups[to.ID], request)
}

func (w *world) sendTo(g *group, request proto.Message) *pending {
	p := &pending{w: w}
	g.role.Request(request, func(reply proto.Message, err error) { p.done, p.reply, p.err = true, reply, err })
	return p
}

func (p *pending) wait() (proto.Message, error) {
	p.w.t.Helper()
	for end := p.w.now + time.Minute; !p.done; p.w.run(tick) {
		if p.w.now > end {
			p.w.t.Fatal("a request was never answered")
		}
	}
	return p.reply, p.err
}

// group is one run of a group's machine, and its replica.Leader.
type group struct {
	w       *world
	spec    *topology.Group
	db      store.DB
	machine replica.Machine
	role    replica.Role
	index   uint64
}

func (g *group) later(do func()) {
	g.w.work = append(g.w.work, func() {
		if g.w.groups[g.spec.ID] == g {
			do()
		}
	})
}

func (g *group) Now() replica.Instant { return g.w.now }
func (g *group) WallTime() time.Time  { return time.Unix(1_800_000_000, 0).Add(g.w.now) }
func (g *group) Map() *topology.Map   { return g.w.layout }
func (g *group) LowOnDisk() bool      { return g.w.lowOnDisk }
func (g *group) Read(ready func())    { g.later(ready) }

func (g *group) Version() topology.Version { return topology.HighestVersion }

func (g *group) Propose(data []byte, applied func(any)) {
	g.w.largestEntry = max(g.w.largestEntry, len(data))
	g.w.entries++
	g.later(func() {
		g.index++
		entry := replica.Entry{Index: g.index, Term: 1, Version: g.Version(), Data: data, Awaited: true}
		applied(g.machine.Apply(entry))
	})
}

func (g *group) Call(to topology.GroupID, request proto.Message, options replica.CallOptions, done replica.Reply) {
	c := &call{from: g, to: to, request: request, deadline: g.w.now + options.Timeout, done: done}
	g.w.calls = append(g.w.calls, c)
}
