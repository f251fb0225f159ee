package httpguard_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/test/guardtest"
)

func TestTheProxyPollsOnlyWhatTheAgentOrTheOwnerAllows(t *testing.T) {
	t.Parallel()
	var forbidden atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			echo(w, r)
			return
		}
		if strings.HasPrefix(r.URL.Path, "/v1/admin") || r.URL.Query().Has("_method") {
			forbidden.Add(1)
		}
		fmt.Fprint(w, `{"state": "done"}`)
	}), false)
	start := func(status string, scope ...string) *guardtest.Root {
		root := r.root(t)
		line := "POST /runs?status=202&header=Location:/v1" + url.QueryEscape(status)
		request{line: line, token: root.Child("agent", service, scope...)}.sendUntilTaken(t.Context(), r.proxies[0])
		return root
	}
	settings := followingJobs("Location")
	r.set(t, settings)
	r.checkLedger(t, start("/jobs/1", "POST /runs", "GET /jobs/*"), "committed")
	tooLongToKeep := []string{"POST /runs"}
	for i := range 10 {
		tooLongToKeep = append(tooLongToKeep, fmt.Sprint("GET /", strings.Repeat("a", 150), i))
	}
	held := []*guardtest.Root{
		start("/admin/1", "POST /runs"), start("/admin/2", tooLongToKeep...), start("/jobs/2?_method=DELETE"),
	}
	onlyWrites := start("/jobs/3", "POST /runs")
	for _, root := range append(held, onlyWrites) {
		root.RevokeAndBeHeldUp()
	}

	settings.Allow, settings.Jobs.Allow = []string{"POST /runs"}, []string{"get /jobs/*"}
	r.set(t, settings)
	held = append(held, start("/admin/3"))
	r.checkLedger(t, onlyWrites, "committed")
	for _, root := range held {
		root.RevokeAndBeHeldUp()
	}
	if forbidden.Load() != 0 {
		t.Errorf("the API got %d polls that nobody allowed", forbidden.Load())
	}
}
