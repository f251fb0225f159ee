package main

import (
	"bufio"
	"encoding/binary"
	"io"
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// callTimeout is what the drill's workers give one attempt.
const callTimeout = time.Second

// serveEffects is a service's front end, and keeps no state.
//
// After the HTTP request the connection carries length-prefixed frames. A request
// is a list of (number, slot, operation). An answer has the numbers that went to
// one group and then their results, or no results if the call failed. Each group
// answers by itself, so that one that is down holds up no other's effects.
func (n *node) serveEffects(w http.ResponseWriter, _ *http.Request) {
	conn, stream, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	out := &outbox{ready: make(chan struct{}, 1)}
	over := make(chan struct{})
	defer close(over)
	go out.drain(conn, over)
	for {
		frame, err := readFrame(stream.Reader)
		if err != nil {
			return
		}
		for group, part := range n.split(frame) {
			n.host.Call(group, &pb.Ops{Data: part.ops}, replica.CallOptions{Timeout: callTimeout},
				func(reply proto.Message, _ error) {
					results, _ := reply.(*pb.Results)
					out.put(append(codec.AppendBytes(nil, part.numbers), results.GetData()...))
				})
		}
	}
}

type part struct{ numbers, ops []byte }

// split is where the designs' front ends differ.
func (n *node) split(frame []byte) map[topology.GroupID]*part {
	groups := n.Map.Shards
	owner := n.Map.Shard
	if n.design == sinkSide {
		name := n.Services[0].Name
		groups, owner = n.Map.Partitions(name), func(slot ident.Slot) *topology.Group {
			return n.Map.Partition(name, slot)
		}
	}
	parts := make(map[topology.GroupID]*part, len(groups))
	for in := (codec.Reader{Rest: frame}); len(in.Rest) > 0; {
		number, group, op := in.Uvarint(), owner(ident.Slot(in.Uvarint())).ID, in.Bytes()
		p := parts[group]
		if p == nil {
			p = &part{ops: make([]byte, 0, len(frame)/len(groups))}
			parts[group] = p
		}
		p.numbers, p.ops = binary.AppendUvarint(p.numbers, number), append(p.ops, op...)
	}
	return parts
}

func readFrame(r *bufio.Reader) ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if size > replica.MaxFrame {
		return nil, bufio.ErrTooLong
	}
	frame := make([]byte, size)
	_, err = io.ReadFull(r, frame)
	return frame, err
}

// outbox joins the answers that arrive during one write into the next.
type outbox struct {
	mu     sync.Mutex
	frames []byte
	ready  chan struct{}
}

func (o *outbox) put(frame []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.frames = codec.AppendBytes(o.frames, frame)
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

func (o *outbox) drain(w io.Writer, over <-chan struct{}) {
	for writing := []byte(nil); ; {
		select {
		case <-o.ready:
		case <-over:
			return
		}
		o.mu.Lock()
		writing, o.frames = o.frames, writing[:0]
		o.mu.Unlock()
		if _, err := w.Write(writing); err != nil {
			return
		}
	}
}
