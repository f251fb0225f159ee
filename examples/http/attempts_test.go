package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func call(handler http.Handler, header, attempt string) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
	request.Header.Set(header, attempt)
	handler.ServeHTTP(answer, request)
	return answer
}

func TestAnAttemptIsFoundOnlyOnceItsHandlerHasReturned(t *testing.T) {
	record := newAttempts()
	expect := func(attempt, outcome string) {
		t.Helper()
		got := call(http.HandlerFunc(record.resolve), "Rootfence-Resolve", attempt).Body.String()
		if !strings.Contains(got, `"outcome":"`+outcome+`"`) {
			t.Errorf("attempt %s is %s, want %s", attempt, got, outcome)
		}
	}
	runs := 0
	api := record.track(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		runs++
		w.WriteHeader(http.StatusCreated)
		expect("a", "open")
	}))
	call(api, "Rootfence-Attempt", "a")
	expect("a", "committed")

	expect("b", "failed")
	if late := call(api, "Rootfence-Attempt", "b"); late.Code != http.StatusServiceUnavailable || runs != 1 {
		t.Errorf("a void attempt got %d, and the handler ran %d times", late.Code, runs)
	}
	expect("b", "failed")
}

func TestOnlyAMarkedHandlerDeniesAJob(t *testing.T) {
	record := newAttempts()
	plain := func(http.ResponseWriter, *http.Request) {}
	for attempt, c := range map[string]struct {
		handler http.HandlerFunc
		jobURL  string
		noJob   bool
	}{
		"marked":   {startsNoJob(plain), "", true},
		"unmarked": {plain, "", false},
		"job":      {func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(jobHeader, "/7") }, "/7", false},
	} {
		call(record.track(c.handler), "Rootfence-Attempt", attempt)
		if got, _ := record.claim(attempt, "failed"); got.JobURL != c.jobURL || got.NoJob != c.noJob {
			t.Errorf("the %s handler is found as %+v", attempt, got)
		}
	}
}
