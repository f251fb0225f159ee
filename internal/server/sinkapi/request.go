package sinkapi

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// A request is full at either size. The count keeps the largest results within a frame.
	opsPerRequest   = 512
	bytesPerRequest = 2 << 20
	// requestTimeout spans an election. A request is sent once: a second try could
	// turn a first answer into a replay, so retrying is the caller's choice.
	requestTimeout = 2 * time.Second
)

type outbox = relay.Outbox[*apiv1.SinkAnswer]

// request is operations that go to one partition's leader in one call.
type request struct {
	server    *Server
	partition *topology.Group
	data      []byte
	ops       []sentOp
	// digests has those of the payloads. They are made here, where streams run side by side.
	digests []byte
	// arrived is when the node read the calls, or zero if that was just now.
	arrived time.Time
	// whole asks for receipts with the fields that a stream leaves out.
	whole bool
	// urgent says that it only checks and ends permits, which a revoke may be waiting for.
	urgent bool

	// These belong to whoever unpacks its replies.
	answers  []apiv1.SinkAnswer
	receipts []apiv1.Receipt
	refusals relay.Refusals
	ended    bool
}

// sentOp is what is needed to make an operation's answer.
type sentOp struct {
	id       uint64
	kind     sink.OpKind
	carrier  ident.Carrier
	key      []byte
	answered bool
}

func (r *request) add(id uint64, op *sink.Op) {
	r.data, r.urgent = op.Append(r.data), endsPermits(op.Kind)
	if op.Kind == sink.Commit {
		digest := sha256.Sum256(op.Payload)
		r.digests = append(slices.Grow(r.digests, (cap(r.ops)-len(r.ops))*sha256.Size), digest[:]...)
	}
	sent := sentOp{id: id, kind: op.Kind, carrier: op.Carrier}
	// A streamed commit's key would keep its whole batch in memory, and its answer has no use for it.
	if r.whole || op.Kind != sink.Commit {
		sent.key = op.Key
	}
	r.ops = append(r.ops, sent)
}

func (r *request) full() bool { return len(r.ops) >= opsPerRequest || len(r.data) >= bytesPerRequest }

func endsPermits(kind sink.OpKind) bool { return kind != sink.Commit && kind != sink.Admit }

// send never blocks. The answers come to the outbox, each as soon as the leader has it.
func (r *request) send(out *outbox) {
	weight := relay.Weigh(len(r.ops), len(r.data))
	out.Owe(weight)
	options := replica.CallOptions{Timeout: requestTimeout, Urgent: r.urgent}
	ops := &pb.Ops{Data: r.data, InParts: true, PayloadDigests: r.digests}
	if !r.arrived.IsZero() {
		ops.WaitedMicros = uint32(min(time.Since(r.arrived), requestTimeout).Microseconds())
	}
	r.data, r.digests = nil, nil
	replica.Call(r.server.config.Caller, r.partition.ID, ops, options, func(results *pb.Results, err error) {
		part := relay.Part[*apiv1.SinkAnswer]{Via: r.partition.ID}
		part.Unpack = func(all []*apiv1.SinkAnswer) []*apiv1.SinkAnswer { return r.unpack(all, results, err) }
		if !results.GetPartialReply() {
			part.Weight = weight
		}
		out.Post(part)
	})
}

// unpack appends the answers that one reply has. After the last reply every operation has had one answer.
func (r *request) unpack(all []*apiv1.SinkAnswer, reply *pb.Results, failure error) []*apiv1.SinkAnswer {
	if r.ended {
		return all
	}
	if r.answers == nil {
		r.answers = make([]apiv1.SinkAnswer, len(r.ops))
	}
	tally := r.server.tally(r.partition.Service)
	var result sink.Result
	answer := func(position int, failure error) {
		if position < len(r.ops) && !r.ops[position].answered {
			all = append(all, r.answer(position, &result, failure))
			tally.add(&r.answers[position])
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
	r.ended = !reply.GetPartialReply()
	if r.ended {
		result = sink.Result{}
		for position := range r.ops {
			answer(position, failure)
		}
	}
	tally.flush()
	return all
}

func (r *request) answer(position int, result *sink.Result, err error) *apiv1.SinkAnswer {
	answer, op := &r.answers[position], &r.ops[position]
	answer.Id, op.answered = op.id, true
	if err == nil {
		err = result.Err()
	}
	if result.Status == sink.RootFull || result.Status == sink.PartitionFull {
		r.server.hosted[r.partition.Service].excess.note(result.Status, op.carrier.Birth, r.partition)
	}
	switch {
	case err != nil:
		answer.Error = r.refusals.Detail(err)
	case result.Status == sink.Recorded || result.Status == sink.Replayed:
		answer.Receipt, answer.Replayed = r.receipt(position, result), result.Status == sink.Replayed
	case result.Status == sink.Fenced:
		answer.Fenced = true
	case result.Status == sink.Permitted && op.kind == sink.Check:
		answer.Proceed = true
	case result.Status == sink.Permitted && op.kind == sink.Admit:
		permit := permitid.ID{
			Cluster: r.server.cluster, Service: r.partition.Service, Layout: r.partition.Layout,
			Carrier: op.carrier, Key: op.key, Attempt: result.Row.Attempt,
		}
		answer.Permit, answer.AttemptId = permit.String(), r.names().AttemptID(permit.Attempt)
		answer.Proceed = result.Proceed
		answer.Declarations = r.server.config.Caller.Map().Declarations(r.partition.Service)
	}
	return answer
}

func (r *request) names() sink.Names {
	return sink.Names{Cluster: r.server.cluster, Group: r.partition}
}

func (r *request) receipt(i int, result *sink.Result) *apiv1.Receipt {
	if r.whole {
		result.Row.Carrier, result.Row.Key = r.ops[i].carrier, r.ops[i].key
		return r.names().Receipt(result.Root, &result.Row)
	}
	if r.receipts == nil {
		r.receipts = make([]apiv1.Receipt, len(r.ops))
	}
	r.names().FillReceipt(&r.receipts[i], result.Root, &result.Row)
	return &r.receipts[i]
}

// Send carries out one checked operation, and returns within about requestTimeout. Its answer is never nil.
func (s *Server) Send(partition *topology.Group, op *sink.Op) (answer *apiv1.SinkAnswer, err error) {
	r := &request{server: s, partition: partition, whole: true, data: make([]byte, 0, expectedSize(op))}
	r.add(0, op)
	relay.Gather(r.send, func(answers []*apiv1.SinkAnswer) { answer = answers[0] })
	return answer, reason.FromProto(answer.Error)
}

// expectedSize is about what the operation takes when it is encoded.
func expectedSize(op *sink.Op) int {
	const otherFields = 128
	return otherFields + len(op.Payload)
}
