package traits_test

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/traits"
)

const place = "@0123456789abcdef"

// The spelled scopes are those that release 0.5.0 writes and reads.
func TestScopesAreSpelledAndReadAsBeforeVersionSix(t *testing.T) {
	first, set, moved := traits.Upstream{}, traits.Upstream{Place: place}, traits.Upstream{Place: place, Moved: true}
	for _, c := range []struct {
		own      string
		adapter  traits.Adapter
		upstream traits.Upstream
		outlasts traits.Outlasts
		spelled  string
	}{
		{"eu-1", traits.Own, first, traits.Nothing, "eu-1"},
		{"postgres/-7/0000000A/5 private:r 0 a", traits.Postgres, first, traits.Nothing,
			"postgres/-7/0000000A/5 private:r 0 a"},
		{"", traits.Proxy, set, traits.Nothing, place},
		{"", traits.Proxy, traits.Upstream{Moved: true}, traits.Nothing, "~moved"},
		{"", traits.Proxy, first, traits.Job, " private:&at=job"},
		{"no key private:at=1&at=2", traits.Proxy, moved, traits.Nothing,
			"no key~moved" + place + " private:at=1&at=2"},
		{"job only private:at=1&at=2", traits.Proxy, set, traits.Job, "job only" + place + " private:at=1&at=2&at=job"},
		{"mcp/call", traits.Gateway, moved, traits.Job, "mcp/call~moved" + place + " private:&at=job"},
		{"mcp/helpers private:hold=spare", traits.Gateway, moved, traits.Helpers,
			"mcp/helpers~moved" + place + " private:hold=spare"},
	} {
		stated := traits.Traits{Adapter: c.adapter, Upstream: c.upstream, Outlasts: c.outlasts}
		if got := stated.Spell(c.own); got != c.spelled {
			t.Errorf("%+v spells %q, want %q", stated, got, c.spelled)
		}
		if got := traits.OfScope(c.spelled); got != stated {
			t.Errorf("%q has %+v, want %+v", c.spelled, got, stated)
		}
		if got, _ := traits.Listed(&apiv1.Permit{VoidScope: c.spelled}); got != stated {
			t.Errorf("in an old node's list, %q has %+v", c.spelled, got)
		}
		listed := &apiv1.Permit{VoidScope: "mcp/helpers"}
		stated.Describe(listed, traits.Job)
		if got, left := traits.Listed(listed); got != stated || left != traits.Job {
			t.Errorf("%v has %+v and %v", listed, got, left)
		}
	}
}

func TestStoredReferencesKeepTheirMeaning(t *testing.T) {
	for ref, want := range map[string]traits.Outlasts{
		"": traits.Nothing, "202 Accepted": traits.Nothing, `{"task":"public"}`: traits.Nothing,
		"202 Accepted: /jobs/7 private:?v=1": traits.Job, externalref.UnfollowedJob: traits.Job,
		`t1 private:{"task":"t1"}`:                           traits.Job,
		`helper processes may still run private:{"task":""}`: traits.Helpers,
		"the worker returned an error":                       traits.NextRun,
	} {
		if got := traits.OfReference(ref); got != want {
			t.Errorf("%q has %v, want %v", ref, got, want)
		}
	}
}
