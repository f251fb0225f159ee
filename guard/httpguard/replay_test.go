package httpguard_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

// upload is a multipart request with one field.
func upload(token, boundary, field, content string) request {
	return request{
		line: "POST /files", token: token, key: "upload",
		headers: []string{"Content-Type: multipart/form-data; boundary=" + boundary},
		body: fmt.Sprintf("--%s\r\nContent-Disposition: form-data; name=%q\r\n\r\n%s\r\n--%[1]s--\r\n",
			boundary, field, content),
	}
}

func (m mirrored) givesAWholeReplayOrAnError(t *testing.T) {
	token := m.root(t).Token
	for _, c := range []struct {
		status, size int
		replay       reason.Reason
	}{
		{201, 64 << 10, ""}, {201, 70_000, reason.AnswerUnavailable},
		{404, 70_000, reason.AnswerUnavailable}, {200, 9 << 20, reason.AnswerUnavailable},
	} {
		q := request{line: fmt.Sprintf("POST /?status=%d&size=%d", c.status, c.size), token: token, key: fmt.Sprint(c)}
		first, again := q.send(t, m.proxies[0], ""), q.send(t, m.proxies[1], c.replay)
		m.take(t, 1)
		if first.status != c.status || first.body != strings.Repeat("\xff", c.size) {
			t.Errorf("%v came as %d with %d bytes", c, first.status, len(first.body))
		}
		receipt := first.header.Get("Rootfence-Receipt")
		if c.replay == "" && again.body != first.body || receipt == "" ||
			again.header.Get("Rootfence-Receipt") != receipt ||
			c.replay != "" && (again.status != 424 || !strings.Contains(again.body, `"receipt":"`+receipt)) {
			t.Errorf("the replay of %v is %.500v", c, again)
		}
	}
}

func (m mirrored) takesANewBoundary(t *testing.T) {
	token, content := m.root(t).Token, strings.Repeat("--x\r\n", 1000)
	first := upload(token, "one", "file", content)
	first.send(t, m.proxies[0], "")
	if a := upload(token, "another", "file", content).send(t, m.proxies[1], ""); !a.replayed() {
		t.Errorf("the retry got %.200v", a)
	}
	upload(token, "one", "file", content+"\n").send(t, m.proxies[1], reason.KeyReused)
	upload(token, "one", "other", content).send(t, m.proxies[1], reason.KeyReused)
	if got := m.take(t, 1)[0]; got.Body != first.body {
		t.Errorf("the upload arrived as %.200q", got.Body)
	}
}

// replaysVersion1 admits and settles keys with the payloads and results that 378a15c made.
func (m mirrored) replaysVersion1(t *testing.T) {
	token, sink := m.root(t).Token, localtest.Connect(t, m.File).Guard(service)
	admit := func(q request, line, kept string) request {
		q.token = token
		localtest.Eventually(t, func() error {
			effect := guard.Effect{Token: token, Key: q.key, Payload: []byte(line + "\n" + q.body)}
			act := func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
				return guard.Result{Body: []byte(kept)}, nil
			}
			_, err := sink.Do(t.Context(), effect, guard.Func(act))
			return err
		})
		return q
	}
	const made = `{"v":1,"status":201,"header":{"Content-Type":["text/plain"],"Location":["/a/1"]}}` + "\nmade"
	for _, q := range []request{
		admit(request{line: "POST /a?b", key: "plain", body: "c"}, "POST /a?b", made),
		admit(request{line: "POST /a|b", key: "respelled"}, "POST /a%7Cb", made),
		admit(upload("", "one", "file", "content"), "POST /files", made),
		admit(request{line: "POST /?_method=PUT", key: "now refused"}, "POST /?_method=PUT", made),
		admit(request{line: "POST /", key: "now not allowed", headers: []string{"X-Unheard-Of: 1"}}, "POST /", made),
	} {
		if a := q.send(t, m.proxies[0], ""); a.status != 201 || a.body != "made" || a.header.Get("Location") != "/a/1" {
			t.Errorf("%s got %v", q.key, a)
		}
	}
	const foreign = `{"v":1,"status":302,"header":{"Location":["http://other.example/"]}}` + "\n"
	a := admit(request{line: "GET /", key: "foreign"}, "GET /", foreign).send(t, m.proxies[0], "")
	if a.header.Get("Location") != "/.rootfence/outside" {
		t.Errorf("got %v", a)
	}
	for key, kept := range map[string]string{"omitted": `{"v":1,"status":200,"omitted":true}` + "\n", "none": ""} {
		admit(request{line: "GET /", key: key}, "GET /", kept).send(t, m.proxies[0], reason.AnswerUnavailable)
	}
	m.take(t, 0)
}

