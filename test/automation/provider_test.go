package automation

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/fleet"
)

const (
	eventType, revocationType = "secevent+jwt", "global-token-revocation+jwt"
	sessionRevoked            = "https://schemas.openid.net/secevent/caep/event-type/session-revoked"
	audience                  = "https://fence.example.com"
)

type object = map[string]any

// provider is an identity provider, and a cluster that trusts it.
type provider struct {
	*fleet.Fleet
	url      string
	settings *apiv1.Provider

	mu  sync.Mutex
	key jose.JSONWebKey
	// down makes the keys unavailable.
	down bool
	// queued has the events to be polled for, and answers what the cluster said of each: "ack", or an error's code.
	queued, answers map[string]string
}

func newKey(f *fleet.Fleet, id string, bits int) jose.JSONWebKey {
	key, err := rsa.GenerateKey(rand.Reader, bits)
	f.Must(err)
	return jose.JSONWebKey{Key: key, KeyID: id}
}

func newProvider(t *testing.T) *provider {
	return providerOf(t, fleet.Start(t, local.Spec{Colocate: true, Shards: 3, Services: fleet.StandIns("tickets")}))
}

func providerOf(t *testing.T, f *fleet.Fleet) *provider {
	p := &provider{Fleet: f, key: newKey(f, "1", 2048), queued: map[string]string{}, answers: map[string]string{}}
	server := httptest.NewServer(p)
	t.Cleanup(server.Close)
	p.url = server.URL
	p.settings = &apiv1.Provider{
		Name: "corp", Issuer: p.url, Audiences: []string{audience}, KeysUrl: p.url + "/keys",
		EmailLabel: "owner", SubjectLabel: "user", SessionLabel: "session",
	}
	p.set()
	return p
}

func (p *provider) set() {
	_, err := cluster(p.Fleet).SetProvider(p.Ctx, &apiv1.SetProviderRequest{Provider: p.settings})
	p.Must(err)
}

func (p *provider) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

func (p *provider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var poll struct {
		Ack     []string
		SetErrs map[string]struct{ Err string }
	}
	switch {
	case r.URL.Path == "/keys" && !p.down:
		_ = json.NewEncoder(w).Encode(object{"keys": []any{object{"kty": "of the future"}, p.key.Public()}})
	case r.Header.Get("Authorization") != "Bearer for-polls" || json.NewDecoder(r.Body).Decode(&poll) != nil:
		w.WriteHeader(http.StatusUnauthorized)
	default:
		for id, refusal := range poll.SetErrs {
			p.answers[id] = refusal.Err
		}
		for _, id := range poll.Ack {
			p.answers[id] = "ack"
		}
		maps.DeleteFunc(p.queued, func(id, _ string) bool { return p.answers[id] != "" })
		_ = json.NewEncoder(w).Encode(object{"sets": p.queued})
	}
}

// signWith gives the token valid claims, but for those given. A nil one is left out.
func (p *provider) signWith(algorithm jose.SignatureAlgorithm, key any, kind string, given ...object) string {
	now := time.Now().Unix()
	claims := object{"iss": p.url, "aud": audience, "jti": rand.Text(), "iat": now}
	if kind == revocationType {
		claims["exp"] = now + 300
	}
	for _, more := range given {
		maps.Copy(claims, more)
	}
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	options := new(jose.SignerOptions).WithType(jose.ContentType(kind))
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: key}, options)
	p.Must(err)
	token, err := jwt.Signed(signer).Claims(claims).Serialize()
	p.Must(err)
	return token
}

func (p *provider) sign(kind string, given ...object) string {
	return p.signWith(jose.RS256, p.key, kind, given...)
}

func email(address string) object { return object{"format": "email", "email": address} }

func about(subject any) object {
	return object{"sub_id": subject, "events": object{sessionRevoked: object{}}}
}

// post returns the status and the body, or 0 if the node does not answer.
func (p *provider) post(node int, endpoint, bearer, body string) (int, string) {
	url := p.Cluster.File.Nodes[node].URL + "/providers/" + p.settings.Name + "/" + endpoint
	request, err := http.NewRequestWithContext(p.Ctx, http.MethodPost, url, strings.NewReader(body))
	p.Must(err)
	request.Header.Set("Authorization", "Bearer "+bearer)
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return answer.StatusCode, string(text)
}

// deliver sends again after a failure, as a provider does, and checks the first other answer.
func (p *provider) deliver(node int, endpoint, bearer, body string, wantStatus int, wantText string) {
	p.Helper()
	var status int
	var text string
	p.Until("the event is answered", func() bool {
		status, text = p.post(node, endpoint, bearer, body)
		return status != 0 && status != http.StatusServiceUnavailable
	})
	if status != wantStatus || !strings.Contains(text, wantText) {
		p.Errorf("got %d %s, want %d with %q", status, text, wantStatus, wantText)
	}
}

// root takes names and values of labels in turn.
func (p *provider) root(name string, labels ...string) *apiv1.SpawnedCarrier {
	request := &apiv1.CreateRootRequest{Root: name, Services: []string{"tickets"}, Labels: map[string]string{}}
	for i := 0; i < len(labels); i += 2 {
		request.Labels[labels[i]] = labels[i+1]
	}
	carriers, err := p.TryRoot(request, 1)
	p.Must(err)
	return carriers[0]
}

// rootAt has one node create the root.
func (p *provider) rootAt(node int, name, owner string) {
	url := p.Cluster.File.Nodes[node].URL + apiv1.Authority_CreateRoot_FullMethodName
	body, err := json.Marshal(object{"root": name, "services": []string{"tickets"}, "labels": object{"owner": owner}})
	p.Must(err)
	p.Until("the root is created", func() bool {
		request, err := http.NewRequestWithContext(p.Ctx, http.MethodPost, url, bytes.NewReader(body))
		p.Must(err)
		request.Header.Set("Authorization", "Bearer "+p.Cluster.File.OperatorKey)
		request.Header.Set("Content-Type", "application/json")
		answer, err := http.DefaultClient.Do(request)
		p.Must(err)
		defer answer.Body.Close()
		return answer.StatusCode == http.StatusOK
	})
}

// wantLive takes the roots in order, with spaces between them.
func (p *provider) wantLive(want string) {
	p.Helper()
	var live []string
	for request := (&apiv1.ListRootsRequest{States: []string{"live"}}); ; {
		page, err := p.Client.ListRoots(p.Ctx, request)
		p.Must(err)
		for _, root := range page.Roots {
			live = append(live, root.Root)
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	slices.Sort(live)
	if got := strings.Join(live, " "); got != want {
		p.Fatalf("the live roots are %q, want %q", got, want)
	}
}

// audited returns the details of the audit log's events with that action, sorted.
func (p *provider) audited(action string) (details []string) {
	page, err := cluster(p.Fleet).ListAuditEvents(p.Ctx, &apiv1.ListAuditEventsRequest{Action: action})
	p.Must(err)
	for _, event := range page.Events {
		details = append(details, event.Detail)
	}
	slices.Sort(details)
	return details
}
