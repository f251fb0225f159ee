package sink_test

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
)

// stopped opens a permit, reports that its holder has stopped, and returns a person's settlement of it.
func stopped(w *coretest.World, admit sink.Op, ref string, left traits.Outlasts) sink.Op {
	settle := sink.Op{
		Kind: sink.Settle, Carrier: admit.Carrier, Key: admit.Key, Attempt: w.Expect(admit, sink.Permitted).Row.Attempt,
	}
	report := settle
	report.Outcome, report.ExternalRef, report.Traits.Outlasts = ident.Open, []byte(ref), left
	w.Expect(report, sink.Recorded)
	settle.Outcome, settle.SettledBy, settle.Note = ident.Failed, []byte("ada"), []byte("looked")
	return settle
}

func TestADeclaredTimeGoesByStatedTraitsAndOtherwiseByText(t *testing.T) {
	const place, jobScope, jobRef = "@0123456789abcdef", "mcp/call private:&at=job", "202 Accepted: /jobs/7"
	own, moved := traits.Traits{Adapter: traits.Own}, traits.Upstream{Place: place, Moved: true}
	cases := map[string]struct {
		stated     traits.Traits
		scope, ref string
		left       traits.Outlasts
		// listed is the permit's adapter, upstream, outlasts and left_behind, if it must stay open.
		listed [4]string
	}{
		"plain": {},
		"may start a job": {
			stated: traits.Traits{Adapter: traits.Proxy, Outlasts: traits.Job},
			listed: [4]string{"proxy", "", "job", ""},
		},
		"another upstream": {
			stated: traits.Traits{Adapter: traits.Own, Upstream: moved}, listed: [4]string{"own", place},
		},
		"left a job":      {left: traits.Job, listed: [4]string{"own", "", "", "job"}},
		"left helpers":    {left: traits.Helpers, listed: [4]string{"own", "", "", "helpers"}},
		"a job's scope":   {scope: jobScope, listed: [4]string{"gateway", "", "job", ""}},
		"a place's scope": {scope: "~moved" + place, listed: [4]string{"proxy", place}},
		"a job's ref":     {ref: jobRef, listed: [4]string{"own", "", "", "job"}},
		"only like a job": {stated: own, scope: jobScope, ref: jobRef, left: traits.Nothing},
		"only like moved": {stated: own, scope: "~moved" + place},
	}
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	for key, test := range cases {
		admit := coretest.Admit(c, key, "holder")
		admit.Traits, admit.VoidScope = test.stated, []byte(test.scope)
		stopped(w, admit, test.ref, test.left)
	}
	for _, service := range w.Layout.Proto.Services {
		if service.Name == "mail" {
			service.Declarations = &apiv1.Declarations{FinishedWithinMs: 1000}
		}
	}
	w.Restart()
	w.Run(3 * time.Second)
	open := map[string][4]string{}
	for _, p := range w.Ask(w.Layout.Partition("mail", c.Home()), &pb.ListPermits{}).(*pb.PermitPage).Permits {
		open[p.Key] = [4]string{p.Adapter, p.Upstream, p.Outlasts, p.LeftBehind}
	}
	for key, test := range cases {
		w.Check(open[key] == test.listed, "%s is listed with %q, want %q", key, open[key], test.listed)
	}
}

func TestAPersonIsRefusedByStatedTraits(t *testing.T) {
	w := coretest.NewWorld(t)
	c := w.Carrier(w.Root("r", 0, "mail"), "c", "mail")
	admit := coretest.Admit(c, "hold", "gateway")
	admit.Traits = traits.Traits{Adapter: traits.Gateway, Outlasts: traits.Helpers}
	hold := stopped(w, admit, "", 0)
	run := stopped(w, coretest.Admit(c, "run", "worker"), "it failed", traits.NextRun)
	w.Want(w.Do(hold).Err(), reason.Invalid)
	w.Want(w.Do(run).Err(), reason.Invalid)
	run.Outcome = ident.Committed
	w.Expect(run, sink.Recorded)
	w.Expect(hold, sink.Recorded)
}
