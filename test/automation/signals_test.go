package automation

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/providers"
	"github.com/rootfence/rootfence/test/fleet"
)

const revokeAlice = `{"sub_id": {"format": "email", "email": "alice@example.com"}}`

func TestABadEventIsRefusedAndChangesNothing(t *testing.T) {
	p := newProvider(t)
	p.root("run", "owner", "alice@example.com", "user", "u1")
	alice, now := about(email("alice@example.com")), time.Now().Unix()
	stranger := newKey(p.Fleet, "1", 2048)
	for _, kind := range []string{eventType, revocationType} {
		with := func(claims object) string { return p.sign(kind, alice, claims) }
		parts := strings.Split(with(nil), ".")
		unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none","typ":"` + kind + `"}`))
		for _, c := range []struct{ token, says string }{
			{"", "is not a JWT"},
			{unsigned + "." + parts[1] + ".", "is not a JWT"},
			{p.signWith(jose.HS256, make([]byte, 32), kind, alice), "is not a JWT"},
			{p.signWith(jose.RS256, stranger, kind, alice), "invalid_key"},
			{parts[0] + "." + strings.Split(with(nil), ".")[1] + "." + parts[2], "invalid_key"},
			{p.sign("JWT", alice, object{"exp": now + 300, "events": nil}), "typ"},
			{p.sign("at+jwt", alice, object{"exp": now + 300}), "typ"},
			{with(object{"iss": "https://other.example.com"}), "invalid_issuer"},
			{with(object{"aud": []string{"other", "another"}}), "invalid_audience"},
			{with(object{"aud": nil}), "invalid_audience"},
			{with(object{"jti": nil}), "lacks jti or iat"},
			{with(object{"iat": nil}), "lacks jti or iat"},
			{with(object{"iat": "today"}), "malformed"},
			{with(object{"exp": now - 120}), "expired"},
			{with(object{"iat": now + 3600}), "not valid yet"},
		} {
			if kind == eventType {
				p.deliver(0, "events", "", c.token, http.StatusBadRequest, c.says)
			} else {
				p.deliver(1, "revoke", c.token, revokeAlice, http.StatusUnauthorized, c.says)
			}
		}
	}
	bearer, padding := p.sign(revocationType), strings.Repeat(" ", 64<<10)
	foreign := `{"sub_id": {"format": "iss_sub", "iss": "https://other.example.com", "sub": "u1"}}`
	p.deliver(0, "events", "", p.sign(eventType, alice, object{"pad": padding}), 413, "send less")
	p.deliver(0, "events", "", p.sign(eventType, about(email(""))), 400, "cannot be matched")
	p.deliver(0, "events", "", p.sign(eventType, about(nil)), 400, "no sub_id")
	p.deliver(0, "revoke", p.sign(revocationType, object{"exp": nil}), revokeAlice, 401, "no exp")
	p.deliver(0, "revoke", p.sign(revocationType, object{"iat": now - 25*3600}), revokeAlice, 401, "expired")
	p.deliver(0, "revoke", p.sign("JWT", alice, object{"exp": now + 300}), revokeAlice, 401, "typ")
	p.deliver(0, "revoke", bearer, revokeAlice+padding, 413, "send less")
	p.deliver(0, "revoke", bearer, strings.Repeat("[", 20_000), 400, "malformed")
	p.deliver(0, "revoke", bearer, foreign, 422, "cannot be matched")
	p.deliver(0, "events", "", p.sign(eventType, alice, object{"events": object{"urn:other": object{}}}), 202, "")
	p.wantLive("run")

	// No refusal has used the token up.
	p.deliver(2, "revoke", bearer, revokeAlice, 204, "")
	p.wantLive("")
	_, err := cluster(p.Fleet).RemoveProvider(p.Ctx, &apiv1.RemoveProviderRequest{Name: "corp"})
	p.Must(err)
	p.deliver(0, "revoke", p.sign(revocationType), revokeAlice, 404, "no provider")
}

