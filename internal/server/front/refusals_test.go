package front_test

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/stockgrpc"
	"github.com/rootfence/rootfence/token"
)

func narrow(u *user, text string, audiences ...string) string {
	return got(got(token.Parse(text)).ok(u).Narrow(audiences...)).ok(u)
}

// forge returns a well-formed token for the same carrier under another key, after changing the keyring.
func forge(u *user, text string, change func(*token.Keyring)) string {
	claims := got(token.Parse(text)).ok(u).Claims
	keyring := &token.Keyring{
		Cluster: claims.Cluster, Generation: claims.Generation, Active: claims.KeyID,
		Masters: map[uint16][]byte{claims.KeyID: []byte("guess")},
	}
	change(keyring)
	return keyring.Mint(claims.Carrier, []string{"custom", "mail", "tickets"})
}

// everything is all that the API shows of this test's roots and of one of them.
func (u *user) everything(root string) string {
	all, _ := u.acceptances(root)
	var permits []string
	for _, p := range got(u.authority.ListPermits(u.ctx, &apiv1.ListPermitsRequest{Root: root})).ok(u).Permits {
		permits = append(permits, p.Permit)
	}
	return fmt.Sprint(all, permits,
		got(u.authority.ListRoots(u.ctx, &apiv1.ListRootsRequest{Contains: u.name("")})).ok(u),
		got(u.authority.ListCarriers(u.ctx, epochs(1, root)[0])).ok(u))
}

func tasks(prefix string, n int) (children []*apiv1.CarrierSpec) {
	for _, name := range numbered(prefix, n) {
		children = append(children, task(name, "tickets"))
	}
	return children
}

// fixture is a root with a nearly full manifest, an acceptance and an open permit.
type fixture struct {
	root      *apiv1.RootGrant
	wide      *apiv1.SpawnedCarrier
	onlyMail  string
	permit    string
	badTokens []string
}

func newFixture(u *user) *fixture {
	f := &fixture{root: u.create("root", "a", "tickets", "mail", "custom")}
	f.wide, f.onlyMail = u.child(f.root.Token, "wide", "tickets", "mail", "custom"), u.child(f.root.Token, "narrow",
		"mail").Token
	u.spawn(f.root.Token, tasks("a", limits.CarriersPerSpawn)...).ok(u)
	u.spawn(f.root.Token, tasks("b", manifestLimit-limits.CarriersPerSpawn-3)...).ok(u)
	u.commit(u.tickets, f.wide.Token, "first", "").ok(u)
	f.permit = u.admit(f.wide.Token, "first", "holder").ok(u).Permit
	whole := f.wide.Token
	f.badTokens = []string{
		"", "junk", whole[:len(whole)-1], whole[:len(whole)/2], strings.Replace(whole, "~", "~A", 1),
		forge(u, whole, func(*token.Keyring) {}), forge(u, whole, func(k *token.Keyring) { k.Cluster[0]++ }),
		forge(u, whole, func(k *token.Keyring) { k.Generation++ }),
	}
	return f
}

func badInput(u *user) {
	f := newFixture(u)
	before := u.everything(f.root.Root)
	for _, try := range []func(*user, *fixture){badTokens, badRoots, badSpawns, badEffects, badRevokes} {
		try(u, f)
	}
	if after := u.everything(f.root.Root); after != before {
		u.Errorf("bad input changed something:\nbefore: %.2000s\nafter: %.2000s", before, after)
	}
	// What was refused used up neither a key nor the manifest's last place, and the limits themselves are allowed.
	last := u.child(f.root.Token, strings.Repeat("n", limits.CarrierName), "tickets")
	u.commit(u.tickets, last.Token, strings.Repeat("k", limits.Key), strings.Repeat("p", limits.Payload)).ok(u)
	equal(u, "replayed", u.commit(u.tickets, f.wide.Token, "k", "").ok(u).Replayed, false)
}