func (m mirrored) derivesTheUpstreamsKey(t *testing.T) {
	root, operator := m.root(t), localtest.Connect(t, m.File)
	keyFor := func(token, key, body string) string {
		request{line: "POST /", token: token, key: key, body: body}.send(t, m.proxies[0], "")
		return m.take(t, 1)[0].Header.Get("Idempotency-Key")
	}
	first := keyFor(root.Token, "k", "a")
	if keyless := keyFor(root.Token, "", "a"); keyless == keyFor(root.Token, "", "a") {
		t.Error("two calls with no key have the same one upstream")
	}
	root.Revoke()
	if rows := m.ledger(t, root); len(rows) != 3 || !guardtest.IsTimely(rows[1]) || !guardtest.IsTimely(rows[2]) {
		t.Errorf("the calls with no key did not get keys that carry their time: %v", rows)
	}
	grant, err := operator.Reauthorize(t.Context(), &apiv1.ReauthorizeRequest{Root: root.Name, AfterEpoch: 1})
	must.Do(t, err)
	spawn := &apiv1.SpawnRequest{Token: grant.Token}
	for _, name := range []string{"a", "b", "c"} {
		carrier := &apiv1.CarrierSpec{Name: name, Kind: "task", Services: []string{service}}
		spawn.Carriers = append(spawn.Carriers, carrier)
	}
	spawned, err := operator.Spawn(t.Context(), spawn)
	must.Do(t, err)
	siblings := spawned.Carriers
	if keyFor(siblings[0].Token, "k", "a") != first || keyFor(siblings[1].Token, "k", "a") != first ||
		keyFor(siblings[2].Token, "k", "other") == first {
		t.Error("the upstream's key does not depend on just the root's id, the agent's key and the request")
	}
}

// keptAnswer returns what the sink keeps for a key, by asking for it as a holder would.
func (r *rig) keptAnswer(t *testing.T, token, key, payload string) string {
	digest := sha256.Sum256([]byte(payload))
	admitted, err := localtest.Connect(t, r.File).GuardSink(service).Admit(t.Context(), &apiv1.AdmitRequest{
		Token: token, Key: key, PayloadDigest: digest[:], Holder: "test",
	})
	must.Do(t, err)
	if admitted.Receipt == nil {
		t.Fatalf("%s has no receipt", key)
	}
	return string(admitted.Receipt.Result)
}

func TestAnAnswerIsKeptOnlyForAReplay(t *testing.T) {
	t.Parallel()
	upstream := newShop()
	upstream.after = func(_ http.ResponseWriter, order string) bool {
		if order == "lost" {
			panic(http.ErrAbortHandler)
		}
		return false
	}
	r := newRig(t, upstream, true)
	root := r.root(t)
	request{line: "POST /", token: root.Token, key: "k", body: "keyed"}.send(t, r.proxies[0], "")
	request{line: "POST /", token: root.Token, body: "given"}.send(t, r.proxies[0], "")
	request{line: "POST /", token: root.Token, body: "lost"}.send(t, r.proxies[0], reason.OutcomeUnknown)
	root.Revoke()
	bodies := map[[sha256.Size]byte]string{}
	for _, body := range []string{"keyed", "given", "lost"} {
		bodies[sha256.Sum256([]byte("POST /\n"+body))] = body
	}
	for _, row := range r.ledger(t, root) {
		body := bodies[[sha256.Size]byte(row.PayloadDigest)]
		if kept := r.keptAnswer(t, root.Token, row.Key, "POST /\n"+body); (kept != "") != (body == "keyed") {
			t.Errorf("for the call %q the sink keeps %q", body, kept)
		}
	}
	root.CheckCertified(3)
}
