package front_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/stockgrpc"
)

func lifeOfARoot(u *user) {
	root := u.create("root", "a", "tickets", "mail", "tickets")
	equal(u, "the token when created again", u.create("root", "a", "mail", "tickets").Token, root.Token)
	parent := u.child(root.Token, "parent", "tickets", "mail")
	children := u.spawn(parent.Token, task("z", "tickets"), task("a", "mail", "tickets")).ok(u).Carriers
	equal(u, "the child when spawned again", u.child(parent.Token, "a", "tickets", "mail").Token, children[1].Token)
	ref := epochs(1, root.Root)[0]
	equal(u, "carriers", len(got(u.authority.ListCarriers(u.ctx, ref)).ok(u).Carriers), 3)
	equal(u, "services", fmt.Sprint(got(u.authority.GetRoot(u.ctx, ref)).ok(u).Services), "[mail tickets]")

	first := u.commit(u.tickets, children[0].Token, "key", "one").ok(u)
	r := first.Receipt
	if first.Replayed || r.Root != root.Root || r.Epoch != 1 || r.Carrier != children[0].Id || r.Key != "key" ||
		r.Outcome != "committed" {
		u.Errorf("the first answer is %v", first)
	}
	u.commit(u.tickets, children[0].Token, "key", "two").fails(u, reason.KeyReused)
	got(u.authority.GetCertificate(u.ctx, ref)).fails(u, reason.Invalid)
	got(u.authority.SignIndex(u.ctx, &apiv1.SignIndexRequest{Roots: epochs(1, root.Root)})).fails(u, reason.Invalid,
		"live")

	equal(u, "acknowledged",
		u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, root.Root)}).ok(u).Revocations[0].Acknowledged, true)
	replay := u.commit(u.tickets, children[0].Token, "key", "one").ok(u)
	if !replay.Replayed || !proto.Equal(replay.Receipt, first.Receipt) {
		u.Errorf("the replay is %v", replay)
	}
	u.commit(u.tickets, children[0].Token, "new", "").fails(u, reason.Revoked)
	u.commit(u.mail, children[1].Token, "new", "").fails(u, reason.Revoked)
	u.spawn(parent.Token, task("late", "mail")).fails(u, reason.Revoked)
	got(u.authority.CreateRoot(u.ctx, &apiv1.CreateRootRequest{Root: root.Root, Services: []string{"mail"}})).fails(u,
		reason.Revoked)
	if all, _ := u.acceptances(root.Root); len(all) != 1 || !proto.Equal(all[0], first.Receipt) {
		u.Errorf("the acceptances are %v", all)
	}

	envelope := []byte(got(u.authority.GetCertificate(u.ctx, ref)).ok(u).Envelope)
	got(certificate.Verify(envelope, u.trust())).ok(u)
	signed := got(u.authority.SignIndex(u.ctx, &apiv1.SignIndexRequest{
		Roots: epochs(1, root.Root, root.Root), Incident: "leak",
	})).ok(u)
	index := got(certificate.VerifyIndex([]byte(signed.Envelope), u.trust())).ok(u)
	want := certificate.NewIndexEntry(ident.NewRoot(root.Root, 1), envelope)
	if !slices.Equal(index.Certificates, []certificate.IndexEntry{want}) {
		u.Errorf("the index lists %v, want %v", index.Certificates, want)
	}

	next := got(u.authority.Reauthorize(u.ctx, &apiv1.ReauthorizeRequest{Root: root.Root, AfterEpoch: 1})).ok(u)
	equal(u, "the new effect's epoch",
		u.commit(u.tickets, u.child(next.Token, "parent", "tickets").Token, "key", "").ok(u).Receipt.Epoch, 2)
}

