package main

import (
	"context"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

var (
	// agentsScope allows all that agents ask for, but jobs and MCP's resources. Depot allows its first two to anyone.
	agentsScope = []string{"POST /do/*", "GET /do/*", chatPattern, "tool:do"}

	callsOutsideScopes = []string{"POST /admin/", "PUT /do/", "POST /done/", "GET /chat/"}
)

// otherTool is the MCP servers' tool that no scope allows.
const otherTool = "done"

func (c *carrier) isScoped() bool {
	return c.origin.allow != nil || c.origin.parent != nil && c.origin.parent.isScoped()
}

// inherit returns a child that asks for no scope, after its parent has asked for a wider one.
func (s *adapterStory) inherit(ctx context.Context, parent *carrier) *carrier {
	wider := &apiv1.SpawnRequest{Token: parent.token, Carriers: []*apiv1.CarrierSpec{
		{Name: "wider", Kind: "task", Services: parent.origin.services, Allow: []string{"POST /*"}},
	}}
	if s.askAuthority(ctx, "Spawn", wider, &apiv1.SpawnResponse{}) == nil {
		s.flag(scopesHold, "%s got a child with a wider scope", parent.id)
	}
	child := s.plan(nil, parent)
	child.services = parent.origin.services
	return s.spawn(ctx, child)
}

// tryStopping has a limited revoker ask for another issuer's root, by its name and beside one that it may stop.
func (s *adapterStory) tryStopping(ctx context.Context, revoker apiKey, e, own *epoch) {
	for _, roots := range [][]*apiv1.RootEpoch{{e.ref()}, {own.ref(), e.ref()}} {
		for method, err := range map[string]error{
			"Revoke": s.askWithKey(ctx, revoker.secret, "Revoke",
				&apiv1.RevokeRequest{Roots: roots, Reason: revokeReason}, &apiv1.RevokeResponse{}),
			"Suspend": s.askWithKey(ctx, revoker.secret, "Suspend",
				&apiv1.SuspendRequest{Roots: roots, Reason: revokeReason}, &apiv1.SuspendResponse{}),
		} {
			what := revoker.name + ": " + method + " of " + e.String()
			s.locked(func() {
				s.refusals = append(s.refusals, refusal{scopesHold, what, reason.Forbidden, reason.Of(err), false})
			})
		}
	}
}

// judgeOutside takes a request that a scope forbids.
func (j *adapterJudgement) judgeOutside(r *request) {
	if len(r.visits) > 0 || len(j.rowsOf[r]) > 0 {
		j.flag(scopesHold, "%s, as %q, reached the upstream %d times, and has the rows %v",
			r, r.outside, len(r.visits), j.rowsOf[r])
	}
	others := []reason.Reason{reason.Revoked, reason.Unauthenticated}
	for _, c := range r.calls {
		switch {
		case c.broken:
		case c.reason == reason.Forbidden:
			j.count(forbiddenCount, 1)
		case c.reason.Temporary() || c.reason.Uncertain() || slices.Contains(others, c.reason):
			j.judgeReason(r, c, nil)
		default:
			j.flag(scopesHold, "%s, as %q, got %+v", r, r.outside, *c)
		}
	}
}