func TestASubjectRevokesItsOwnRootsAndNoOthers(t *testing.T) {
	p := newProvider(t)
	carrier := p.root("a", "owner", "Alice@Example.com")
	p.root("b1", "user", "bob", "session", "s1")
	p.root("b2", "user", "bob", "session", "s2")
	p.root("b3", "user", "bob")
	p.root("c", "user", "carol")
	p.root("d", "user", "dave", "session", "s3")
	p.root("z", "user", "BOB", "team", "bob")
	user := func(id string) object { return object{"format": "iss_sub", "iss": p.url, "sub": id} }
	opaque := func(id string) object { return object{"format": "opaque", "id": id} }
	note := object{"en": "a stolen\nlaptop " + strings.Repeat("é", 2000)}
	for _, step := range []struct {
		claims object
		live   string
	}{
		{about(email("nobody@example.com")), "a b1 b2 b3 c d z"},
		{object{"events": object{sessionRevoked: object{
			"subject": object{"user": email("alice@example.com")}, "reason_admin": note,
		}}}, "b1 b2 b3 c d z"},
		{about(object{"format": "complex", "user": user("bob"), "session": opaque("s1")}), "b2 c d z"},
		{about(opaque("s3")), "b2 c z"},
		{about(object{"format": "aliases", "identifiers": []any{email("c@example.com"), user("carol")}}), "b2 z"},
		{about(user("bob")), "z"},
	} {
		p.deliver(0, "events", "", p.sign(eventType, step.claims), http.StatusAccepted, "")
		p.wantLive(step.live)
	}
	p.Until("the certificate is final", func() bool { return p.Certificate("a").Final })
	p.RefusedEverywhere("tickets", fleet.Effect(carrier, "k"))
	c := p.Certificate("a")
	if c.RevokedBy != "provider:corp" || !strings.HasPrefix(c.Reason, "session-revoked of alice@example.com") ||
		!strings.Contains(c.Reason, "a stolen laptop") {
		t.Errorf("%s revoked it for %q", c.RevokedBy, c.Reason)
	}
}

func TestInDoubtASignalStopsMore(t *testing.T) {
	p := newProvider(t)
	const risc = "https://schemas.openid.net/secevent/risc/event-type/"
	user := object{"format": "iss_sub", "iss": p.url, "sub": "bob"}
	in := func(session string) object {
		return object{"format": "complex", "user": user, "session": object{"format": "opaque", "id": session}}
	}
	google := func(subject object) object {
		const tokensRevoked = "https://schemas.openid.net/secevent/oauth/event-type/tokens-revoked"
		return object{"events": object{tokensRevoked: object{"subject": subject}}}
	}
	p.deliver(0, "events", "", p.sign(eventType, about(email("a@example.com")), object{"jti": "used twice"}), 202, "")
	for i, token := range []string{
		p.sign(eventType, about(in("ALL"))),
		p.sign(eventType, about(in("s1")), object{"events": object{risc + "account-disabled": object{}}}),
		p.sign(eventType, about(in("s1")), object{"events": object{risc + "sessions-revoked": object{}}}),
		p.sign(eventType, about(in("s1")),
			object{"events": object{sessionRevoked: object{}, risc + "account-purged": object{}}}),
		p.sign(eventType, about(user), object{"events": object{sessionRevoked: object{"subject": "bob"}}}),
		p.sign("JWT", google(object{"subject_type": "iss-sub", "iss": p.url + "/", "sub": "bob"})),
		p.sign("JWT", google(object{"subject_type": "id_token_claims", "iss": p.url, "sub": "bob"})),
		p.sign(eventType, about(user), object{"jti": "used twice"}),
	} {
		p.root(fmt.Sprint(i, "-one"), "user", "bob", "session", "s1")
		p.root(fmt.Sprint(i, "-two"), "user", "bob", "session", "s2")
		p.deliver(i%3, "events", "", token, http.StatusAccepted, "")
		p.wantLive("")
	}
	p.root("one", "user", "bob", "session", "s1")
	p.root("two", "user", "bob", "session", "s2")
	// The shard's tests show that an old event reaches the roots that are older still.
	for _, issued := range []int64{time.Now().Unix() - 25*3600, 0, -1} {
		p.deliver(0, "events", "", p.sign(eventType, about(user), object{"iat": issued}), http.StatusAccepted, "")
	}
	p.wantLive("one two")
	body, err := json.Marshal(about(in("s1")))
	p.Must(err)
	p.deliver(0, "revoke", p.sign(revocationType), string(body), http.StatusNoContent, "")
	p.wantLive("")
}

