package sim

import (
	"errors"
	"fmt"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/spawns"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

// This file has the clients' calls to the authority. Each is recorded in the history.

func (w *world) shard(root ident.Root) topology.GroupID { return w.layout.Shard(root.Slot()).ID }

func reference(root *history.Root) *apiv1.RootEpoch {
	return &apiv1.RootEpoch{Root: root.ID.Name(), Epoch: root.ID.Epoch()}
}

// createRoot returns nil if that epoch has been revoked already.
func (w *world) createRoot(name string, afterEpoch uint32, services []string) (root *history.Root) {
	id := ident.NewRoot(name, afterEpoch+1)
	request := &pb.Authorize{Root: name, AfterEpoch: afterEpoch, Services: services, Actor: "issuer"}
	w.persist(request, func() bool {
		answered := w.history.Authorize(id, services)
		_, err := call(w, w.shard(id), request)
		expect(err, request, reason.Revoked)
		root = answered(err)
		return !retryable(err)
	})
	return root
}

// spawnChildren gives "child0" only the parent's first service, and any other name them all.
func (w *world) spawnChildren(parent *history.Carrier, names ...string) ([]*history.Carrier, error) {
	var specs []*apiv1.CarrierSpec
	for _, name := range names {
		spec := &apiv1.CarrierSpec{Name: name, Kind: kindOf(name), Services: parent.Services}
		if name == "child0" {
			spec.Services = parent.Services[:1]
		}
		specs = append(specs, spec)
	}
	answered := w.history.Spawn(parent, specs)
	spawn := spawns.Spawn{Parent: parent.ID, Children: spawns.ChildrenOf(specs...)}
	request := spawns.Request(w.layout.ClusterVersion(), spawn)
	reply, err := call(w, w.shard(parent.ID.Birth), request)
	var ids []ident.Carrier
	if err == nil {
		outcomes, ok := spawns.Outcomes(nil, reply, spawn)
		if !ok {
			panic(fmt.Sprintf("the reply %v does not fit the spawn %v", reply, spawn))
		}
		if err = outcomes[0].Err(); err == nil {
			for i, spec := range specs {
				child, birth := outcomes[0].Child(i)
				ids = append(ids, child)
				w.keepLayouts(child, birth.Layouts)
				w.noteBirth(parent, spec, child)
			}
		}
	}
	expect(err, request, reason.Revoked, reason.TooLarge)
	w.note("spawn: " + verdict(err))
	return answered(ids, err), err
}

func (w *world) noteBirth(parent *history.Carrier, spec *apiv1.CarrierSpec, child ident.Carrier) {
	what := "spawned"
	if spec.Kind == limits.StepKind {
		what = "spawned a step"
		w.note(what)
	}
	if child.Birth != parent.ID.Birth {
		w.note(what + " under another root")
	}
}

func (w *world) child(parent *history.Carrier, name string) *history.Carrier {
	var children []*history.Carrier
	w.persist("a spawn", func() bool {
		children, _ = w.spawnChildren(parent, name)
		return children != nil
	})
	return children[0]
}

// rebind sends those of the carriers that share the first one's home shard, and returns their errors.
func (w *world) rebind(to *history.Root, carriers ...*history.Carrier) (errs []error) {
	home, request := w.shard(carriers[0].ID.Birth), &pb.Rebind{To: []byte(to.ID), Actor: "issuer"}
	var answers []func(error)
	var sent []*history.Carrier
	for _, c := range carriers {
		if w.shard(c.ID.Birth) == home {
			request.Carriers, answers = append(request.Carriers, c.ID.Key()), append(answers, w.history.Rebind(c, to))
			sent = append(sent, c)
		}
	}
	results, callErr := call(w, home, &pb.Rebinds{Rebinds: []*pb.Rebind{request}})
	for i, answered := range answers {
		err := callErr
		if err == nil {
			err = reason.FromProto(results.Results[0].Errors[i])
		}
		if !sent[i].IsStep() || !errors.Is(err, reason.Invalid) {
			expect(err, request, reason.Revoked, reason.Forbidden, reason.TooLarge)
		}
		w.note("rebind: " + verdict(err))
		answered(err)
		errs = append(errs, err)
	}
	return errs
}

// cut asks for a revoke, and reports whether the shard answered.
func (w *world) cut(root *history.Root, waitMs uint32) bool {
	answered := w.history.Revoke(root)
	request := &pb.Cut{Roots: [][]byte{[]byte(root.ID)}, Actor: "operator", Reason: "simulated", WaitMs: waitMs}
	reply, err := call(w, w.shard(root.ID), request)
	expect(err, request)
	if err == nil {
		w.note("revoke: " + reply.Revocations[0].State)
		answered(reply.Revocations[0])
	}
	return err == nil
}

// watch asks how a revoke stands, and reports whether it has ended.
func (w *world) watch(root *history.Root) bool {
	answered := w.history.Status(root)
	request := &pb.Await{Roots: []*apiv1.RootEpoch{reference(root)}, WaitMs: 300}
	reply, err := call(w, w.shard(root.ID), request)
	expect(err, request)
	if err == nil {
		if reply.Revocations[0].Unconfirmed {
			w.note("status: unconfirmed")
		}
		answered(reply.Revocations[0])
	}
	return root.Ended()
}

func inspection(root *history.Root) *pb.Inspect {
	return &pb.Inspect{Root: reference(root), Manifest: true, Evidence: true}
}

// certify fetches a certificate, and reports whether there was one.
func (w *world) certify(root *history.Root) bool {
	status, answered := w.history.Status(root), w.history.Certificate(root)
	detail, err := call(w, w.shard(root.ID), inspection(root))
	expect(err, inspection(root))
	if err != nil {
		return false
	}
	return w.judgeDetail(root, detail, status, answered)
}

// certifyOnceFinal is certify for a root that is cut, in the way of a stream of certificates.
func (w *world) certifyOnceFinal(root *history.Root) bool {
	status, answered := w.history.Status(root), w.history.Certificate(root)
	request := &pb.AwaitFinal{Roots: [][]byte{[]byte(root.ID)}, WaitMs: 300}
	reply, err := call(w, w.shard(root.ID), request)
	expect(err, request)
	if len(reply.GetDetails()) == 0 {
		return false
	}
	if !reply.Details[0].Evidence.GetFinal() {
		history.Violate(history.P4, "the streamed certificate of %s is provisional", root)
	}
	return w.judgeDetail(root, reply.Details[0], status, answered)
}

func (w *world) judgeDetail(
	root *history.Root, detail *pb.RootDetail,
	status func(*apiv1.Revocation), answered func(string) *certificate.Certificate,
) bool {
	status(detail.Root.Revocation)
	issued, unstored, err := w.certifier(detail).Render(detail, 0)
	if errors.Is(err, reason.Invalid) && detail.Cut == nil {
		return false
	}
	if err != nil {
		history.Violate(history.P4, "the certificate of %s cannot be issued: %v", root.ID, err)
	}
	verified := answered(issued.Envelope)
	history.CheckSurvivors(root, detail.Root.Revocation, verified)
	w.note("certificate: " + string(verified.Verdict))
	if unstored != nil {
		w.storeSignature(root, unstored)
	}
	return true
}

func verdict(err error) string {
	if err == nil {
		return "ok"
	}
	return string(reason.Of(err))
}
