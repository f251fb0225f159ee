package main

import (
	"net/http"
	"strings"
	"sync"
)

// finding is what the resolver says of an attempt.
type finding struct {
	Outcome     string `json:"outcome"`
	Status      int    `json:"status,omitempty"`
	ContentType string `json:"contentType,omitempty"`
	Body        string `json:"body,omitempty"`
	// Finished declares that the handler has returned, so that no revoke need wait for a proxy that has died.
	Finished bool `json:"finished,omitempty"`
	// JobURL is where the status of the request's job is. NoJob declares that no job of the request runs.
	// With neither, the proxy keeps the permit of a request that may have started a job open.
	JobURL string `json:"jobUrl,omitempty"`
	NoJob  bool   `json:"noJob,omitempty"`
}

// jobHeader is the header in which the API names a job, as in the service's --job-url.
const jobHeader = "Operation-Location"

// attempts records each attempt from before its handler's first write until after its last.
// A real API keeps this in its database, as durable as its data.
type attempts struct {
	mu   sync.Mutex
	byID map[string]finding
}

func newAttempts() *attempts { return &attempts{byID: map[string]finding{}} }

// claim records the outcome unless the attempt has one already, and returns the one that stands.
func (a *attempts) claim(id, outcome string) (standing finding, isNew bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	standing, known := a.byID[id]
	if !known {
		standing = finding{Outcome: outcome}
		a.byID[id] = standing
	}
	return standing, !known
}

func (a *attempts) finish(id string, ended finding) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.byID[id] = ended
}

// track runs a request unless its attempt is void. The attempt is "open" until the handler has returned,
// since "committed" lets a revoke be acknowledged, and no write may follow that.
// A handler that has returned may have left a job running, so only startsNoJob denies one.
func (a *attempts) track(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id := r.Header.Get("Rootfence-Attempt")
		if id == "" {
			next.ServeHTTP(w, r)
			return
		}
		if _, isNew := a.claim(id, "open"); !isNew {
			http.Error(w, "the attempt is void", http.StatusServiceUnavailable)
			return
		}
		answer := &recorder{ResponseWriter: w, status: http.StatusOK}
		// A handler that panics or fails has finished, with some of its writes perhaps made.
		ended := finding{Outcome: "unknown"}
		defer func() {
			ended.JobURL, ended.NoJob = w.Header().Get(jobHeader), answer.noJob
			a.finish(id, ended)
		}()
		next.ServeHTTP(answer, r)
		if answer.status >= http.StatusInternalServerError {
			return
		}
		ended = finding{
			Outcome: "committed", Status: answer.status, ContentType: w.Header().Get("Content-Type"),
			Body: answer.body.String(), Finished: true,
		}
		// A handler that has acted may redirect with 301 to 303.
		// The proxy records a status that proves no refusal, such as 406, as unknown.
		if answer.status > http.StatusSeeOther {
			ended.Outcome = "refused"
		}
	})
}

// startsNoJob marks a handler that has done all of its work when it returns.
func startsNoJob(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if answer, isTracked := w.(*recorder); isTracked {
			answer.noJob = true
		}
		next(w, r)
	}
}

// resolve tells what became of an attempt. If it has not begun, it makes sure that it never does.
func (a *attempts) resolve(w http.ResponseWriter, r *http.Request) {
	id := r.Header.Get("Rootfence-Resolve")
	if id == "" {
		http.Error(w, "only the proxy may resolve attempts", http.StatusForbidden)
		return
	}
	standing, _ := a.claim(id, "failed")
	reply(w, http.StatusOK, standing)
}

// recorder keeps a copy of an answer.
type recorder struct {
	http.ResponseWriter
	status int
	body   strings.Builder
	noJob  bool
}

func (r *recorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

func (r *recorder) Write(p []byte) (int, error) {
	r.body.Write(p)
	return r.ResponseWriter.Write(p)
}