func TestASignalsReportNamesWhatStillActs(t *testing.T) {
	p := newProvider(t)
	p.root("other")
	// On a slow machine a revoke may still be pending. Its report must name the carrier too, and another is tried.
	const tries = 20
	for try := range tries {
		root, owner := fmt.Sprint("run-", try), fmt.Sprintf("owner-%d@example.com", try)
		carrier := p.root(root, "owner", owner)
		p.Must(p.Rebind(carrier, "other"))
		body, err := json.Marshal(object{"sub_id": email(owner)})
		p.Must(err)
		p.deliver(0, "revoke", p.sign(revocationType), string(body), http.StatusNoContent, "")
		says := func(summary string) func(string) bool {
			return regexp.MustCompile(owner + `": ` + summary + `; .*\(` + root + `/1/1\) .*other/1`).MatchString
		}
		got := p.audited("signal-revoked")
		acknowledged := slices.ContainsFunc(got, says("1 of 1 acknowledged"))
		pending := slices.ContainsFunc(got, says("0 of 1 acknowledged, 1 cut and pending"))
		if len(got) != try+1 || !acknowledged && !pending {
			t.Fatalf("the audit log has %q", got)
		}
		if acknowledged {
			return
		}
	}
	t.Errorf("none of %d reports has an acknowledged revoke", tries)
}

// Each kill comes once the first cuts are in, so that some attempts end between their cuts and their reports.
func TestASignalThatIsSentAgainIsReportedWhole(t *testing.T) {
	p := newProvider(t)
	const people, rootsEach = 24, 4
	for round, node := range p.Nodes("authority") {
		events := make([]string, people)
		for i := range events {
			owner := fmt.Sprint(round, "-", i, "@example.com")
			for j := range rootsEach {
				p.root(fmt.Sprint(owner, j), "owner", owner)
			}
			events[i] = p.sign(eventType, about(email(owner)))
		}
		var sending sync.WaitGroup
		for _, event := range events {
			sending.Go(func() { p.post(round, "events", "", event) })
		}
		for live := people * rootsEach; live == people*rootsEach; {
			page, err := p.Client.ListRoots(p.Ctx, &apiv1.ListRootsRequest{States: []string{"live"}})
			p.Must(err)
			live = len(page.Roots)
		}
		p.Must(p.Cluster.Kill(node))
		sending.Wait()
		p.Must(p.Cluster.Restart(node))
		p.Must(p.Cluster.WaitReady(p.Ctx))
		for _, event := range events {
			p.deliver(round, "events", "", event, http.StatusAccepted, "")
		}
		p.wantLive("")
		got := p.audited("signal-revoked")
		whole := regexp.MustCompile(fmt.Sprintf(`": (\d of %d acknowledged|it has cut)`, rootsEach))
		partial := func(report string) bool { return !whole.MatchString(report) }
		if len(got) != (round+1)*people || slices.ContainsFunc(got, partial) {
			t.Fatalf("%d signals have %d reports: %q", (round+1)*people, len(got), got)
		}
	}
}

func TestAMissedSignalIsShownAfterARestartAndNewSettings(t *testing.T) {
	p := newProvider(t)
	p.deliver(0, "events", "", p.sign(eventType, about(email("a@example.com")), object{"aud": "x"}), 400, "aud")
	p.settings.Audiences = append(p.settings.Audiences, "x")
	p.set()
	for _, node := range p.Nodes("authority") {
		p.Must(p.Cluster.Kill(node))
		p.Must(p.Cluster.Restart(node))
		p.Must(p.Cluster.WaitReady(p.Ctx))
	}
	awaitProblem(p.Fleet, "provider corp was not acted on")
}

func TestASignalThatIsNotActedOnIsShown(t *testing.T) {
	p := newProvider(t)
	p.root("run", "session", "s1")
	phone := object{"format": "phone_number", "phone_number": "+15550100"}
	p.deliver(0, "events", "", p.sign("JWT", object{"jti": "an ID token"}), 400, "typ")
	p.deliver(0, "events", "", p.signWith(jose.RS256, newKey(p.Fleet, "1", 2048), eventType, about(phone)), 400, "key")
	for node := range 3 {
		p.deliver(node, "events", "", p.sign(eventType, about(phone), object{"jti": "by phone"}), 400, "matched")
	}
	awaitProblem(p.Fleet, `provider corp was not acted on, so agents may still act: event "by phone"`)
	p.deliver(0, "events", "", p.sign(eventType, about(phone), object{"jti": "astray", "aud": "x"}), 400, "aud")
	half := object{"format": "complex", "user": phone, "session": object{"format": "opaque", "id": "s1"}}
	disabled := object{"https://schemas.openid.net/secevent/risc/event-type/account-disabled": object{}}
	p.deliver(0, "events", "", p.sign(eventType, about(half), object{"jti": "half", "events": disabled}), 202, "")
	p.wantLive("")
	if got := p.audited("signal-missed"); len(got) != 3 ||
		!regexp.MustCompile(`(?s)astray.*aud.*by phone.*cannot be matched.*half.*only its session`).
			MatchString(strings.Join(got, "\n")) {
		t.Errorf("the audit log has %q", got)
	}
}