func badTokens(u *user, f *fixture) {
	for _, bad := range f.badTokens {
		u.spawn(bad, task("c", "tickets")).fails(u, reason.Unauthenticated)
		u.commit(u.tickets, bad, "k", "").fails(u, reason.Unauthenticated)
		u.commit(u.mail, bad, "k", "").fails(u, reason.Unauthenticated)
		u.admit(bad, "k", "h").fails(u, reason.Unauthenticated)
	}
	u.commit(u.tickets, strings.Repeat("t", token.MaxLen+1), "k", "").fails(u, reason.TooLarge)
	u.commit(u.tickets, f.root.Token, "k", "").fails(u, reason.Forbidden, "only spawns")
	u.commit(u.tickets, f.onlyMail, "k", "").fails(u, reason.Forbidden, "tickets")
	u.spawn(narrow(u, f.wide.Token, "tickets"), task("c", "tickets")).fails(u, reason.Forbidden, "cannot spawn")
	u.spawn(narrow(u, f.wide.Token, token.Authority, "mail"), task("c", "mail"), task("d", "tickets")).fails(u,
		reason.Forbidden, "tickets")
}

func badRoots(u *user, f *fixture) {
	create := func(root string, labels map[string]string, services ...string) outcome[*apiv1.RootGrant] {
		return got(u.authority.CreateRoot(u.ctx, &apiv1.CreateRootRequest{
			Root: root, Services: services, Labels: labels,
		}))
	}
	name := u.name("new")
	create("", nil, "mail").fails(u, reason.Invalid, "root")
	create(name+"\x1b[2J", nil, "mail").fails(u, reason.Invalid, `\x1b`)
	create(name+strings.Repeat("r", 300), nil, "mail").fails(u, reason.TooLarge)
	create(name, nil).fails(u, reason.Invalid, "services")
	create(name, nil, "mail", "mial").fails(u, reason.NotFound, "mial")
	create(name, map[string]string{"team": ""}, "mail").fails(u, reason.Invalid, "team")
	got(u.authority.Reauthorize(u.ctx, &apiv1.ReauthorizeRequest{Root: name})).fails(u, reason.Invalid, "afterEpoch")
	got(u.authority.Reauthorize(u.ctx, &apiv1.ReauthorizeRequest{Root: name, AfterEpoch: 1})).fails(u, reason.NotFound,
		name)
	got(u.authority.GetCertificate(u.ctx, epochs(1, strings.Repeat("r", 300))[0])).fails(u, reason.TooLarge)
	got(u.authority.ListRoots(u.ctx, &apiv1.ListRootsRequest{States: []string{"revoked"}})).fails(u, reason.Invalid,
		"acknowledged")
	got(u.authority.Rebind(u.ctx, &apiv1.RebindRequest{
		Carriers: []string{f.wide.Id, "c"}, ToRoot: name, ToEpoch: 1,
	})).fails(u, reason.Invalid, `"c"`)
	got(u.authority.Rebind(u.ctx, &apiv1.RebindRequest{Carriers: []string{f.wide.Id}, ToRoot: name})).fails(u,
		reason.Invalid, "toEpoch")
	got(u.authority.Rebind(u.ctx, &apiv1.RebindRequest{Carriers: []string{f.wide.Id}, ToRoot: name, ToEpoch: 1})).fails(
		u, reason.NotFound, name)
}

func badSpawns(u *user, f *fixture) {
	u.spawn(f.onlyMail, task("c", "mail", "tickets")).fails(u, reason.Forbidden, "tickets")
	u.spawn(f.onlyMail, task("c", "mial")).fails(u, reason.NotFound, "mial")
	u.spawn(f.onlyMail, task("c", token.Authority)).fails(u, reason.NotFound)
	u.spawn(f.root.Token, task("narrow", "mail", "tickets")).fails(u, reason.KeyReused)
	u.spawn(f.root.Token).fails(u, reason.Invalid, "carriers")
	u.spawn(f.root.Token, task("c")).fails(u, reason.Invalid, "services")
	u.spawn(f.root.Token, task("", "mail")).fails(u, reason.Invalid, "name")
	u.spawn(f.root.Token, task("c", "mail"), task("c", "mail")).fails(u, reason.Invalid, `"c"`)
	u.spawn(f.root.Token, &apiv1.CarrierSpec{Name: "c", Kind: "Task", Services: []string{"mail"}}).fails(u,
		reason.Invalid, "kind")
	u.spawn(f.root.Token, tasks("c", limits.CarriersPerSpawn+1)...).fails(u, reason.TooLarge)
	u.spawn(f.root.Token, tasks("c", 2)...).fails(u, reason.TooLarge, "manifest")
	other := got(u.authority.CreateRoot(u.ctx, &apiv1.CreateRootRequest{
		Root: fmt.Sprint("only-mail-", u.asJSON), Services: []string{"mail"},
	})).ok(u)
	u.spawn(other.Token, task("c", "tickets")).fails(u, reason.Forbidden, "tickets")
}

