package coretest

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
	"github.com/rootfence/rootfence/internal/wire/spawns"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// Both names the two services.
var Both = []string{"mail", "pay"}

// Shard returns the shard that owns the root.
func (w *World) Shard(root ident.Root) *topology.Group { return w.Layout.Shard(root.Slot()) }

// Ask sends a request, and waits for a reply that must not be an error.
func (w *World) Ask(to *topology.Group, request proto.Message) proto.Message {
	w.T.Helper()
	reply, err := w.Send(to, request).Wait()
	w.Must(err)
	return reply
}

// Want requires an error with the given reason.
func (w *World) Want(err error, want reason.Reason) {
	w.T.Helper()
	if reason.Of(err) != want {
		w.T.Fatalf("got %v, want %q", err, string(want))
	}
}

// Check ends the test unless ok.
func (w *World) Check(ok bool, format string, args ...any) {
	w.T.Helper()
	if !ok {
		w.T.Fatalf(format, args...)
	}
}

// Root creates a root in the given shard, with a name that starts as given.
func (w *World) Root(name string, shard int, services ...string) ident.Root {
	w.T.Helper()
	for n := 0; ; n++ {
		if root := ident.NewRoot(fmt.Sprint(name, n), 1); w.Shard(root) == w.Layout.Shards[shard] {
			labels := map[string]string{"team": name}
			w.Ask(w.Shard(root), &pb.Authorize{Root: root.Name(), Services: services, Labels: labels, Actor: "issuer"})
			return root
		}
	}
}

// StartSpawn sends a spawn of one child for each name, and does not wait.
func (w *World) StartSpawn(parent ident.Carrier, services []string, names ...string) *Pending {
	return w.StartSpawnOf("task", parent, services, names...)
}

// StartSpawnOf is StartSpawn for children of any kind. The spawn has the form of the map's version.
func (w *World) StartSpawnOf(kind string, parent ident.Carrier, services []string, names ...string) *Pending {
	s := spawns.Spawn{Parent: parent}
	for _, name := range names {
		s.Children = append(s.Children, spawns.Child{Name: name, Kind: kind, Services: services})
	}
	return w.Send(w.Shard(parent.Birth), spawns.Request(w.Layout.ClusterVersion(), s))
}

// Spawned waits for a spawn's carriers.
func (p *Pending) Spawned() (carriers []ident.Carrier, err error) {
	reply, err := p.Wait()
	p.w.Must(err)
	asked, _ := spawns.Read(p.request.(*pb.Spawns))
	outcomes, ok := spawns.Outcomes(nil, reply.(*pb.SpawnReplies), asked...)
	if !ok {
		p.w.T.Fatalf("the reply %v does not fit its request", reply)
	}
	if err := outcomes[0].Err(); err != nil {
		return nil, err
	}
	for i := range asked[0].Children {
		carrier, _ := outcomes[0].Child(i)
		carriers = append(carriers, carrier)
	}
	return carriers, nil
}

// Child spawns one carrier under a parent.
func (w *World) Child(parent ident.Carrier, name string, services ...string) ident.Carrier {
	w.T.Helper()
	carriers, err := w.StartSpawn(parent, services, name).Spawned()
	w.Must(err)
	return carriers[0]
}

// Carrier spawns one carrier directly under a root.
func (w *World) Carrier(root ident.Root, name string, services ...string) ident.Carrier {
	w.T.Helper()
	return w.Child(ident.Carrier{Birth: root}, name, services...)
}

// StartRebind sends a rebind, and does not wait.
func (w *World) StartRebind(carrier ident.Carrier, to ident.Root) *Pending {
	request := &pb.Rebind{Carriers: [][]byte{carrier.Key()}, To: []byte(to), Actor: "issuer"}
	return w.Send(w.Shard(carrier.Birth), &pb.Rebinds{Rebinds: []*pb.Rebind{request}})
}

// Rebound waits for a rebind's result.
func (p *Pending) Rebound() error {
	reply, err := p.Wait()
	p.w.Must(err)
	return reason.FromProto(reply.(*pb.CarrierResultsList).Results[0].Errors[0])
}

// Rebind binds the carrier to another root, and waits for the result.
func (w *World) Rebind(carrier ident.Carrier, to ident.Root) error {
	return w.StartRebind(carrier, to).Rebound()
}

// Revoke waits up to two seconds for the acknowledgement.
func (w *World) Revoke(root ident.Root) *apiv1.Revocation {
	w.T.Helper()
	request := &pb.Cut{Roots: [][]byte{[]byte(root)}, Actor: "operator", Reason: "test", WaitMs: 2000}
	return w.Ask(w.Shard(root), request).(*pb.Revocations).Revocations[0]
}

