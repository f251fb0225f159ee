package protocol

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

var both = []string{"mail", "pay"}

func (w *world) shard(root ident.Root) *topology.Group { return w.layout.Shard(root.Slot()) }

func (w *world) ask(to *topology.Group, request proto.Message) proto.Message {
	w.t.Helper()
	reply, err := w.send(to, request).wait()
	w.must(err)
	return reply
}

func (w *world) want(err error, want reason.Reason) {
	w.t.Helper()
	if reason.Of(err) != want {
		w.t.Fatalf("got %v, want %q", err, string(want))
	}
}

func (w *world) check(ok bool, format string, args ...any) {
	w.t.Helper()
	if !ok {
		w.t.Fatalf(format, args...)
	}
}

// root creates a root in the given shard, with a name that starts as given.
func (w *world) root(name string, shard int, services ...string) ident.Root {
	w.t.Helper()
	for n := 0; ; n++ {
		if root := ident.NewRoot(fmt.Sprint(name, n), 1); w.shard(root) == w.layout.Shards[shard] {
			labels := map[string]string{"team": name}
			w.ask(w.shard(root), &pb.Authorize{Root: root.Name(), Services: services, Labels: labels, Actor: "issuer"})
			return root
		}
	}
}

func (w *world) startSpawn(parent ident.Carrier, services []string, names ...string) *pending {
	s := &pb.Spawn{Parent: parent.Key()}
	for _, name := range names {
		s.Children = append(s.Children, &apiv1.CarrierSpec{Name: name, Kind: "task", Services: services})
	}
	return w.send(w.shard(parent.Birth), &pb.Spawns{Spawns: []*pb.Spawn{s}})
}

func (p *pending) spawned() (carriers []ident.Carrier, err error) {
	reply, err := p.wait()
	p.w.must(err)
	first := reply.(*pb.SpawnReplies).Replies[0]
	for _, key := range first.Carriers {
		carriers = append(carriers, ident.CarrierFromKey(key))
	}
	return carriers, reason.FromProto(first.Error)
}

func (w *world) child(parent ident.Carrier, name string, services ...string) ident.Carrier {
	w.t.Helper()
	carriers, err := w.startSpawn(parent, services, name).spawned()
	w.must(err)
	return carriers[0]
}

func (w *world) carrier(root ident.Root, name string, services ...string) ident.Carrier {
	w.t.Helper()
	return w.child(ident.Carrier{Birth: root}, name, services...)
}

func (w *world) startRebind(carrier ident.Carrier, to ident.Root) *pending {
	request := &pb.Rebind{Carriers: [][]byte{carrier.Key()}, To: []byte(to), Actor: "issuer"}
	return w.send(w.shard(carrier.Birth), request)
}

func (p *pending) rebound() error {
	reply, err := p.wait()
	p.w.must(err)
	return reason.FromProto(reply.(*pb.CarrierResults).Errors[0])
}

func (w *world) rebind(carrier ident.Carrier, to ident.Root) error {
	return w.startRebind(carrier, to).rebound()
}

// revoke waits up to two seconds for the acknowledgement.
func (w *world) revoke(root ident.Root) *apiv1.Revocation {
	w.t.Helper()
	request := &pb.Cut{Roots: [][]byte{[]byte(root)}, Actor: "operator", Reason: "test", WaitMs: 2000}
	return w.ask(w.shard(root), request).(*pb.Revocations).Revocations[0]
}

func (w *world) acknowledge(root ident.Root) {
	w.t.Helper()
	status := w.revoke(root)
	w.check(status.Acknowledged, "%s is not acknowledged: %v", root, status)
}

func (w *world) dossier(root ident.Root) *pb.Dossier {
	w.t.Helper()
	epoch := &apiv1.RootEpoch{Root: root.Name(), Epoch: root.Epoch()}
	request := &pb.Inspect{Root: epoch, Manifest: true, Evidence: true}
	return w.ask(w.shard(root), request).(*pb.Dossier)
}

func (w *world) envelope(root ident.Root) string {
	w.t.Helper()
	issued, err := authority.Certify(cluster, w.dossier(root), w.signers, "authority")
	w.must(err)
	return issued.Envelope
}

// certified verifies the root's certificate, and checks one carrier's entry in it.
func (w *world) certified(
	root ident.Root, carrier ident.Carrier, bucket certificate.Bucket, accepted uint64,
) *certificate.Certificate {
	w.t.Helper()
	c, err := certificate.Verify([]byte(w.envelope(root)), w.trust)
	w.must(err)
	at := slices.IndexFunc(c.Carriers, func(e certificate.Carrier) bool { return e.ID == carrier.String() })
	w.check(at >= 0, "%s is not in the certificate of %s", carrier, root)
	got := c.Carriers[at]
	w.check(got.Bucket == bucket && got.Accepted == accepted,
		"in %s: got %+v, want %s with %d", root, got, bucket, accepted)
	return c
}

func (w *world) startOps(ops ...sink.Op) *pending {
	service, request := "mail", &pb.Ops{}
	if ops[0].Kind == sink.Commit {
		service = "pay"
	}
	for _, op := range ops {
		request.Data = op.Append(request.Data)
	}
	return w.send(w.layout.Partition(service, ops[0].Carrier.Home()), request)
}

func (p *pending) results() (results []*sink.Result) {
	reply, err := p.wait()
	p.w.must(err)
	for in := (codec.Reader{Rest: reply.(*pb.Results).Data}); len(in.Rest) > 0; {
		results = append(results, &sink.Result{})
		results[len(results)-1].Decode(&in)
	}
	return results
}

func (w *world) do(op sink.Op) *sink.Result { return w.startOps(op).results()[0] }

// expect runs an operation and checks its status.
func (w *world) expect(op sink.Op, status sink.Status) *sink.Result {
	w.t.Helper()
	result := w.do(op)
	w.check(result.Status == status, "key %s: got status %d (%v), want %d", op.Key, result.Status, result.Err(), status)
	return result
}

func commit(carrier ident.Carrier, key string) sink.Op {
	return sink.Op{Kind: sink.Commit, Carrier: carrier, Key: []byte(key), Payload: []byte("payload")}
}

func admit(carrier ident.Carrier, key, holder string) sink.Op {
	digest := sha256.Sum256([]byte("payload"))
	return sink.Op{
		Kind: sink.Admit, Carrier: carrier, Key: []byte(key), Holder: []byte(holder), PayloadDigest: digest[:],
	}
}

func giveUp(carrier ident.Carrier, key, holder string) sink.Op {
	op := admit(carrier, key, holder)
	op.Kind = sink.GiveUp
	return op
}

// permit opens a permit, and returns the operation that settles it with the given outcome.
func (w *world) permit(carrier ident.Carrier, key string, outcome ident.Outcome) sink.Op {
	w.t.Helper()
	attempt := w.expect(admit(carrier, key, "holder of "+key), sink.Permitted).Row.Attempt
	return sink.Op{
		Kind: sink.Settle, Carrier: carrier, Key: []byte(key), Attempt: attempt, Outcome: outcome,
		Holder: []byte("operator"),
	}
}

// holdAll holds back every request of type M to groups whose service is given, or to any group for "".
func holdAll[M proto.Message](w *world, service string) {
	w.hold = func(_, to *topology.Group, request proto.Message) bool {
		_, match := request.(M)
		return match && (service == "" || to.Service == service)
	}
}