func badEffects(u *user, f *fixture) {
	for _, sink := range []apiv1.SinkClient{u.tickets, u.mail} {
		u.commit(sink, f.wide.Token, "", "").fails(u, reason.Invalid, "key")
		u.commit(sink, f.wide.Token, strings.Repeat("k", limits.Key+1), "").fails(u, reason.TooLarge, "key")
		u.commit(sink, f.wide.Token, "k", strings.Repeat("p", limits.Payload+1)).fails(u, reason.TooLarge, "payload")
	}
	u.commit(u.custom, f.wide.Token, "k", "").fails(u, reason.Invalid, "Admit")
	got(u.tickets.Admit(u.ctx, admission(f.wide.Token, "k", "h"))).fails(u, reason.Invalid, "use Commit")
	got(u.tickets.Settle(u.ctx, &apiv1.SettleRequest{Permit: f.permit, Outcome: "failed"})).fails(u, reason.Invalid,
		"use Commit")
	got(u.mail.Settle(u.ctx, &apiv1.SettleRequest{Permit: f.permit, Outcome: "failed"})).fails(u, reason.Invalid,
		"custom")
	u.admit(f.wide.Token, "k", "").fails(u, reason.Invalid, "holder")
	got(u.custom.Admit(u.ctx, &apiv1.AdmitRequest{
		Token: f.wide.Token, Key: "k", Holder: "h", PayloadDigest: []byte("short"),
	})).fails(u, reason.Invalid, "SHA-256")
	for _, outcome := range []string{"", "abandoned", "declined", "Committed", "unknown"} {
		got(u.custom.Settle(u.ctx, &apiv1.SettleRequest{Permit: f.permit, Outcome: outcome})).fails(u, reason.Invalid,
			outcome)
	}
	got(u.custom.Settle(u.ctx, &apiv1.SettleRequest{Permit: f.permit[:20], Outcome: "failed"})).fails(u, reason.Invalid,
		"permit")
	got(u.custom.Settle(u.ctx, &apiv1.SettleRequest{
		Permit: f.permit, Outcome: "failed", Result: make([]byte, limits.Result+1),
	})).fails(u, reason.TooLarge)
	stream := got(u.tickets.Stream(u.Context())).ok(u)
	got(0, stream.Send(commits("", 0, limits.CallsPerBatch+1, same(f.wide.Token)))).ok(u)
	got(0, stockgrpc.Error(got(stream.Recv()).err)).fails(u, reason.TooLarge, "batch")
}

func badRevokes(u *user, f *fixture) {
	id, root := u.name("id"), f.root.Root
	u.revoke(&apiv1.RevokeRequest{RequestId: id}).fails(u, reason.Invalid, "nothing was revoked")
	u.revoke(&apiv1.RevokeRequest{RequestId: id, Labels: map[string]string{"absent": ""}}).fails(u, reason.Invalid)
	u.revoke(&apiv1.RevokeRequest{RequestId: id, Roots: epochs(1, root), Labels: u.labels("a")}).fails(u,
		reason.Invalid, "both")
	u.revoke(&apiv1.RevokeRequest{RequestId: id, Labels: u.labels("absent")}).fails(u, reason.NotFound,
		"matches no root")
	u.revoke(&apiv1.RevokeRequest{RequestId: id, Labels: u.labels("a"), Issuer: "nobody"}).fails(u, reason.KeyReused)
	u.revoke(&apiv1.RevokeRequest{RequestId: id + "-2", Labels: u.labels("a"), Issuer: "nobody"}).fails(u,
		reason.NotFound)
	u.revoke(&apiv1.RevokeRequest{Labels: u.labels("a")}).fails(u, reason.Invalid, "requestId")
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(0, root)}).fails(u, reason.Invalid, "requestId")
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(2, root)}).fails(u, reason.NotFound, root)
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, root), Reason: " \u00a0"}).fails(u, reason.Invalid)
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, root), Reason: strings.Repeat("r", limits.Reason+1)}).fails(u,
		reason.TooLarge)
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, append(numbered("r", limits.RootsPerRevoke), root)...)}).fails(u,
		reason.TooLarge)
	// Some of these share the root's shard, and some do not.
	for _, unknown := range numbered("unknown", 8) {
		u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, root, unknown)}).fails(u, reason.NotFound, unknown)
	}
}

