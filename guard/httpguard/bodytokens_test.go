package httpguard_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/reason"
)

func TestATokenInAFormDoesNotReachTheAPI(t *testing.T) {
	t.Parallel()
	var arrived atomic.Int32
	r := newRig(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { arrived.Add(1) }), false)
	r.observe(t)
	own, compressed := r.root(t).Token, []string{"Content-Encoding: gzip"}
	form := "item=tea&api_key=" + own
	for _, q := range []request{
		{body: form}, {body: strings.ReplaceAll(form, "~", "%7E")}, {body: encoded("gzip", form), headers: compressed},
	} {
		q.line, q.token, q.key = "POST /orders", own, "k"
		q.send(t, r.proxies[0], reason.Invalid)
	}
	unfenced := request{line: "POST /orders", body: encoded("gzip", form), headers: compressed}
	if unfenced.send(t, r.proxies[0], reason.Unauthenticated); arrived.Load() != 0 {
		t.Errorf("the API got %d requests", arrived.Load())
	}
	unfenced.body = encoded("gzip", "item=tea")
	unfenced.send(t, r.proxies[0], "")
	request{line: "POST /orders", token: own, key: "k", body: "callback=" + r.root(t).Token}.send(t, r.proxies[0], "")
}
