//go:build integration

package sdksuite

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"
)

// upstream is the outside world. A driver's act posts its attempt to /before, /act and /after,
// and its resolver to /resolve. The answer is the attempt's outcome there, as a JSON string.
type upstream struct {
	*httptest.Server

	mu       sync.Mutex
	outcomes map[string]string
	done     []string
	holds    map[string]hold
}

type hold struct{ reached, released chan struct{} }

func startUpstream(t testing.TB) *upstream {
	u := &upstream{outcomes: map[string]string{}, holds: map[string]hold{}}
	u.Server = httptest.NewServer(u)
	t.Cleanup(u.Close)
	return u
}

func (u *upstream) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var attempt struct{ ID, Key string }
	if err := json.NewDecoder(r.Body).Decode(&attempt); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	u.mu.Lock()
	switch undecided := u.outcomes[attempt.ID] == ""; {
	case undecided && r.URL.Path == "/act":
		u.outcomes[attempt.ID], u.done = "committed", append(u.done, attempt.Key)
	case undecided && r.URL.Path == "/resolve":
		u.outcomes[attempt.ID] = "failed"
	}
	outcome, h := u.outcomes[attempt.ID], u.holds[r.URL.Path]
	delete(u.holds, r.URL.Path)
	u.mu.Unlock()
	if h.reached != nil {
		close(h.reached)
		select {
		case <-h.released:
		case <-r.Context().Done():
		}
	}
	_ = json.NewEncoder(w).Encode(outcome)
}

// catch starts an effect, and returns once its act waits at the path. finish lets it go on, and waits for its reply.
func (u *upstream) catch(a *agent, effect request, path string) (finish func() reply) {
	a.t.Helper()
	h := hold{make(chan struct{}), make(chan struct{})}
	u.mu.Lock()
	u.holds[path] = h
	u.mu.Unlock()
	wait := a.begin(effect)
	select {
	case <-h.reached:
	case <-time.After(timeout):
		a.t.Fatalf("the act never reached %s: %+v", path, wait())
	}
	return func() reply {
		close(h.released)
		return wait()
	}
}

// effects returns the key of each effect that happened, sorted.
func (u *upstream) effects() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Sorted(slices.Values(u.done))
}
