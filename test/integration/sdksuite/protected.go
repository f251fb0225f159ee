//go:build integration

package sdksuite

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/test/must"
)

// An act's value of another type, such as its HTTP library's response, proves nothing.
func foreignAnswers(w *world) {
	a := w.agent()
	for _, key := range []string{"response", "text", "other fields", "response as body"} {
		foreign := request{Op: "foreign", Token: w.token, Service: externalService, Key: key}
		if got := w.expect(a.begin(foreign)(), "OUTCOME_UNKNOWN"); !strings.Contains(got.Message, "Result") {
			w.t.Errorf("%s: the message does not say what to return: %s", key, got.Message)
		}
		w.expect(a.begin(foreign)(), "IN_PROGRESS")
	}
	w.cut()
}

// tokenOnlyToTheProxy has two servers, which answer with the token that they got, or redirect to the query.
func tokenOnlyToTheProxy(w *world) {
	echo := http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "" {
			http.Redirect(out, r, r.URL.RawQuery, http.StatusSeeOther)
		} else {
			fmt.Fprint(out, r.Method, " ", r.Header.Get("Rootfence-Token"))
		}
	})
	proxy, other := httptest.NewServer(echo), httptest.NewServer(echo)
	defer proxy.Close()
	defer other.Close()
	narrowed, a := must.Get(client.Narrow(w.token, externalService)), w.agent()
	for url, want := range map[string]string{
		proxy.URL + "/a":                                "POST " + narrowed,
		proxy.URL + "/?/b":                              "GET " + narrowed,
		other.URL + "/a":                                "POST ",
		proxy.URL + "/?" + other.URL:                    "GET ",
		other.URL + "/?" + proxy.URL:                    "GET ",
		other.URL + "/?" + proxy.URL + "/?/b":           "GET ",
		proxy.URL + "/?" + other.URL + "/?" + proxy.URL: "GET ",
	} {
		post := request{Op: "post", Token: w.token, Service: externalService, Key: url, Proxy: proxy.URL}
		if got := a.decide(post); got.Result != want {
			w.t.Errorf("%s: got %+v, want %q", url, got, want)
		}
	}
	plain := request{Op: "post", Token: w.token, Service: externalService, Key: proxy.URL, Proxy: "http://a.invalid"}
	w.expect(a.decide(plain), "INVALID")
}
