package httpguard_test

import (
	"net/http"
	"testing"
)

func TestAWriteWhoseOwnAnswerShowsAFailedJobIsNotCommitted(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	settings := followingJobs("/jobs/{id}")
	settings.Jobs.Unknown, settings.Jobs.Refused = []string{"failed"}, []string{"rejected"}
	settings.Jobs.Never = []string{"POST /orders"}
	r.set(t, settings)
	for line, want := range map[string]string{
		`POST /runs?body={"id":7,"state":"done"}`:     "committed",
		`POST /runs?body={"id":7,"state":"failed"}`:   "unknown",
		`POST /runs?body={"id":7,"state":"rejected"}`: "unknown",
		`POST /orders?body={"id":7,"state":"failed"}`: "committed",
	} {
		q := request{line: line, token: r.root(t).Token, key: "k"}
		first, again := q.send(t, r.proxies[0], ""), q.send(t, r.proxies[0], "")
		if first.outcome() != want || first.status != http.StatusOK || !again.replayed() || again.body != first.body {
			t.Errorf("%s got %v and then %v, want %s", line, first, again, want)
		}
	}
}
