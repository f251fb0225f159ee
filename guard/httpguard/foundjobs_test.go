package httpguard

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/test/must"
)

// lostCall is a call that a resolver finds. Each job at its API has the status that its id spells.
type lostCall struct {
	// where is --job-url when the call is admitted, or "".
	where, finding string
	ref            string
	header         http.Header
	// change is what the owner does to the settings afterwards, or nil.
	change func(*apiv1.ProxySettings)
}

func (c lostCall) resolve(t *testing.T) guard.Resolution {
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/resolve" {
			fmt.Fprint(w, c.finding)
		} else {
			fmt.Fprintf(w, `{"state": %q}`, path.Base(r.URL.Path))
		}
	}))
	defer api.Close()
	settings := &apiv1.ProxySettings{}
	if c.where != "" {
		settings.Jobs = &apiv1.Jobs{Url: c.where, Field: "state", Committed: []string{"done"}}
	}
	proxy := must.Get(New(Config{
		Upstream: api.URL, Resolver: api.URL + "/resolve", Settings: func() *apiv1.ProxySettings { return settings },
	}))
	effect := guard.Effect{Operation: "POST /runs"}
	must.Get(proxy.live.current()).bind(&effect, &call{header: c.header})
	if c.change != nil {
		settings = proto.CloneOf(settings)
		c.change(settings)
	}
	found, err := proxy.Resolver.Resolve(t.Context(), guard.Attempt{
		ID: "a", Carrier: ident.Carrier{Birth: ident.NewRoot("run", 1), Ordinal: 1}, Operation: effect.Operation,
		VoidScope: effect.Traits.Spell(effect.VoidScope), Traits: effect.Traits, ExternalRef: c.ref,
		HolderState: ident.HolderStopped,
	})
	if err != nil {
		return guard.Resolution{Outcome: ident.Open}
	}
	return found
}

func TestAFindingEndsAPermitOnlyIfNoJobCanRun(t *testing.T) {
	const (
		byField, byHeader = "/jobs/{id}", "Operation-Location"
		bare, created     = `{"outcome": "committed"}`, `{"outcome": "committed", "status": 201}`
		denied            = `{"outcome": "committed", "status": 202, "noJob": true}`
	)
	withdraw := func(s *apiv1.ProxySettings) { s.Jobs = nil }
	exempt := func(s *apiv1.ProxySettings) { s.Jobs.Never = []string{"POST /runs"} }
	for want, calls := range map[ident.Outcome][]lostCall{
		ident.Open: {
			{where: byField, finding: bare},
			{where: byField, finding: `{"outcome": "committed", "finished": true}`},
			{where: byField, finding: `{"outcome": "unknown"}`},
			{where: byField, finding: `{"outcome": "refused"}`},
			{where: byField, finding: `{"outcome": "committed", "status": 500}`},
			{where: byField, finding: `{"outcome": "committed", "status": 504, "body": "{\"state\": \"done\"}"}`},
			{where: byHeader, finding: `{"outcome": "committed", "status": 202, "body": "{\"state\": \"done\"}"}`},
			{where: byHeader, finding: created},
			{where: byHeader, finding: `{"outcome": "refused", "status": 409}`},
			{where: byHeader, finding: `{"outcome": "committed", "jobUrl": "/jobs/running"}`},
			{where: byHeader, finding: created, change: withdraw},
			{where: byHeader, finding: denied, ref: externalref.Job + "/jobs/running", change: withdraw},
			{finding: `{"outcome": "committed", "status": 202}`},
			{finding: bare, ref: startedRef},
			{finding: `{"outcome": "failed"}`, ref: startedRef},
			{where: byField, finding: `{"outcome": "failed"}`, ref: externalref.UnfollowedJob},
			{where: byField, finding: `{"outcome": "refused", "noJob": true}`, ref: externalref.UnfollowedJob},
		},
		ident.Committed: {
			{finding: bare},
			{finding: denied, ref: startedRef},
			{where: byHeader, finding: denied},
			{where: byHeader, finding: created, change: exempt},
			{where: byHeader, finding: `{"outcome": "committed", "jobUrl": "/jobs/done"}`},
		},
		ident.Refused: {{where: byField, finding: `{"outcome": "refused", "status": 409}`}},
		ident.Failed:  {{where: byHeader, finding: `{"outcome": "failed"}`}},
		ident.Unknown: {
			{finding: `{"outcome": "refused", "status": 406}`},
			{finding: `{"outcome": "refused", "status": 304}`},
			{finding: `{"outcome": "refused", "status": 408}`},
			{finding: `{"outcome": "committed", "status": 302}`},
		},
	} {
		for _, c := range calls {
			if got := c.resolve(t).Outcome; got != want {
				t.Errorf("%+v is %v, want %v", c, got, want)
			}
		}
	}
}

func TestAFoundAnswerIsReplayedOnlyIfItIsExact(t *testing.T) {
	const found = `{"outcome": "committed", "status": 200, "body": "ab`
	if got := restore(lostCall{finding: found + `"}`}.resolve(t).Result.Body); got.withheld != nil {
		t.Errorf("a plain answer is withheld: %v", got.withheld)
	}
	for _, c := range []lostCall{
		{finding: `{"outcome": "committed"}`},
		{finding: `{"outcome": "committed", "status": 206, "body": "ab"}`},
		{finding: found + `"}`, header: http.Header{"Range": {"bytes=0-1"}}},
		{finding: found + `", "contentType": "text/csv; charset=utf-16le"}`},
		{finding: found + `\ufffd"}`},
	} {
		if got := c.resolve(t); got.Outcome != ident.Committed || restore(got.Result.Body).withheld == nil {
			t.Errorf("%+v is %v, with the answer %q", c, got.Outcome, got.Result.Body)
		}
	}
}

func TestAFoundSuccessThatShowsAFailedJobIsNotCommitted(t *testing.T) {
	const found = `{"outcome": "committed", "status": 201, "body": "{\"state\": \"failed\"}"`
	for _, finding := range []string{found + "}", found + `, "noJob": true}`} {
		c := lostCall{where: "/jobs/{id}", finding: finding}
		c.change = func(s *apiv1.ProxySettings) { s.Jobs.Unknown = []string{"failed"} }
		if got := c.resolve(t).Outcome; got != ident.Unknown {
			t.Errorf("%s is %v", finding, got)
		}
	}
}