func embeddedUpstream(u *user) {
	carrier := u.child(u.create("root", "a", "mail").Token, "c", "mail")
	first := u.commit(u.mail, carrier.Token, "k", "hello").ok(u)
	replay := u.commit(u.mail, carrier.Token, "k", "hello").ok(u)
	if first.Replayed || first.Receipt.Outcome != "committed" || first.Receipt.AttemptId == "" || !replay.Replayed ||
		!proto.Equal(replay.Receipt, first.Receipt) {
		u.Errorf("the answers are %v and %v", first, replay)
	}
	u.commit(u.mail, carrier.Token, "k", "other").fails(u, reason.KeyReused)

	// A holder takes a permit and dies. Only the nodes' resolver can let the revoke finish.
	orphan := admission(carrier.Token, "orphan", "dead")
	orphan.Voidable, orphan.VoidScope = true, standin.VoidScope
	got(u.mail.Admit(u.ctx, orphan)).ok(u)
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, u.name("root"))}).ok(u)
	u.commit(u.mail, carrier.Token, "orphan", "orphan").fails(u, reason.Revoked)
}

func revokeWaitsForPermit(u *user) {
	root := u.create("root", "a", "custom")
	token := u.child(root.Token, "c", "custom").Token
	admitted := u.admit(token, "k", "first").ok(u)
	equal(u, "the permit when asked again", u.admit(token, "k", "first").ok(u).Permit, admitted.Permit)
	u.admit(token, "k", "second").fails(u, reason.InProgress)
	proceed := func() bool {
		return got(u.custom.CheckPermit(u.ctx, &apiv1.CheckPermitRequest{Permit: admitted.Permit})).ok(u).Proceed
	}
	equal(u, "proceed", proceed(), true)

	request := &apiv1.RevokeRequest{Roots: epochs(1, root.Root), WaitMs: new(uint32(0))}
	u.revoke(request).fails(u, reason.Pending, root.Root)
	eventually(u, "the fence", func() bool { return u.state(root.Root, 1) == "fenced" })
	request.WaitMs = new(uint32(300))
	pending := u.revoke(request).fails(u, reason.Pending, admitted.AttemptId, "custom")
	equal(u, "the service waited for", pending.Revocations[0].WaitingOn[0].Service, "custom")
	equal(u, "proceed after the fence", proceed(), false)
	got(u.authority.SignIndex(u.ctx, &apiv1.SignIndexRequest{Roots: request.Roots})).fails(u, reason.Pending)
	due := &apiv1.ListPermitsRequest{Root: root.Root, DueOnly: true}
	for _, list := range []outcome[*apiv1.ListPermitsResponse]{
		got(u.authority.ListPermits(u.ctx, due)), got(u.custom.ListPermits(u.ctx, due)),
	} {
		if permits := list.ok(u).Permits; len(permits) != 1 || permits[0].Permit != admitted.Permit {
			u.Errorf("the due permits are %v", permits)
		}
	}

	settled := got(u.custom.Settle(u.ctx, &apiv1.SettleRequest{
		Permit: admitted.Permit, Outcome: "committed", ExternalRef: "row 7",
	})).ok(u)
	equal(u, "externalRef", settled.Receipt.ExternalRef, "row 7")
	u.revoke(&apiv1.RevokeRequest{Roots: request.Roots}).ok(u)
	replay := u.admit(token, "k", "third").ok(u)
	if !replay.Replayed || replay.Permit != "" || !proto.Equal(replay.Receipt, settled.Receipt) {
		u.Errorf("the replay is %v", replay)
	}
}

func abandoning(u *user) {
	root := u.create("root", "a", "custom")
	permit := u.admit(u.child(root.Token, "c", "custom").Token, "k", "h").ok(u).Permit
	abandon := func(note string, permits ...string) outcome[*apiv1.AbandonPermitsResponse] {
		return got(u.authority.AbandonPermits(u.ctx, &apiv1.AbandonPermitsRequest{Permits: permits, Note: note}))
	}
	neverIssued := got(
		permitid.Parse(permit, got(u.admin.GetMap(u.ctx, &apiv1.GetMapRequest{})).ok(u).Map.ClusterId)).ok(u)
	neverIssued.Attempt += 1000
	abandon("", permit).fails(u, reason.Invalid, "note")
	abandon("why", permit, "rfp1_junk").fails(u, reason.Invalid)
	abandon("why", permit, neverIssued.String()).fails(u, reason.NotFound, "nothing was abandoned")
	equal(u, "still open", got(u.custom.CheckPermit(u.ctx, &apiv1.CheckPermitRequest{Permit: permit})).ok(u).Proceed,
		true)

	first := abandon("the host burnt", permit).ok(u).Receipts[0]
	equal(u, "the outcome", first.Outcome, "abandoned")
	equal(u,
		"the receipt when abandoned again", abandon("again", permit).ok(u).Receipts[0].ExternalRef, first.ExternalRef)
	forced := u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, root.Root)}).fails(u, reason.Forced,
		root.Root).Revocations[0]
	equal(u, "forced and acknowledged", [2]bool{forced.Forced, forced.Acknowledged}, [2]bool{true, false})
}

