package authority

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/spawns"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const manifestLimit = 10_000

var mail = []string{"mail"}

// rig has two shards, and a partition that applies its feed and never sends a leaf. So a root with
// carriers stays cut, and one without is acknowledged. The tests that use coretest have real partitions.
type rig struct {
	t      testing.TB
	layout *topology.Map
	shards map[topology.GroupID]*shard
	now    time.Duration
	// stepped is added to the wall clock alone.
	stepped time.Duration
	work    []func()
	// version is that of the next entries, and entries counts those so far.
	version topology.Version
	entries int
	// proposed has the last few.
	proposed [][]byte
	// largestEntry is in bytes.
	largestEntry int
	// reads counts the keys that have been read from the stores.
	reads int
	// confirms has the partitions confirm every fence.
	confirms  bool
	lowOnDisk bool
	// gaugesError is what the partitions answer to GetGauges.
	gaugesError error
	// amendments answers the shards' GetAmendments.
	amendments func(done replica.Reply)
}

func newRig(t testing.TB, moreServices ...string) *rig {
	p := &apiv1.ClusterMap{
		ClusterId: "00000000000000aa", LeaseMs: 3000, ManifestLimit: manifestLimit,
		Nodes: []*apiv1.Node{{Id: 1}}, Services: []*apiv1.Service{{Name: "mail", External: true}},
		ClusterVersion: uint32(topology.HighestVersion),
	}
	add := func(kind, service string, i, of int) {
		first, last := topology.Range(i, of)
		p.Groups = append(p.Groups, &apiv1.Group{
			Id: uint32(len(p.Groups) + 2), Name: fmt.Sprint(kind, service, i), Kind: kind, Service: service,
			FirstSlot: uint32(first), LastSlot: uint32(last), Members: []uint64{1},
		})
	}
	add(topology.KindAuthority, "", 0, 2)
	add(topology.KindAuthority, "", 1, 2)
	add(topology.KindSink, "mail", 0, 1)
	for _, service := range moreServices {
		p.Services = append(p.Services, &apiv1.Service{Name: service})
		add(topology.KindSink, service, 0, 1)
	}
	g := &rig{t: t, shards: map[topology.GroupID]*shard{}, version: topology.HighestVersion}
	var err error
	g.layout, err = topology.New(p)
	g.want(err, "")
	for _, spec := range g.layout.Shards {
		db, err := store.NewMemory().Open("state")
		g.want(err, "")
		g.shards[spec.ID] = &shard{rig: g, spec: spec, DB: db}
		g.shards[spec.ID].open()
	}
	return g
}

// shard is a machine with its replica.Leader and its store.
type shard struct {
	store.DB
	rig     *rig
	spec    *topology.Group
	machine *machine
	role    replica.Role
	suspect bool
}

func (s *shard) open() {
	s.machine = Open(Config{})(s.spec, s).(*machine)
	s.role = s.machine.Lead(s)
}

func (s *shard) Get(key []byte) ([]byte, bool) {
	s.rig.reads++
	return s.DB.Get(key)
}

func (s *shard) Scan(from, to []byte, visit func(key, value []byte) bool) {
	s.DB.Scan(from, to, func(key, value []byte) bool {
		s.rig.reads++
		return visit(key, value)
	})
}

func (s *shard) Now() replica.Instant     { return s.rig.now }
func (s *shard) Arrived() replica.Instant { return s.rig.now }
func (s *shard) WallTime() time.Time {
	return time.Unix(1_800_000_000, 0).Add(s.rig.now + s.rig.stepped)
}
func (s *shard) Map() *topology.Map        { return s.rig.layout }
func (s *shard) Version() topology.Version { return s.rig.version }
func (s *shard) Hurry()                    {}
func (s *shard) Round() bool               { return true }
func (s *shard) Suspect() bool             { return s.suspect }
func (s *shard) ClearSuspicion()           { s.suspect = false }
func (s *shard) CheckpointSoon()           {}
func (s *shard) StoreIsBehind() bool       { return false }
func (s *shard) NearReserve() bool         { return false }
func (s *shard) LowOnDisk() bool           { return s.rig.lowOnDisk }
func (s *shard) Read(ready func())         { s.rig.work = append(s.rig.work, ready) }

func (s *shard) Offload(_ replica.Priority, job, done func()) {
	s.Read(job)
	s.Read(done)
}

func (s *shard) Propose(data []byte, applied func(any)) {
	s.rig.entries++
	s.rig.proposed = append(s.rig.proposed[max(len(s.rig.proposed)-16, 0):], data)
	s.rig.largestEntry = max(s.rig.largestEntry, len(data))
	entry := replica.Entry{Index: uint64(s.rig.entries), Term: 1, Version: s.rig.version, Data: data, Awaited: true}
	s.Read(func() { applied(s.machine.Apply(entry)) })
}

