package forwarder

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// rig is a forwarder on a loop whose passes the test makes, before three nodes that answer only when told to.
// The nodes host the atomic service "pay" and the external one "mail".
type rig struct {
	*Forwarder
	t        *testing.T
	door     *intake.Door
	leader   atomic.Uint64
	paused   atomic.Uint64
	cluster  *apiv1.ClusterMap
	arrivals chan arrival

	// now moves only when the test moves it.
	now    time.Time
	busy   bool
	posted chan func()
	wires  []*wire
}

// arrival is a call as a node has read it. Frame counts the batches of its connection.
type arrival struct {
	node         uint64
	conn         net.Conn
	frame        int
	key, service string
	id           uint64
	name         string
}

func (a arrival) answer(err error) {
	encoded := must.Get((&apiv1.SinkAnswer{Permit: a.name, Error: reason.ToProto(err)}).MarshalVT())
	_, _ = a.conn.Write(framing.Append(nil, framing.SinkAnswers, 0, framing.AppendAnswer(nil, a.id, encoded)))
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, arrivals: make(chan arrival, 1<<14), posted: make(chan func(), 16)}
	r.cluster = &apiv1.ClusterMap{
		ClusterId: "0000000000000000", Version: 1, ClusterVersion: 7,
		Services: []*apiv1.Service{{Name: "pay"}, {Name: "mail", External: true}},
	}
	var nodes []*httptest.Server
	for i, service := range []string{"", "pay", "mail"} {
		r.cluster.Groups = append(r.cluster.Groups, &apiv1.Group{
			Id: uint32(i + 1), Kind: "sink", Service: service, LastSlot: uint32(ident.LastSlot),
			Members: []uint64{1, 2, 3},
		})
		id := uint64(i + 1)
		node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			r.serve(id, w)
		}))
		url := "http://" + node.Listener.Addr().String()
		r.cluster.Nodes = append(r.cluster.Nodes, &apiv1.Node{Id: id, Name: "n" + service, Url: url})
		t.Cleanup(node.Close)
		nodes = append(nodes, node)
	}
	r.cluster.Groups[0].Kind = "authority"
	for _, node := range nodes {
		node.Start()
	}
	r.leader.Store(1)
	c := must.Get(client.New(t.Context(), client.Config{URLs: []string{r.cluster.Nodes[0].Url}}))
	r.now = time.Now()
	r.door = intake.NewDoor(r)
	// The verdicts go elsewhere, so that only the limits of the leaders refuse.
	r.Forwarder = New(r, c, intake.NewDoor(nil), new(Counts))
	t.Cleanup(func() {
		r.Stop()
		c.Close()
	})
	return r
}

func (r *rig) serve(node uint64, w http.ResponseWriter) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, framing.Accepted)
	seen, frames := arrival{node: node, conn: conn}, framing.NewReader(conn, 1<<10, framing.MaxRequest)
	for f, err := frames.Next(); err == nil; f, err = frames.Next() {
		switch leader := r.leader.Load(); {
		case f.Kind == framing.SinkBatch:
			var batch apiv1.SinkBatch
			must.Do(r.t, proto.Unmarshal(f.Body, &batch))
			seen.frame, seen.service = seen.frame+1, batch.Service
			for _, c := range batch.Calls {
				seen.id, seen.name = c.Id, c.GetCommit().GetKey()+c.GetAdmit().GetKey()
				r.arrivals <- seen
			}
		case f.Kind == framing.Key:
			seen.key = string(f.Body)
		case r.paused.Load() == node:
		case f.Kind == framing.Ping:
			_, _ = conn.Write(framing.Append(nil, framing.Pong, f.Tag, nil))
		case f.Kind == framing.Call:
			leaders := map[uint32]uint64{1: leader, 2: leader, 3: leader}
			answer := &apiv1.GetMapResponse{Map: r.cluster, Node: node, Leaders: leaders}
			_, _ = conn.Write(framing.Append(nil, framing.Reply, f.Tag, must.Get(proto.Marshal(answer))))
		}
	}
}

func (r *rig) Now() time.Time      { return r.now }
func (*rig) HasBacklog() bool      { return false }
func (*rig) Waited() time.Duration { return 0 }
func (r *rig) IsBusy() bool        { return r.busy }