func TestARepeatChangesNothingOnAnyNodeAfterAFailover(t *testing.T) {
	p := newProvider(t)
	event, bearer := p.sign(eventType, about(email("bob@example.com"))), p.sign(revocationType)
	p.root("before", "owner", "alice@example.com")
	p.deliver(0, "revoke", bearer, revokeAlice, http.StatusNoContent, "")
	p.deliver(0, "events", "", event, http.StatusAccepted, "")
	p.root("alice", "owner", "alice@example.com")
	p.root("bob", "owner", "bob@example.com")
	for i, node := range p.Nodes("authority") {
		p.Must(p.Cluster.Kill(node))
		p.deliver((i+1)%3, "revoke", bearer, revokeAlice, http.StatusUnauthorized, "acted on already")
		p.deliver((i+2)%3, "events", "", event, http.StatusAccepted, "")
		p.Must(p.Cluster.Restart(node))
		p.Must(p.Cluster.WaitReady(p.Ctx))
	}
	p.wantLive("alice bob")
}

func TestARepeatChangesNothingAfterNewLabels(t *testing.T) {
	p := newProvider(t)
	event := p.sign(eventType, about(email("ada@example.com")))
	p.root("before", "owner", "ada@example.com")
	p.root("other", "mail", "ada@example.com")
	p.deliver(0, "events", "", event, http.StatusAccepted, "")
	p.settings.EmailLabel = "mail"
	p.set()
	p.root("later", "mail", "ada@example.com")
	p.deliver(1, "events", "", event, http.StatusAccepted, "")
	p.wantLive("later other")
}

func TestARetryAfterMissingKeysSparesLaterRoots(t *testing.T) {
	p := newProvider(t)
	p.root("event-before", "owner", "ada@example.com")
	p.root("request-before", "owner", "alice@example.com")
	p.locked(func() { p.key, p.down = newKey(p.Fleet, "2", 2048), true })
	event, bearer := p.sign(eventType, about(email("ada@example.com"))), p.sign(revocationType)
	for _, sent := range [][3]string{{"events", "", event}, {"revoke", bearer, revokeAlice}} {
		if status, text := p.post(0, sent[0], sent[1], sent[2]); status != http.StatusServiceUnavailable {
			t.Fatalf("while the key was out of reach, it got %d %s", status, text)
		}
	}
	// On a slow machine the other nodes may not have heard of the deliveries yet.
	p.rootAt(0, "event-later", "ada@example.com")
	p.rootAt(0, "request-later", "alice@example.com")
	p.locked(func() { p.down = false })
	p.deliver(1, "events", "", event, http.StatusAccepted, "")
	p.deliver(2, "revoke", bearer, revokeAlice, http.StatusNoContent, "")
	p.wantLive("event-later request-later")
}

func TestEachProviderOfAnIssuerActsOnAnEvent(t *testing.T) {
	p := newProvider(t)
	event := p.sign(eventType, about(email("ada@example.com")))
	p.root("owned", "owner", "ada@example.com")
	p.root("approved", "approver", "ada@example.com")
	p.deliver(0, "events", "", event, http.StatusAccepted, "")
	p.settings.Name, p.settings.EmailLabel = "approvers", "approver"
	p.set()
	p.deliver(0, "events", "", event, http.StatusAccepted, "")
	p.wantLive("")
}

func TestAnEventOfAnotherTypeIsNoRepeat(t *testing.T) {
	p := newProvider(t)
	p.root("laptop", "owner", "ada@example.com", "session", "laptop")
	p.root("phone", "owner", "ada@example.com", "session", "phone")
	claims := about(object{"user": email("ada@example.com"), "session": object{"format": "opaque", "id": "laptop"}})
	claims["jti"] = "1"
	p.deliver(0, "events", "", p.sign(eventType, claims), http.StatusAccepted, "")
	p.wantLive("phone")
	claims["events"] = object{"https://schemas.openid.net/secevent/risc/event-type/account-disabled": object{}}
	p.deliver(0, "events", "", p.sign(eventType, claims), http.StatusAccepted, "")
	p.wantLive("")
}