func (s *shard) Call(to topology.GroupID, request proto.Message, _ replica.CallOptions, done replica.Reply) {
	s.Read(func() {
		if d, ok := request.(*pb.Deliver); ok {
			out := &pb.Delivered{Applied: d.Offset + uint64(len(d.Items))}
			for i := 0; s.rig.confirms && i < len(d.Items); i++ {
				out.Confirmed = append(out.Confirmed, uint32(i))
			}
			done(out, nil)
		} else if _, ok := request.(*pb.GetGauges); ok && s.rig.shards[to] == nil {
			done(&pb.Gauges{}, s.rig.gaugesError)
		} else if _, ok := request.(*pb.GetAmendments); ok {
			s.rig.amendments(done)
		} else {
			s.rig.shards[to].role.Request(request, done)
		}
	})
}

// restart rebuilds each shard from a checkpoint.
func (g *rig) restart() {
	for _, s := range g.shards {
		checkpoint := s.machine.Checkpoint()
		g.want(s.Commit(checkpoint.Write), "")
		checkpoint.Done()
		s.open()
	}
}

func (g *rig) shardOf(root ident.Root) *shard { return g.shards[g.layout.Shard(root.Slot()).ID] }

// ask sends a request to the root's shard, and runs the shards until it is answered and they are idle.
func (g *rig) ask(root ident.Root, request proto.Message) (reply proto.Message, err error) {
	g.t.Helper()
	answered := false
	g.shardOf(root).role.Request(request, func(m proto.Message, e error) { reply, err, answered = m, e, true })
	for rounds := 0; ; rounds++ {
		for _, spec := range g.layout.Shards {
			g.shards[spec.ID].role.Step()
		}
		work := g.work
		g.work = nil
		for _, do := range work {
			do()
		}
		switch {
		case len(work) == 0 && answered:
			return reply, err
		case len(work) == 0:
			g.now += time.Millisecond
		case rounds > 10_000:
			g.t.Fatalf("no answer to %v", request)
		}
	}
}

func (g *rig) want(err error, want reason.Reason) {
	g.t.Helper()
	if (err == nil) != (want == "") || err != nil && reason.Of(err) != want {
		g.t.Fatalf("got %v, want %q", err, string(want))
	}
}

// key is a caller with an API key.
type key struct {
	name   string
	rights *pb.Rights
}

var (
	issuer   = key{name: "issuer"}
	operator = key{"operator", &pb.Rights{Operator: true}}
)

// nameIn returns the first epoch of a root in the given shard, whose id starts as given.
func (g *rig) nameIn(prefix string, shard int) ident.Root {
	for n := 0; ; n++ {
		if root := ident.NewRoot(fmt.Sprint(prefix, "-", n), 1); g.layout.Shards[shard].Owns(root.Slot()) {
			return root
		}
	}
}

func (g *rig) authorize(by key, root ident.Root) error {
	_, err := g.ask(root, &pb.Authorize{
		Root: root.Name(), AfterEpoch: root.Epoch() - 1, Services: mail, Actor: by.name, Rights: by.rights,
	})
	return err
}

func (g *rig) root(by key, prefix string, shard int) ident.Root {
	g.t.Helper()
	root := g.nameIn(prefix, shard)
	g.want(g.authorize(by, root), "")
	return root
}

func nextEpoch(root ident.Root) ident.Root { return ident.NewRoot(root.Name(), root.Epoch()+1) }

func itself(root ident.Root) ident.Carrier { return ident.Carrier{Birth: root} }

// spawn returns the first child.
func (g *rig) spawn(parent ident.Carrier, names ...string) (ident.Carrier, error) {
	g.t.Helper()
	spawn := spawnOf(parent, names...)
	reply, err := g.ask(parent.Birth, spawns.Request(g.version, spawn))
	g.want(err, "")
	outcomes, _ := spawns.Outcomes(nil, reply.(*pb.SpawnReplies), spawn)
	if err := outcomes[0].Err(); err != nil {
		return ident.Carrier{}, err
	}
	child, _ := outcomes[0].Child(0)
	return child, nil
}

func (g *rig) child(parent ident.Carrier, names ...string) ident.Carrier {
	g.t.Helper()
	child, err := g.spawn(parent, names...)
	g.want(err, "")
	return child
}

func (g *rig) rebind(by key, carrier ident.Carrier, to ident.Root) error {
	g.t.Helper()
	request := &pb.Rebind{Carriers: [][]byte{carrier.Key()}, To: []byte(to), Actor: by.name, Rights: by.rights}
	reply, err := g.ask(carrier.Birth, &pb.Rebinds{Rebinds: []*pb.Rebind{request}})
	g.want(err, "")
	return reason.FromProto(reply.(*pb.CarrierResultsList).Results[0].Errors[0])
}

func (g *rig) cut(root ident.Root) error {
	_, err := g.ask(root, &pb.Cut{Roots: [][]byte{[]byte(root)}, Actor: "revoker"})
	return err
}

// listed returns the roots of a request's first page, in the shard of the given root.
func (g *rig) listed(near ident.Root, request proto.Message) (roots []ident.Root) {
	g.t.Helper()
	reply, err := g.ask(near, request)
	g.want(err, "")
	for _, root := range reply.(*pb.RootPage).Roots {
		roots = append(roots, ident.NewRoot(root.Root, root.Epoch))
	}
	return roots
}
