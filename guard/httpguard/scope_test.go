package httpguard_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/reason"
)

func TestACarriersScope(t *testing.T) {
	t.Parallel()
	var reached atomic.Int32
	r := newRig(t, http.HandlerFunc(func(_ http.ResponseWriter, q *http.Request) {
		reached.Add(1)
		// A server that leaves a large body unread hangs up on it, which may lose the answer.
		_, _ = io.Copy(io.Discard, q.Body)
	}), false)
	for _, proxy := range []string{r.proxies[0], r.embed(t, httpguard.Config{})} {
		reached.Store(0)
		root := r.root(t)
		parent := *root
		parent.Token = root.Child("mailer", service, "POST /mail/*/send", "GET /status")
		heir, reader := parent.Child("heir", service), parent.Child("reader", service, "GET /status")
		// The ledger keeps only the start of a long path, and the scope is checked against all of it.
		long := "POST /mail/" + strings.Repeat("a", 300)
		var allowed []string
		for i, c := range []struct {
			token, line string
			want        reason.Reason
		}{
			{parent.Token, "POST /mail/1/send?now=1", ""},
			{parent.Token, long + "/send", ""},
			{heir, "POST /mail/2/send", ""},
			{reader, "GET /status", ""},
			{parent.Token, "DELETE /mail/1/send", reason.Forbidden},
			{parent.Token, "POST /mail/1/delete?/send", reason.Forbidden},
			{parent.Token, "POST /mail/1%2Fdelete/send", reason.Forbidden},
			{parent.Token, "POST /mail/" + strings.Repeat("a", 240) + "/send/more", reason.Forbidden},
			{heir, "POST /keys", reason.Forbidden},
			{reader, "POST /mail/1/send", reason.Forbidden},
		} {
			// A large body has its token checked before it is read.
			for _, body := range []string{"", strings.Repeat("x", 2<<20)} {
				// send repeats a request whose answer is lost, which is another effect unless it has a key.
				keys := []string{fmt.Sprint(i, "-", len(body))}
				if c.want != "" {
					keys = append(keys, "")
				} else {
					allowed = append(allowed, keys...)
				}
				for _, key := range keys {
					got := request{line: c.line, token: c.token, key: key, body: body}.send(t, proxy, c.want)
					if c.want != "" && got.status != http.StatusForbidden {
						t.Errorf("%.80s got the status %d", c.line, got.status)
					}
				}
			}
		}
		root.Revoke()
		// An allowed call whose permit could not be checked in time is given back unsent, and tried again.
		isRetried := func(row *apiv1.Receipt) bool {
			return row.Outcome == "failed" && slices.Contains(allowed, row.Key)
		}
		if rows := len(slices.DeleteFunc(r.ledger(t, root), isRetried)); reached.Load() != 8 || rows != 8 {
			t.Errorf("%d requests reached the upstream, and the ledger has %d; want 8", reached.Load(), rows)
		}

		// Calls without a key have a root of their own, since their given-back permits cannot be told apart.
		keyless := r.root(t).Child("mailer", service, "POST /mail/*/send")
		for _, line := range []string{"POST /mail/1/send?now=1", long + "/send"} {
			for _, body := range []string{"", strings.Repeat("x", 2<<20)} {
				got := request{line: line, token: keyless, body: body}.sendUntilTaken(t.Context(), proxy)
				if got.status != http.StatusOK {
					t.Errorf("%.80s got %v without a key", line, got)
				}
			}
		}
		if reached.Load() != 12 {
			t.Errorf("%d requests without a key reached the upstream, want 4", reached.Load()-8)
		}
	}
}

func TestThePathForTheBaseWithASlashIsCheckedAsTheBase(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	r.observe(t)
	r.set(t, &apiv1.ProxySettings{Allow: []string{"DELETE /*/*", "GET /"}})
	token := r.root(t).Token
	for _, q := range []request{
		{line: "DELETE /.rootfence/slash", token: token},
		{line: "DELETE /.rootfence/slash"},
		{line: "DELETE /drafts/7?status=307&header=Location:/v1/", token: token, key: "k"},
	} {
		q.send(t, r.proxies[0], reason.Forbidden)
	}
	request{line: "GET /.rootfence/slash", token: token}.send(t, r.proxies[0], "")
}
