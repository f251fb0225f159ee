package client

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// framesNode is the one node, n1, of a cluster. It speaks frames, and leaves it to the test to answer a sink's calls.
type framesNode struct {
	t       *testing.T
	cluster *apiv1.ClusterMap
	// arrived has no room, so the node reads only as far as the test does.
	arrived chan arrival
}

type arrival struct {
	*apiv1.SinkCall
	conn         net.Conn
	service, key string
}

func newFramesNode(t *testing.T) (*framesNode, *Client) {
	n := &framesNode{t: t, arrived: make(chan arrival)}
	server := httptest.NewUnstartedServer(n)
	n.cluster = &apiv1.ClusterMap{
		ClusterId: "c", Nodes: []*apiv1.Node{{Id: 1, Name: "n1", Url: "http://" + server.Listener.Addr().String()}},
		Groups: []*apiv1.Group{{Id: 1, Kind: "authority", LastSlot: uint32(ident.LastSlot)}},
	}
	addService(n.cluster, "pay")
	addService(n.cluster, "mail")
	for _, g := range n.cluster.Groups {
		g.Members = []uint64{1}
	}
	server.Start()
	t.Cleanup(server.Close)
	c := must.Get(New(t.Context(), Config{URLs: []string{server.URL}}))
	t.Cleanup(func() { c.Close() })
	return n, c
}

func (n *framesNode) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	conn, _, _ := http.NewResponseController(w).Hijack()
	defer conn.Close()
	_, _ = io.WriteString(conn, framing.Accepted)
	from, frames := arrival{conn: conn}, framing.NewReader(conn, readBuffer, framing.MaxRequest)
	for f, err := frames.Next(); err == nil; f, err = frames.Next() {
		switch f.Kind {
		case framing.Key:
			from.key = string(f.Body)
		case framing.Ping:
			from.send(framing.Pong, f.Tag, nil)
		case framing.Call:
			from.send(framing.Reply, f.Tag, must.Get(proto.Marshal(&apiv1.GetMapResponse{Map: n.cluster, Node: 1})))
		case framing.SinkBatch:
			var batch apiv1.SinkBatch
			must.Get(0, proto.Unmarshal(f.Body, &batch))
			for _, call := range batch.Calls {
				from.SinkCall, from.service = call, batch.Service
				select {
				case n.arrived <- from:
				case <-n.t.Context().Done():
					return
				}
			}
		default:
		}
	}
}

func (a arrival) send(kind framing.Kind, tag uint32, body []byte) {
	_, _ = a.conn.Write(framing.Append(nil, kind, tag, body))
}

// answer gives a receipt with the call's key.
func (a arrival) answer() {
	answer := must.Get(proto.Marshal(&apiv1.SinkAnswer{Receipt: &apiv1.Receipt{Key: a.Commit.Key}}))
	a.send(framing.SinkAnswers, 0, framing.AppendAnswer(nil, a.Id, answer))
}

// flushedAnswers is an intake.Caller.
type flushedAnswers struct {
	intake.Caller
	mu      sync.Mutex
	held    [][]byte
	flushed chan []byte
}

func (f *flushedAnswers) Answer(_ framing.Op, _ uint64, answer []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.held = append(f.held, bytes.Clone(answer))
}

func (f *flushedAnswers) Flush() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, answer := range f.held {
		f.flushed <- answer
	}
	f.held = nil
}

