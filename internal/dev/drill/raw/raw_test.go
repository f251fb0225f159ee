package raw

import (
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// ids is a protocol whose batches are lists of ids, with some padding.
type ids struct {
	padding                int
	answered, unsent, lost atomic.Int64
}

func (*ids) Kind() framing.Kind { return framing.SinkBatch }
func (p *ids) Unsent(Call)      { p.unsent.Add(1) }
func (p *ids) Lost(Call)        { p.lost.Add(1) }

func (p *ids) Encode(calls []Call, first uint64) (message []byte, _ error) {
	for i := range calls {
		message = binary.BigEndian.AppendUint64(message, first+uint64(i))
	}
	return append(message, make([]byte, p.padding)...), nil
}

func (p *ids) Decode(message []byte, claim func(uint64) (Call, bool)) (map[uint32]uint64, error) {
	for ; len(message) > 0; message = message[8:] {
		if _, ok := claim(binary.BigEndian.Uint64(message)); ok {
			p.answered.Add(1)
		}
	}
	return nil, nil
}

// serve returns a lane to a node that gives each stream to the handler, and closes it when that returns.
func serve(t *testing.T, protocol Protocol, handler func(io.Writer, *framing.Reader)) *Lane {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, framing.Accepted)
		handler(conn, framing.NewReader(conn, readBuffer, framing.MaxRequest))
	}))
	t.Cleanup(server.Close)
	routes, err := topology.New(&apiv1.ClusterMap{
		Nodes: []*apiv1.Node{{Id: 1, Name: "node", Url: server.URL}},
		Groups: []*apiv1.Group{
			{Id: 1, Name: "control", Kind: topology.KindControl, Members: []uint64{1}},
			{
				Id: 2, Name: "authority.0", Kind: topology.KindAuthority, Members: []uint64{1},
				LastSlot: uint32(ident.LastSlot),
			},
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	return NewPool(t.Context(), routes, nil).Lane(routes.Shards[0], protocol)
}

func TestEachCallEndsOnce(t *testing.T) {
	const calls = 50 * batchCalls
	var streams atomic.Int64
	protocol := new(ids)
	lane := serve(t, protocol, func(to io.Writer, from *framing.Reader) {
		if streams.Add(1) == 1 {
			_, _ = from.Next() // The first stream ends with no answer.
			return
		}
		for batch, err := from.Next(); err == nil; batch, err = from.Next() {
			answers := framing.Append(nil, framing.SinkAnswers, 0, batch.Body)
			_, _ = to.Write(append(answers, answers...))
		}
	})
	for call := range Call(calls) {
		lane.Offer(call, 0)
	}
	lane.pool.Drain(t.Context())
	counts := lane.pool.Close()
	answered, lost := protocol.answered.Load(), protocol.lost.Load()
	if answered == 0 || lost == 0 || answered+lost+protocol.unsent.Load() != calls || counts.Opened < 2 {
		t.Errorf("%d of %d calls were answered and %d lost, on %+v", answered, calls, lost, counts)
	}
}

func TestANodeThatStopsReadingGetsMoreStreams(t *testing.T) {
	const calls = 4 * fewestStreams
	streams := make(chan struct{}, mostStreams)
	protocol := &ids{padding: batchBytes}
	lane := serve(t, protocol, func(io.Writer, *framing.Reader) {
		streams <- struct{}{}
		<-t.Context().Done()
	})
	for call := range Call(calls) {
		lane.Offer(call, batchBytes)
	}
	for range fewestStreams + 1 {
		<-streams
	}
	lane.pool.Close()
	if lost := protocol.lost.Load(); lost == 0 || lost+protocol.unsent.Load() != calls {
		t.Errorf("of %d calls, %d were lost and %d not sent", calls, lost, protocol.unsent.Load())
	}
}
