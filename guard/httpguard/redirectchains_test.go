package httpguard_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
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

func TestEveryCopyIsLedToTheLocationThatTookItsKey(t *testing.T) {
	t.Parallel()
	var redirects, orders atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if next := map[string]string{"/v1/orders": "/v1/zones", "/v1/zones": "/v1/slots"}[q.URL.Path]; next != "" {
			http.Redirect(w, q, fmt.Sprint(next, "?n=", redirects.Add(1)), http.StatusTemporaryRedirect)
		} else {
			orders.Add(1)
		}
	}), false)
	const part = "--@\r\nContent-Disposition: form-data; name=n\r\n\r\n1\r\n--@--\r\n"
	token, sent := r.root(t).Token, 0
	for key, form := range map[string]struct{ contentType, body string }{
		"plain": {"application/json", `{"n": 1}`},
		"parts": {"multipart/form-data; boundary=@", part},
	} {
		post := func(target, body string) (got reply) {
			sent++
			boundary := strings.NewReplacer("@", fmt.Sprint("b", sent))
			q := request{
				line: "POST " + target, token: token, key: key, body: boundary.Replace(body),
				headers: []string{"Content-Type: " + boundary.Replace(form.contentType)},
			}
			localtest.Eventually(t, func() error {
				got = q.sendUntilTaken(t.Context(), r.proxies[sent%3])
				if got.status == 0 || got.reason().Uncertain() || got.outcome() == "open" {
					return fmt.Errorf("%s got %v", q.line, got)
				}
				return nil
			})
			return got
		}
		next := func(target string) string { return post(target, form.body).header.Get("Location") }
		// A name has only 16 notes.
		for range 17 {
			next("/orders")
		}
		zone := next("/orders")
		slot, otherZone := next(zone), next("/orders")
		otherSlot := next(otherZone)
		starts := []string{"/orders", zone, next(zone), otherZone, otherSlot, next("/orders")}
		first := post(slot, form.body)
		for _, start := range starts {
			got := post(start, form.body)
			for hops := 0; hops < 2 && got.status == http.StatusTemporaryRedirect; hops++ {
				got = post(got.header.Get("Location"), form.body)
			}
			if got.status != http.StatusOK ||
				got.header.Get("Rootfence-Receipt") != first.header.Get("Rootfence-Receipt") {
				t.Errorf("the %s copy at %s ended with %v", key, start, got)
			}
		}
		if got := post(otherSlot, strings.Replace(form.body, "1", "2", 1)); got.reason() != reason.KeyReused {
			t.Errorf("another %s body got %v", key, got)
		}
		if got := post("/slots?n=0", form.body); got.reason() != reason.KeyReused {
			t.Errorf("the %s body got %v at a location that nobody was given", key, got)
		}
	}
	if orders.Load() != 2 {
		t.Errorf("the upstream made %d orders", orders.Load())
	}
}