// A guard's permit has one spelling for its holder, and another in people's lists.
func wrongPermitBesideAGuards(u *user) {
	token := u.child(u.create("root", "a", "custom").Token, "c", "custom").Token
	permit := u.admit(token, "k", "h"+ident.GuardMark).ok(u).Permit
	wrong := got(permitid.Parse(permit, got(u.admin.GetMap(u.ctx, &apiv1.GetMapRequest{})).ok(u).Map.ClusterId)).ok(u)
	wrong.Key = []byte("mistyped")
	request := &apiv1.AbandonPermitsRequest{Permits: []string{permit, wrong.String()}, Note: "why"}
	got(u.authority.AbandonPermits(u.ctx, request)).fails(u, reason.NotFound, "nothing was abandoned")
	settled := got(u.custom.Settle(u.ctx, &apiv1.SettleRequest{Permit: permit, Outcome: "committed"})).ok(u)
	equal(u, "the outcome", settled.Receipt.Outcome, "committed")
}

func requestIDs(u *user) {
	a := u.create("a", "x", "tickets").Root
	b := u.create("b", "x", "tickets").Root
	other := u.create("other", "y", "tickets").Root
	covered := func(r *apiv1.RevokeRequest) (ids []string) {
		u.Helper()
		for _, state := range u.revoke(r).ok(u).Revocations {
			ids = append(ids, fmt.Sprint(state.Root, "/", state.Epoch))
		}
		return slices.Sorted(slices.Values(ids))
	}
	byLabels := &apiv1.RevokeRequest{Labels: u.labels("x"), RequestId: u.name("by-labels"), DryRun: true}
	equal(u, "the preview's size", len(covered(byLabels)), 2)
	equal(u, "the state after a dry run", u.state(a, 1), "live")

	// The dry run pinned nothing, so the real one takes in a newer root.
	c := u.create("c", "x", "tickets").Root
	byLabels.DryRun = false
	want := fmt.Sprint([]string{a + "/1", b + "/1", c + "/1"})
	equal(u, "the set", fmt.Sprint(covered(byLabels)), want)
	equal(u, "the set when nothing matches any more", fmt.Sprint(covered(byLabels)), want)
	got(u.authority.Reauthorize(u.ctx, &apiv1.ReauthorizeRequest{Root: a, AfterEpoch: 1})).ok(u)
	equal(u, "the set when a newer epoch matches", fmt.Sprint(covered(byLabels)), want)
	u.revoke(&apiv1.RevokeRequest{Labels: u.labels("y"), RequestId: byLabels.RequestId}).fails(u, reason.KeyReused)
	equal(u, "the states", u.state(a, 2)+u.state(other, 1), "livelive")

	want = fmt.Sprint([]string{a + "/2", other + "/1"})
	equal(u, "the newest epochs",
		fmt.Sprint(covered(&apiv1.RevokeRequest{Roots: epochs(0, a, other), RequestId: u.name("newest")})), want)
	got(u.authority.Reauthorize(u.ctx, &apiv1.ReauthorizeRequest{Root: a, AfterEpoch: 2})).ok(u)
	equal(u, "a reordered retry",
		fmt.Sprint(covered(&apiv1.RevokeRequest{Roots: epochs(0, other, a, other), RequestId: u.name("newest")})), want)
	equal(u, "the state of the newest", u.state(a, 3), "live")

	for range 2 {
		u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, b), RequestId: u.name("exact")}).ok(u)
	}
	for _, used := range []string{"exact", "newest", "by-labels"} {
		u.revoke(&apiv1.RevokeRequest{Roots: epochs(3, a), RequestId: u.name(used)}).fails(u, reason.KeyReused)
	}
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(0, a), RequestId: u.name("exact")}).fails(u, reason.KeyReused)
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(4, a), RequestId: u.name("free")}).fails(u, reason.NotFound)
	suspend := func(root string, epoch uint32) error {
		request := &apiv1.SuspendRequest{Roots: epochs(epoch, root), RequestId: u.name("exact")}
		_, err := u.authority.Suspend(u.ctx, request)
		return err
	}
	for range 2 {
		got(0, suspend(b, 1)).ok(u)
	}
	got(0, suspend(a, 3)).fails(u, reason.KeyReused)
	got(0, suspend(a, 0)).fails(u, reason.KeyReused)
	equal(u, "the state after reused ids", u.state(a, 3), "live")
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(3, a), RequestId: u.name("free")}).ok(u)
}