func (r *rig) Post(do func()) bool {
	r.posted <- do
	return true
}

func (r *rig) Wrap(conn net.Conn) readloop.Wire { return &wire{Conn: conn, rig: r} }

type wire struct {
	net.Conn
	rig   *rig
	ready func()
}

func (w *wire) Adopt(ready func()) error {
	w.ready, w.rig.wires = ready, append(w.rig.wires, w)
	return nil
}

func (w *wire) Read(p []byte) (int, error) {
	if w.ready != nil {
		_ = w.SetReadDeadline(time.Now().Add(time.Millisecond))
	}
	n, err := w.Conn.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = readloop.ErrDrained
	}
	return n, err
}

func (w *wire) Close() error {
	w.ready = nil
	return w.Conn.Close()
}

func (*wire) Send()         {}
func (*wire) Unsent() int   { return 0 }
func (*wire) IsQuiet() bool { return true }

func (w *wire) Release() (net.Conn, []byte) { return w.Conn, nil }

// read is the part of a pass that writes no batch.
func (r *rig) read() {
	for _, w := range r.wires {
		if w.ready != nil {
			w.ready()
		}
	}
	for len(r.posted) > 0 {
		(<-r.posted)()
	}
}

func (r *rig) until(what string, isMet func() bool) {
	r.t.Helper()
	for began := time.Now(); !isMet(); r.Flush() {
		if r.read(); time.Since(began) > 20*time.Second {
			r.t.Fatalf("it never came true that %s", what)
		}
	}
}

func (r *rig) arrival() arrival {
	r.t.Helper()
	r.until("a call arrives", func() bool { return len(r.arrivals) > 0 })
	return <-r.arrivals
}

// caller is one call's. It keeps every answer.
type caller struct {
	mu      sync.Mutex
	answers []*apiv1.SinkAnswer
}

func (c *caller) Answer(_ framing.Op, _ uint64, encoded []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := new(apiv1.SinkAnswer)
	_ = proto.Unmarshal(encoded, a) // An empty one is no test's wish.
	c.answers = append(c.answers, a)
}

func (*caller) Leader(framing.Op, uint32, uint64) {}
func (*caller) Flush()                            {}
func (*caller) Gone() bool                        { return false }

// got returns the reason of each answer, or else the name of the call that the node meant.
func (c *caller) got() (all string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range c.answers {
		all += a.Permit + a.Error.GetReason()
	}
	return all
}

func (r *rig) await(c *caller) string {
	r.t.Helper()
	r.until("a call is answered", func() bool { return c.got() != "" })
	return c.got()
}

// request is a commit, or the giving up of an admission, which ends a permit.
type request struct {
	name, root, key string
	services        []string
	givesUp         bool
}

func (r *rig) Take(batch *intake.Batch) { r.Forward(batch.Service, batch.Key, &batch.Calls[0]) }

func (r *rig) call(q request) *caller {
	if q.services == nil {
		q.services = []string{"pay"}
	}
	keyring := &token.Keyring{Masters: map[uint16][]byte{0: []byte("master")}}
	text := keyring.Mint(ident.Carrier{Birth: ident.NewRoot("run"+q.root, 1), Ordinal: 1}, q.services)
	from := new(caller)
	call := intake.Call{Ticket: intake.Ticket{Caller: from, Op: framing.Commit}}
	if call.Request = must.Get((&apiv1.CommitRequest{Token: text, Key: q.name}).MarshalVT()); q.givesUp {
		call.Op = framing.Admit
		call.Request = must.Get((&apiv1.AdmitRequest{Token: text, Key: q.name, GiveUp: true}).MarshalVT())
	}
	r.door.Take(&intake.Batch{Service: q.services[0], Key: q.key, Calls: []intake.Call{call}})
	return from
}

// complete makes a call, and has it answered.
func (r *rig) complete(q request) arrival {
	q.name = "complete"
	c := r.call(q)
	a := r.arrival()
	a.answer(nil)
	r.await(c)
	return a
}

// warm makes calls until one has taken the loop's link, and returns that one.
func (r *rig) warm(q request) (a arrival) {
	r.t.Helper()
	before := r.counts.Direct.Load()
	r.until("the link serves", func() bool {
		a = r.complete(q)
		return r.counts.Direct.Load() > before
	})
	return a
}