func TestForwardedCallsKeepTheirOwnKeysAndServices(t *testing.T) {
	t.Parallel()
	const rounds = 50
	n, c := newFramesNode(t)
	kinds := map[string]struct{ service, key, token string }{
		"narrow": {"pay", "", tokenFor("pay")}, "narrow too": {"mail", "", tokenFor("mail")},
		"wide": {"mail", "", tokenFor("pay", "mail")}, "for another service": {"pay", "", tokenFor("mail")},
		"keyed": {"pay", "a", tokenFor("pay")}, "keyed too": {"pay", "b", tokenFor("pay")},
	}
	caller := &flushedAnswers{flushed: make(chan []byte, rounds*len(kinds))}
	for range rounds {
		for name, kind := range kinds {
			must.Do(t, c.Forward(kind.service, kind.key, &intake.Call{
				Ticket:  intake.Ticket{Caller: caller, Op: framing.Commit},
				Request: must.Get(proto.Marshal(&apiv1.CommitRequest{Token: kind.token, Key: name})),
			}))
		}
	}
	for range cap(caller.flushed) {
		a := <-n.arrived
		if a.service == "" {
			a.service = onlyAudience(a.Commit.Token)
		}
		if want := kinds[a.Commit.Key]; a.service != want.service || a.key != want.key {
			t.Fatalf("%s came for the service %q, with the key %q", a.Commit.Key, a.service, a.key)
		}
		a.answer()
		if got := must.Get(sinkAnswer(<-caller.flushed, nil)); got.Receipt.GetKey() != a.Commit.Key {
			t.Fatalf("%s got %v", a.Commit.Key, got)
		}
	}
}

func TestAServerThatGoesAwayStillAnswersAndGetsNoNewCall(t *testing.T) {
	t.Parallel()
	n, c := newFramesNode(t)
	once := Options{Once: true}
	slow, held := start(patient(t), c, "pay", commit("slow"), once), <-n.arrived
	quick, next := start(patient(t), c, "pay", commit("quick"), once), <-n.arrived
	held.send(framing.GoingAway, 0, nil)
	next.answer()
	must.Do(t, (<-quick).err)
	later, last := start(patient(t), c, "pay", commit("later"), once), <-n.arrived
	if last.conn == held.conn {
		t.Error("a new call came after GoingAway")
	}
	last.answer()
	must.Do(t, (<-later).err)
	held.answer()
	must.Do(t, (<-slow).err)
}

func TestNoCallIsSentBeyondTheCredit(t *testing.T) {
	t.Parallel()
	n, c := newFramesNode(t)
	once := Options{Once: true}
	for _, limited := range []bool{false, true} {
		open, a := start(patient(t), c, "pay", commit("k"), once), <-n.arrived
		if !limited {
			a.send(framing.Credit, 1, nil)
		} else if got := <-start(patient(t), c, "pay", commit("more"), once); reason.Of(got.err) != reason.Overloaded {
			t.Errorf("a call beyond the credit got %v", got.err)
		}
		a.answer()
		must.Do(t, (<-open).err)
	}
}

func TestALargeFrameOnASlowNetworkIsNoSilence(t *testing.T) {
	for name, test := range map[string]struct {
		eachTick func(*link)
		fails    bool
	}{
		"nothing moves":     {func(*link) {}, true},
		"a request leaves":  {func(l *link) { l.largest, l.largestEnd = 1<<20, 1<<20 }, false},
		"an answer arrives": {func(l *link) { l.arrived.Store(true) }, false},
	} {
		l := &link{port: &port{node: &node{}}, state: serving}
		for range 2 * balancedCloseTicks {
			test.eachTick(l)
			l.listen(0)
		}
		if l.port.failed.Load() != test.fails {
			t.Errorf("while %s, failed should be %t", name, test.fails)
		}
	}
}

func TestALateProceedReachesNoOtherCall(t *testing.T) {
	t.Parallel()
	n, c := newFramesNode(t)
	proceeds := make(chan bool, 3)
	check := func(ctx context.Context) arrival {
		request := &apiv1.SinkCall{Check: &apiv1.CheckPermitRequest{Token: tokenFor("pay")}}
		c.Sink("pay", Options{}).Start(ctx, request, func(a *apiv1.SinkAnswer, _ error) { proceeds <- a.GetProceed() })
		return <-n.arrived
	}
	ctx, cancel := context.WithCancel(t.Context())
	abandoned := check(ctx)
	cancel()
	first := <-proceeds
	next, proceed := check(patient(t)), must.Get(proto.Marshal(&apiv1.SinkAnswer{Proceed: true}))
	abandoned.send(framing.SinkAnswers, 0, framing.AppendAnswer(nil, abandoned.Id, proceed))
	next.send(framing.SinkAnswers, 0, framing.AppendAnswer(nil, next.Id, nil))
	if first || <-proceeds {
		t.Error("the answer to an abandoned check was delivered")
	}
}