// createMany returns the names of n new roots.
func (u *user) createMany(n int) []string {
	const workers = 16
	names := numbered(u.name("many"), n)
	var creating sync.WaitGroup
	for part := range slices.Chunk(names, n/workers+1) {
		creating.Go(func() {
			for _, name := range part {
				request := &apiv1.CreateRootRequest{Root: name, Services: []string{"tickets"}, Labels: u.labels("many")}
				_, err := u.authority.CreateRoot(u.ctx, request)
				// These calls are a load of their own, so one may wait for longer than a node lets it.
				for failures := 1; reason.Of(err) == reason.Overloaded && backoff.Wait(u.ctx, failures); failures++ {
					_, err = u.authority.CreateRoot(u.ctx, request)
				}
				if err != nil {
					u.Error(err)
				}
			}
		})
	}
	creating.Wait()
	return names
}

func bulkRevokes(u *user) {
	names := u.createMany(1100)
	inState := func(state string) (found []string) {
		u.Helper()
		for request := (&apiv1.ListRootsRequest{Labels: u.labels("many"), States: []string{state}, PageSize: 130}); ; {
			page := got(u.authority.ListRoots(u.ctx, request)).ok(u)
			for _, root := range page.Roots {
				found = append(found, root.Root)
			}
			request.PageToken = page.NextPageToken
			if request.PageToken == "" {
				return slices.Sorted(slices.Values(found))
			}
			equal(u, "a page's size", len(page.Roots), 130)
		}
	}
	for epoch := range uint32(2) {
		misspelt := epochs(epoch, append(slices.Clone(names), "mispelt")...)
		u.revoke(&apiv1.RevokeRequest{Roots: misspelt, RequestId: u.name("id")}).fails(u, reason.NotFound, `"mispelt"`)
	}
	equal(u,
		"every root is listed once, and live", slices.Equal(inState("live"), slices.Sorted(slices.Values(names))), true)

	byName := u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, names[:40]...)}).ok(u).Revocations
	equal(u, "in request order", slices.EqualFunc(byName, names[:40], func(s *apiv1.Revocation, name string) bool {
		return s.Root == name
	}), true)
	// The failed calls left their request id free.
	equal(u, "the rest",
		len(u.revoke(&apiv1.RevokeRequest{Labels: u.labels("many"), RequestId: u.name("id")}).ok(u).Revocations),
		len(names)-40)
	equal(u, "acknowledged", len(inState("acknowledged")), len(names))
}

