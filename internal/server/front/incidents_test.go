package front_test

import (
	"fmt"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
)

func (u *user) incidents(r *apiv1.ListIncidentsRequest) []*apiv1.Incident {
	u.Helper()
	return got(u.authority.ListIncidents(u.ctx, r)).ok(u).Incidents
}

func incidentsUntilATime(u *user) {
	why := u.name("until")
	cut := func(name string, count int) {
		for i := range count {
			root := u.create(fmt.Sprint(name, i), "a", "tickets").Root
			u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, root), Reason: why}).ok(u)
		}
	}
	cut("early", 3)
	lastAt := u.incidents(&apiv1.ListIncidentsRequest{Contains: why})[0].LastAt
	// The nodes have this machine's clock.
	until := time.Now().Add(time.Millisecond)
	time.Sleep(2 * time.Millisecond)
	cut("late", 8)
	early := u.incidents(&apiv1.ListIncidentsRequest{Contains: why, UntilMs: until.UnixMilli()})
	equal(u, "the incidents", len(early), 1)
	equal(u, "the roots", early[0].Roots, 3)
	equal(u, "the last cut", early[0].LastAt, lastAt)
	ofRoot := u.incidents(&apiv1.ListIncidentsRequest{Contains: u.name("early0"), UntilMs: until.UnixMilli()})
	equal(u, "the incidents of an early root", len(ofRoot), 1)
	equal(u, "the roots in that", ofRoot[0].Roots, 3)
	ofRoot = u.incidents(&apiv1.ListIncidentsRequest{Contains: u.name("late0"), UntilMs: until.UnixMilli()})
	equal(u, "the incidents of a late root", len(ofRoot), 0)
}

func incidentOfAFinishedRoot(u *user) {
	revoked, left := u.create("revoked", "a", "tickets"), u.create("left", "a", "tickets")
	for _, grant := range []*apiv1.RootGrant{revoked, left} {
		got(u.authority.Finish(u.Context(), &apiv1.FinishRequest{Token: grant.Token})).ok(u)
	}
	u.revoke(&apiv1.RevokeRequest{Roots: epochs(1, revoked.Root), Reason: u.name("late")}).ok(u)
	found := u.incidents(&apiv1.ListIncidentsRequest{Contains: revoked.Root})
	if len(found) != 1 || found[0].Reason != u.name("late") {
		u.Errorf("a search for the revoked root finds %v", found)
	}
	equal(u, "the other's incidents", len(u.incidents(&apiv1.ListIncidentsRequest{Contains: left.Root})), 0)
}
