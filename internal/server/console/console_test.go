package console_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/console"
)

func TestOnlyTheConsolesFilesAreServedAndAllUnderThePolicy(t *testing.T) {
	for _, want := range []struct {
		path        string
		status      int
		contentType string
	}{
		{"", http.StatusOK, "text/html"},
		{"main.js", http.StatusOK, "text/javascript"},
		{"console.css", http.StatusOK, "text/css"},
		{"icon.svg", http.StatusOK, "image/svg+xml"},
		{"missing.js", http.StatusNotFound, "text/plain"},
		{"../console.go", http.StatusNotFound, "text/plain"},
	} {
		got := httptest.NewRecorder()
		handler := console.Handler(func() []*apiv1.SignIn { return nil })
		handler.ServeHTTP(got, httptest.NewRequest(http.MethodGet, console.Path+want.path, nil))
		if contentType := got.Header().Get("Content-Type"); got.Code != want.status ||
			!strings.HasPrefix(contentType, want.contentType) {
			t.Errorf("%q: got %d and %s, want %d and %s", want.path, got.Code, contentType, want.status,
				want.contentType)
		}
		if policy := got.Header().Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'") ||
			strings.Contains(policy, "unsafe") {
			t.Errorf("%q has the policy %q", want.path, policy)
		}
	}
}
