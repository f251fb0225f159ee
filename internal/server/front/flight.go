package front

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// A flight is full at either size. The count keeps the largest results within a frame.
	opsPerFlight   = 512
	bytesPerFlight = 2 << 20
	usualOpSize    = 128
	// flightTimeout spans an election. A flight is sent once: a second try could
	// turn a first answer into a replay, so retrying is the caller's choice.
	flightTimeout = 2 * time.Second
)

// flight is operations that go to one partition in one call.
type flight struct {
	front     *Front
	partition *topology.Group
	data      []byte
	ops       []sentOp
	// whole asks for receipts with the fields that a stream leaves out.
	whole bool

	results []byte
	err     error
}

// sentOp is what is needed to spell an operation's answer.
type sentOp struct {
	id      uint64
	kind    sink.OpKind
	carrier ident.Carrier
	key     []byte
}

func (f *Front) newFlight(partition *topology.Group, expectedOps int) flight {
	return flight{front: f, partition: partition, data: make([]byte, 0, expectedOps*usualOpSize), ops: make([]sentOp, 0, expectedOps)}
}

func (f *flight) add(id uint64, op *sink.Op) {
	f.data = op.Append(f.data)
	sent := sentOp{id: id, kind: op.Kind, carrier: op.Carrier}
	// A streamed commit's key would keep its whole batch in memory, and its answer has no use for it.
	if f.whole || op.Kind != sink.Commit {
		sent.key = op.Key
	}
	f.ops = append(f.ops, sent)
}

func (f *flight) full() bool { return len(f.ops) >= opsPerFlight || len(f.data) >= bytesPerFlight }

// launch calls landed once the flight has its results. It must not block.
func (f *flight) launch(landed func()) {
	options := replica.CallOptions{Timeout: flightTimeout}
	f.front.config.Caller.Call(f.partition.ID, &pb.Ops{Data: f.data}, options, func(reply proto.Message, err error) {
		results, _ := reply.(*pb.Results)
		f.results, f.err = results.GetData(), err
		landed()
	})
}

// unpack appends an answer for each operation, in order.
func (f *flight) unpack(all []*apiv1.SinkAnswer) []*apiv1.SinkAnswer {
	answers, in := make([]apiv1.SinkAnswer, len(f.ops)), codec.Reader{Rest: f.results}
	var receipts []apiv1.Receipt
	var result sink.Result
	tally := f.front.tally(f.partition.Service)
	for i := range answers {
		answer, op := &answers[i], &f.ops[i]
		answer.Id, all = op.id, append(all, answer)
		if result.Decode(&in); in.Failed {
			result = sink.Result{}
		}
		err := f.err
		if err == nil {
			err = result.Err()
		}
		switch {
		case err != nil:
			answer.Error = rpc.Detail(err)
		case result.Status == sink.Recorded || result.Status == sink.Replayed:
			if receipts == nil && !f.whole {
				receipts = make([]apiv1.Receipt, len(f.ops))
			}
			answer.Receipt, answer.Replayed = f.receipt(receipts, i, &result), result.Status == sink.Replayed
		case result.Status == sink.Permitted && op.kind == sink.Check:
			answer.Proceed = true
		case result.Status == sink.Permitted && op.kind == sink.Admit:
			permit := permitid.ID{Cluster: f.front.cluster, Service: f.partition.Service, Carrier: op.carrier, Key: op.key, Attempt: result.Row.Attempt}
			answer.Permit, answer.AttemptId = permit.String(), f.names().AttemptID(permit.Attempt)
		}
		tally.add(answer)
	}
	tally.flush()
	return all
}

func (f *flight) names() sink.Names { return sink.Names{Cluster: f.front.cluster, Group: f.partition} }

func (f *flight) receipt(receipts []apiv1.Receipt, i int, result *sink.Result) *apiv1.Receipt {
	if f.whole {
		result.Row.Carrier, result.Row.Key = f.ops[i].carrier, f.ops[i].key
		return f.names().Receipt(result.Root, &result.Row)
	}
	f.names().FillReceipt(&receipts[i], result.Root, &result.Row)
	return &receipts[i]
}
