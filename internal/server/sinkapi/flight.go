package sinkapi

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
	server    *Server
	partition *topology.Group
	data      []byte
	ops       []sentOp
	// whole asks for receipts with the fields that a stream leaves out.
	whole bool

	// urgent says that it only checks and ends permits, which a revoke may be waiting for.
	urgent bool

	// These belong to whoever unpacks its replies.
	answers  []apiv1.SinkAnswer
	receipts []apiv1.Receipt
	ended    bool
}

// sentOp is what is needed to spell an operation's answer.
type sentOp struct {
	id       uint64
	kind     sink.OpKind
	carrier  ident.Carrier
	key      []byte
	answered bool
}

func (s *Server) newFlight(partition *topology.Group, expectedOps int) flight {
	return flight{server: s, partition: partition, data: make([]byte, 0, expectedOps*usualOpSize), ops: make([]sentOp, 0, expectedOps)}
}

func (f *flight) add(id uint64, op *sink.Op) {
	f.data, f.urgent = op.Append(f.data), endsPermits(op.Kind)
	sent := sentOp{id: id, kind: op.Kind, carrier: op.Carrier}
	// A streamed commit's key would keep its whole batch in memory, and its answer has no use for it.
	if f.whole || op.Kind != sink.Commit {
		sent.key = op.Key
	}
	f.ops = append(f.ops, sent)
}

func (f *flight) full() bool { return len(f.ops) >= opsPerFlight || len(f.data) >= bytesPerFlight }

func endsPermits(kind sink.OpKind) bool { return kind != sink.Commit && kind != sink.Admit }

// launch calls landed with the results or, if inParts, with each part of them. It must not block.
func (f *flight) launch(inParts bool, landed func(*pb.Results, error)) {
	options := replica.CallOptions{Timeout: flightTimeout, Urgent: f.urgent}
	request := &pb.Ops{Data: f.data, InParts: inParts}
	f.data = nil
	f.server.config.Caller.Call(f.partition.ID, request, options, func(reply proto.Message, err error) {
		results, _ := reply.(*pb.Results)
		landed(results, err)
	})
}

// unpack appends the answers that one reply has. After the last reply every operation has had one answer.
func (f *flight) unpack(all []*apiv1.SinkAnswer, reply *pb.Results, failure error) []*apiv1.SinkAnswer {
	if f.ended {
		return all
	}
	if f.answers == nil {
		f.answers = make([]apiv1.SinkAnswer, len(f.ops))
	}
	tally := f.server.tally(f.partition.Service)
	var result sink.Result
	answer := func(position int, failure error) {
		if position < len(f.ops) && !f.ops[position].answered {
			all = append(all, f.spell(position, &result, failure))
			tally.add(&f.answers[position])
		}
	}
	in, positions := codec.Reader{Rest: reply.GetData()}, reply.GetPositions()
	for i := 0; len(in.Rest) > 0; i++ {
		result.Decode(&in)
		switch {
		case in.Failed:
		case len(positions) == 0:
			answer(i, nil)
		case i < len(positions):
			answer(int(positions[i]), nil)
		}
	}
	f.ended = !reply.GetMore()
	if f.ended {
		result = sink.Result{}
		for position := range f.ops {
			answer(position, failure)
		}
	}
	tally.flush()
	return all
}

func (f *flight) spell(position int, result *sink.Result, err error) *apiv1.SinkAnswer {
	answer, op := &f.answers[position], &f.ops[position]
	answer.Id, op.answered = op.id, true
	if err == nil {
		err = result.Err()
	}
	switch {
	case err != nil:
		answer.Error = rpc.Detail(err)
	case result.Status == sink.Recorded || result.Status == sink.Replayed:
		answer.Receipt, answer.Replayed = f.receipt(position, result), result.Status == sink.Replayed
	case result.Status == sink.Permitted && op.kind == sink.Check:
		answer.Proceed = true
	case result.Status == sink.Permitted && op.kind == sink.Admit:
		permit := permitid.ID{
			Cluster: f.server.cluster, Service: f.partition.Service, Carrier: op.carrier, Key: op.key, Attempt: result.Row.Attempt,
		}
		answer.Permit, answer.AttemptId = permit.String(), f.names().AttemptID(permit.Attempt)
		answer.Proceed = result.Proceed
		answer.Declarations = f.server.config.Caller.Map().Declarations(f.partition.Service)
	}
	return answer
}

func (f *flight) names() sink.Names { return sink.Names{Cluster: f.server.cluster, Group: f.partition} }

func (f *flight) receipt(i int, result *sink.Result) *apiv1.Receipt {
	if f.whole {
		result.Row.Carrier, result.Row.Key = f.ops[i].carrier, f.ops[i].key
		return f.names().Receipt(result.Root, &result.Row)
	}
	if f.receipts == nil {
		f.receipts = make([]apiv1.Receipt, len(f.ops))
	}
	f.names().FillReceipt(&f.receipts[i], result.Root, &result.Row)
	return &f.receipts[i]
}