// Acknowledge revokes the root, and requires the acknowledgement.
func (w *World) Acknowledge(root ident.Root) {
	w.T.Helper()
	status := w.Revoke(root)
	w.Check(status.Acknowledged, "%s is not acknowledged: %v", root, status)
}

// RootDetail returns all that the shard stores about the root.
func (w *World) RootDetail(root ident.Root) *pb.RootDetail {
	w.T.Helper()
	epoch := &apiv1.RootEpoch{Root: root.Name(), Epoch: root.Epoch()}
	request := &pb.Inspect{Root: epoch, Manifest: true, Evidence: true}
	return w.Ask(w.Shard(root), request).(*pb.RootDetail)
}

// Envelope returns the root's signed certificate.
func (w *World) Envelope(root ident.Root) string {
	w.T.Helper()
	issued, err := authority.Certify(Cluster, w.RootDetail(root), w.Signers, "authority")
	w.Must(err)
	return issued.Envelope
}

// Certified verifies the root's certificate, and checks one carrier's entry in it.
func (w *World) Certified(
	root ident.Root, carrier ident.Carrier, bucket certificate.Bucket, accepted uint64,
) *certificate.Certificate {
	w.T.Helper()
	c, err := certificate.Verify([]byte(w.Envelope(root)), w.Trust)
	w.Must(err)
	at := slices.IndexFunc(c.Carriers, func(e certificate.Carrier) bool { return e.ID == carrier.String() })
	w.Check(at >= 0, "%s is not in the certificate of %s", carrier, root)
	got := c.Carriers[at]
	w.Check(got.Bucket == bucket && got.Accepted == accepted,
		"in %s: got %+v, want %s with %d", root, got, bucket, accepted)
	return c
}

// StartOps sends operations to the partition of the first one, and does not wait.
func (w *World) StartOps(ops ...sink.Op) *Pending {
	service, request := "mail", &pb.Ops{}
	if ops[0].Kind == sink.Commit {
		service = "pay"
	}
	for _, op := range ops {
		request.Data = op.Append(request.Data)
	}
	return w.Send(w.Layout.Partition(service, ops[0].Carrier.Home()), request)
}

// Results waits for the results of operations.
func (p *Pending) Results() (results []*sink.Result) {
	reply, err := p.Wait()
	p.w.Must(err)
	for in := (codec.Reader{Rest: reply.(*pb.Results).Data}); len(in.Rest) > 0; {
		results = append(results, &sink.Result{})
		results[len(results)-1].Decode(&in)
	}
	return results
}

// Do runs one operation.
func (w *World) Do(op sink.Op) *sink.Result { return w.StartOps(op).Results()[0] }

// Expect runs an operation and checks its status.
func (w *World) Expect(op sink.Op, status sink.Status) *sink.Result {
	w.T.Helper()
	result := w.Do(op)
	w.Check(result.Status == status, "key %s: got status %d (%v), want %d", op.Key, result.Status, result.Err(), status)
	return result
}

// Commit is an effect at the atomic service.
func Commit(carrier ident.Carrier, key string) sink.Op {
	return sink.Op{Kind: sink.Commit, Carrier: carrier, Key: []byte(key), Payload: []byte("payload")}
}

// Admit asks the external service for a permit.
func Admit(carrier ident.Carrier, key, holder string) sink.Op {
	digest := sha256.Sum256([]byte("payload"))
	return sink.Op{
		Kind: sink.Admit, Carrier: carrier, Key: []byte(key), Holder: []byte(holder), PayloadDigest: digest[:],
	}
}

// GiveUp withdraws the holder's request for a permit.
func GiveUp(carrier ident.Carrier, key, holder string) sink.Op {
	op := Admit(carrier, key, holder)
	op.Kind = sink.GiveUp
	return op
}

// Permit opens a permit, and returns the operation that settles it with the given outcome.
func (w *World) Permit(carrier ident.Carrier, key string, outcome ident.Outcome) sink.Op {
	w.T.Helper()
	attempt := w.Expect(Admit(carrier, key, "holder of "+key), sink.Permitted).Row.Attempt
	return sink.Op{
		Kind: sink.Settle, Carrier: carrier, Key: []byte(key), Attempt: attempt, Outcome: outcome,
		Holder: []byte("operator"),
	}
}

// HoldAll holds back every request of type M to groups whose service is given, or to any group for "".
func HoldAll[M proto.Message](w *World, service string) {
	w.Hold = func(_, to *topology.Group, request proto.Message) bool {
		_, match := request.(M)
		return match && (service == "" || to.Service == service)
	}
}