// roles sends each call empty, so a key that may make it gets as far as the request's own faults.
func roles(u *user) {
	read, custom := "auditor revoker", "service:custom"
	calls := []struct {
		allowed string
		call    func(context.Context) error
	}{
		{"issuer", emptyCall(u.authority.CreateRoot)}, {"issuer", emptyCall(u.authority.Reauthorize)},
		{"issuer", emptyCall(u.authority.Rebind)}, {"issuer", emptyCall(u.authority.Renew)},
		{"revoker", emptyCall(u.authority.Suspend)}, {"revoker", emptyCall(u.authority.Resume)},
		{"revoker", emptyCall(u.authority.SuspendServices)}, {"revoker", emptyCall(u.authority.ResumeServices)},
		{"revoker", emptyCall(u.authority.ConfirmEnded)}, {read, emptyCall(u.authority.ListServiceSuspensions)},
		{"revoker", emptyCall(u.authority.Unblock)}, {read, emptyCall(u.authority.ListBlocks)},
		{"revoker", emptyCall(u.authority.Revoke)}, {"revoker", emptyCall(u.authority.AbandonPermits)},
		{read, emptyCall(u.authority.GetRevocation)}, {read, emptyCall(u.authority.GetCertificate)},
		{read, emptyCall(u.authority.SignIndex)},
		{read, emptyCall(u.authority.ListAcceptances)}, {read, emptyCall(u.authority.GetRoot)},
		{read, emptyCall(u.authority.ListRoots)},
		{read, emptyCall(u.authority.ListCarriers)}, {read, emptyCall(u.authority.ListPermits)},
		{custom, emptyCall(u.custom.CheckPermit)}, {custom, emptyCall(u.custom.Settle)},
		{custom, emptyCall(u.custom.ListPermits)},
		{custom, func(ctx context.Context) error {
			batch := &apiv1.SinkBatch{Calls: []*apiv1.SinkCall{{Settle: &apiv1.SettleRequest{}}}}
			return reason.FromProto(exchange(ctx, u, u.custom, batch)[0].Error)
		}},
		{custom, func(ctx context.Context) error {
			return got(u.custom.Admit(ctx, &apiv1.AdmitRequest{Token: strings.Repeat("t", token.MaxLen+1)})).err
		}},
	}
	for i, role := range []string{"issuer", "revoker", "auditor", custom, "service:mail"} {
		key := got(u.admin.CreateKey(u.ctx, &apiv1.CreateKeyRequest{
			Name: u.name(fmt.Sprint("key", i)), Roles: []string{role},
		})).ok(u).Secret
		for j, c := range calls {
			r := reason.Of(c.call(withKey(u.Context(), key)))
			passed := r == "" || r == reason.Invalid || r == reason.TooLarge
			if passed != strings.Contains(c.allowed, role) || !passed && r != reason.Forbidden {
				u.Errorf("call %d, which is for %s, gave the role %s %s", j, c.allowed, role, cmp.Or(r, "OK"))
			}
		}
	}
	for _, c := range calls {
		got(0, c.call(u.Context())).fails(u, reason.Unauthenticated)
		got(0, c.call(withKey(u.Context(), "guess"))).fails(u, reason.Unauthenticated)
	}
}

func emptyCall[Request, Reply, Option any](
	call func(context.Context, *Request, ...Option) (Reply, error),
) func(context.Context) error {
	return func(ctx context.Context) error { return got(call(ctx, new(Request))).err }
}

func wrongNode(u *user) {
	root := u.create("root", "a", "tickets")
	atSink := apiv1.NewAuthorityClient(u.dial("tickets"))
	got(atSink.Revoke(u.ctx, &apiv1.RevokeRequest{Roots: epochs(1, root.Root)})).fails(u, reason.Invalid,
		"no authority")
	got(atSink.Spawn(u.ctx, &apiv1.SpawnRequest{Token: root.Token})).fails(u, reason.Invalid, "no authority")
	u.commit(apiv1.NewSinkClient(u.dial("")), u.child(root.Token, "c", "tickets").Token, "k", "").fails(u,
		reason.Invalid, "no sink")
}