func rebinding(u *user) {
	to := u.create("to", "a", "tickets")
	var carriers, tokens, roots []string
	for _, short := range numbered("from", 8) {
		root := u.create(short, "a", "tickets")
		c := u.child(root.Token, "c", "tickets")
		carriers, tokens, roots = append(carriers, c.Id), append(tokens, c.Token), append(roots, root.Root)
	}
	tooWide := u.child(u.create("wide", "a", "mail").Token, "c", "mail").Id
	request := &apiv1.RebindRequest{Carriers: append(slices.Clone(carriers), tooWide), ToRoot: to.Root, ToEpoch: 1}
	failure := got(u.authority.Rebind(u.ctx, request)).fails(u, reason.Forbidden, "8 of 9", tooWide)
	equal(u, "rebound despite the failure", fmt.Sprint(failure.Rebound), fmt.Sprint(carriers))
	request.Carriers = carriers
	batch := &apiv1.RebindBatchRequest{Rebinds: []*apiv1.RebindRequest{
		{Carriers: []string{carriers[0], tooWide}, ToRoot: to.Root, ToEpoch: 1}, request,
		{Carriers: carriers[:1], ToRoot: to.Root, ToEpoch: 2},
	}}
	var reasons []string
	for _, answer := range got(u.authority.RebindBatch(u.ctx, batch)).ok(u).Answers {
		reasons = append(reasons, fmt.Sprint(answer.Error.GetReason(), len(answer.Error.GetRebound())))
	}
	equal(u, "each rebind of a batch", fmt.Sprint(reasons), "[FORBIDDEN1 0 NOT_FOUND0]")
	batch.Rebinds[1] = &apiv1.RebindRequest{Carriers: carriers, ToRoot: to.Root}
	got(u.authority.RebindBatch(u.ctx, batch)).fails(u, reason.Invalid, "rebind 2", "toEpoch")
	equal(u, "rebound", fmt.Sprint(got(u.authority.Rebind(u.ctx, request)).ok(u).Rebound), fmt.Sprint(carriers))

	parent := u.child(u.create("stepping", "a", "tickets").Token, "c", "tickets")
	step := got(u.authority.Spawn(u.ctx, &apiv1.SpawnRequest{
		Token: parent.Token, Carriers: []*apiv1.CarrierSpec{{Name: "s", Kind: "step", Services: []string{"tickets"}}},
	})).ok(u).Carriers[0]
	family := &apiv1.RebindRequest{Carriers: []string{step.Id}, ToRoot: to.Root, ToEpoch: 1}
	got(u.authority.Rebind(u.ctx, family)).fails(u, reason.Invalid, "is a step", parent.Id)
	family.Carriers = append(family.Carriers, parent.Id)
	equal(u, "a step that is named beside its parent", len(got(u.authority.Rebind(u.ctx, family)).ok(u).Rebound), 2)
	tokens, roots = append(tokens, step.Token), append(roots, u.name("stepping"))

	u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, roots...)}).ok(u)
	for _, token := range tokens {
		equal(u, "the root that is used", u.commit(u.tickets, token, "k", "").ok(u).Receipt.Root, to.Root)
	}
	all, pages := u.acceptances(to.Root)
	equal(u, "acceptances and pages", [2]int{len(all), pages}, [2]int{len(tokens), 1})

	u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, to.Root)}).ok(u)
	equal(u, "repeated after the revoke", fmt.Sprint(got(u.authority.Rebind(u.ctx, request)).ok(u).Rebound),
		fmt.Sprint(carriers))
	for _, token := range tokens {
		u.commit(u.tickets, token, "late", "").fails(u, reason.Revoked)
	}
}

// KEY_REUSED says that nothing has changed, so no block may stand after it.
func blockRacesForItsID(u *user) {
	// A repeat's KEY_REUSED would not speak for the attempt before it.
	once := apiv1.NewAuthorityClient(u.dial(""))
	for i := range 20 {
		id := u.name(fmt.Sprint("ticket-", i))
		labels := map[string]string{"owner": id}
		var other sync.WaitGroup
		other.Go(func() {
			_, _ = once.Revoke(u.ctx, &apiv1.RevokeRequest{RequestId: id, Labels: map[string]string{"team": id}})
		})
		_, err := once.Revoke(u.ctx, &apiv1.RevokeRequest{RequestId: id, Labels: labels, Block: true})
		other.Wait()
		blocks := got(u.authority.ListBlocks(u.ctx, &apiv1.ListBlocksRequest{})).ok(u).Blocks
		stands := slices.ContainsFunc(blocks, func(b *apiv1.Block) bool { return b.Labels["owner"] == id })
		if refused := reason.Of(stockgrpc.Error(err)) == reason.KeyReused; stands && refused || !stands && err == nil {
			u.Fatalf("the call got %v, and its block stands: %t", err, stands)
		}
	}
}

