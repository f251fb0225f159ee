package httpguard_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
)

func TestAKeyIsKeptThroughMixedRedirectsAndIntoAJob(t *testing.T) {
	t.Parallel()
	var exports atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/orders":
			http.Redirect(w, r, "/v1/orders/1", http.StatusSeeOther)
		case "/v1/orders/1", "/v1/exports":
			http.Redirect(w, r, r.URL.Path+"/", http.StatusTemporaryRedirect)
		case "/v1/exports/":
			w.WriteHeader(http.StatusAccepted)
			fmt.Fprint(w, exports.Add(1))
		}
	}), false)
	token := r.root(t).Token
	for try := range 2 {
		for _, step := range []struct {
			key, line string
			want      int
		}{
			{"a", "POST /orders", 303}, {"a", "GET /orders/1", 307}, {"a", "GET /orders/1/", 200},
			{"a", "GET /orders/2", 422},
			{"b", "POST /exports", 307}, {"b", "POST /exports/", 202}, {"b", "POST /other", 409},
		} {
			q := request{line: step.line, token: token, key: step.key}
			if a := q.sendUntilTaken(t.Context(), r.proxies[0]); a.status != step.want {
				t.Errorf("at try %d, %s got %v, want %d", try, step.line, a, step.want)
			}
		}
	}
	if exports.Load() != 1 {
		t.Errorf("%d exports began", exports.Load())
	}
}
