package httpguard_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/reason"
)

func TestTheReadAfterALong303CanGoToAnotherProxy(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.Header().Set("Location", "/v1/orders/7")
			w.WriteHeader(http.StatusSeeOther)
			fmt.Fprint(w, strings.Repeat("moved. ", 15_000))
		}
	}), false)
	q := request{line: "POST /orders", token: r.root(t).Token, key: "k"}
	q.sendUntilTaken(t.Context(), r.proxies[0])
	q.send(t, r.proxies[1], reason.AnswerUnavailable)
	q.line = "GET /orders/7"
	q.send(t, r.proxies[2], "")
}