func TestOfCopiesThatReachTheNodesTogetherOnlyOneRevokes(t *testing.T) {
	p := newProvider(t)
	for node := range 3 {
		p.deliver(node, "revoke", p.sign(revocationType), revokeAlice, http.StatusNoContent, "")
	}
	const copies = 8
	for i := range copies {
		p.root(fmt.Sprint("run-", i), "owner", fmt.Sprint(i))
	}
	bearer, statuses := p.sign(revocationType), make([]int, copies)
	var sending sync.WaitGroup
	for i := range copies {
		sending.Go(func() {
			statuses[i], _ = p.post(i%3, "revoke", bearer,
				fmt.Sprintf(`{"sub_id": {"format": "email", "email": "%d"}}`, i))
		})
	}
	sending.Wait()
	var refused []string
	for i, status := range statuses {
		if status == http.StatusUnauthorized {
			refused = append(refused, fmt.Sprint("run-", i))
		}
	}
	if len(refused) != copies-1 {
		t.Errorf("the statuses are %v", statuses)
	}
	p.wantLive(strings.Join(refused, " "))
}

func TestKeysThatChangeOrAreOutOfReachLoseNoEvent(t *testing.T) {
	p := newProvider(t)
	push := func() string { return p.sign(eventType, about(email("alice@example.com"))) }
	p.deliver(0, "events", "", push(), http.StatusAccepted, "")
	old := push()
	p.locked(func() { p.down = true })
	p.deliver(0, "events", "", push(), http.StatusAccepted, "")

	p.root("run", "owner", "alice@example.com")
	p.locked(func() { p.key = newKey(p.Fleet, "2", 2048) })
	event := push()
	if status, text := p.post(0, "events", "", event); status != http.StatusServiceUnavailable {
		t.Errorf("while the new key was out of reach, it got %d %s", status, text)
	}
	awaitProblem(p.Fleet, "cannot fetch the keys of provider corp")
	p.wantLive("run")
	p.locked(func() { p.down = false })
	p.deliver(0, "events", "", event, http.StatusAccepted, "")
	p.wantLive("")
	p.deliver(0, "events", "", old, http.StatusBadRequest, "invalid_key")

	p.locked(func() { p.key = newKey(p.Fleet, "3", 1024) })
	if status, text := p.post(0, "events", "", push()); status == http.StatusAccepted {
		t.Errorf("a weak key got %d %s", status, text)
	}
}

// Each node is killed in turn, just as events are queued.
func TestPollingGoesOnAcrossFailovers(t *testing.T) {
	p := newProvider(t)
	p.settings.PollUrl = p.url + "/poll"
	p.set()
	awaitProblem(p.Fleet, "cannot poll provider corp")
	writeOnAuthorities(p.Fleet, providers.TokenPath, "corp", "for-polls\r\n")
	queue := func(id string, claims ...object) {
		p.locked(func() { p.queued[id] = p.sign(eventType, append(claims, object{"jti": id})...) })
	}
	drain := func() {
		p.Until("every event is answered", func() (empty bool) {
			p.locked(func() { empty = len(p.queued) == 0 })
			return empty
		})
	}
	p.root("spared", "owner", "bob@example.com")
	bob := about(email("bob@example.com"))
	queue("good", about(email("nobody@example.com")))
	queue("misdirected", bob, object{"aud": "other"})
	queue("large", bob, object{"pad": strings.Repeat("x", 1<<20)})
	drain()
	p.locked(func() {
		if got := fmt.Sprint(p.answers); got != "map[good:ack large:invalid_request misdirected:invalid_audience]" {
			t.Errorf("the answers are %s", got)
		}
	})
	if got := p.audited("signal-missed"); len(got) != 2 {
		t.Errorf("the audit log has %q", got)
	}
	for _, node := range p.Nodes("authority") {
		for i := range 40 {
			p.root(fmt.Sprint(node, i), "owner", fmt.Sprint(node, i))
		}
		for i := range 40 {
			queue(fmt.Sprint(node, i), about(email(fmt.Sprint(node, i))))
		}
		p.Must(p.Cluster.Kill(node))
		drain()
		p.wantLive("spared")
		p.Must(p.Cluster.Restart(node))
		p.Must(p.Cluster.WaitReady(p.Ctx))
	}
}