func pagesOfAcceptances(u *user) {
	root := u.create("root", "a", "tickets", "mail")
	token, receipts := u.child(root.Token, "c", "tickets", "mail").Token, map[string]bool{}
	for first := 0; first < 2500; first += 500 {
		// A busy node refuses some calls for now. The same keys sent again give each one receipt.
		eventually(u, "a receipt for each call", func() bool {
			for _, answer := range exchange(u.Context(), u, u.tickets, commits("", first, 500, same(token))) {
				if answer.Error == nil {
					receipts[answer.Receipt.GetId()] = true
				} else if r := reason.Of(reason.FromProto(answer.Error)); !r.Temporary() && !r.Uncertain() {
					u.Fatalf("a call got %v", answer.Error)
				}
			}
			return len(receipts) >= first+500
		})
	}
	receipts[u.commit(u.mail, token, "k", "").ok(u).Receipt.Id] = true
	all, pages := u.acceptances(root.Root)
	equal(u, "receipts, acceptances and pages", [3]int{len(receipts), len(all), pages}, [3]int{2501, 2501, 3})
	for _, acceptance := range all {
		delete(receipts, acceptance.Id)
	}
	equal(u, "receipts that are not listed", len(receipts), 0)

	next := got(u.authority.ListAcceptances(u.ctx, &apiv1.ListAcceptancesRequest{Root: root.Root})).ok(u).NextPageToken
	other := u.create("other", "a", "tickets", "mail")
	u.child(other.Token, "c", "tickets", "mail")
	for token, root := range map[string]string{next: other.Root, next[:len(next)-1]: root.Root, "junk": root.Root} {
		got(u.authority.ListAcceptances(u.ctx, &apiv1.ListAcceptancesRequest{Root: root, PageToken: token})).fails(u,
			reason.Invalid, "pageToken")
	}
}

func streamOfSpawns(u *user) {
	const calls, forged = 3000, 7
	var roots []*apiv1.RootGrant
	for _, short := range numbered("root", 6) {
		roots = append(roots, u.create(short, "a", "tickets"))
	}
	batch := &apiv1.SpawnBatch{}
	for id, name := range numbered("child", calls) {
		request := &apiv1.SpawnRequest{
			Token: roots[id%len(roots)].Token, Carriers: []*apiv1.CarrierSpec{task(name, "tickets")},
		}
		batch.Calls = append(batch.Calls, &apiv1.SpawnCall{Id: uint64(id), Request: request})
	}
	batch.Calls[forged].Request.Token = "forged"
	stream, answers := got(u.authority.SpawnStream(u.Context())).ok(u), map[uint64]*apiv1.SpawnAnswer{}
	got(0, errors.Join(stream.Send(batch), stream.CloseSend())).ok(u)
	for reply, err := stream.Recv(); !errors.Is(err, io.EOF); reply, err = stream.Recv() {
		for _, answer := range got(reply, err).ok(u).Answers {
			if r := reason.Reason(answer.Error.GetReason()); !r.Temporary() && !r.Uncertain() {
				answers[answer.Id] = answer
			}
		}
	}
	if len(answers) != calls {
		u.Fatalf("%d calls got %d lasting answers", calls, len(answers))
	}
	equal(u, "the forged call's error", answers[forged].Error.GetReason(), string(reason.Unauthenticated))
	for id := 0; id < calls; id += 97 {
		again := got(u.authority.Spawn(u.ctx, batch.Calls[id].Request)).ok(u).Carriers[0]
		equal(u, "the stream's answer is the unary one", proto.Equal(answers[uint64(id)].Carriers[0], again), true)
	}
}
