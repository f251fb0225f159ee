package httpguard_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

// feed is an API whose streams never end by themselves. It gives each event to the stream that is named by its path.
type feed struct {
	events map[string]chan string
	over   <-chan struct{}
}

func newFeed(t *testing.T, paths ...string) feed {
	f := feed{map[string]chan string{}, t.Context().Done()}
	for _, path := range paths {
		f.events[path] = make(chan string, 1)
	}
	return f
}

func (f feed) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	for event, more := "hello", true; more; {
		fmt.Fprintf(w, "data: %s\n\n", event)
		w.(http.Flusher).Flush()
		select {
		case event, more = <-f.events[r.URL.Path[len("/v1"):]]:
		case <-f.over:
			return
		}
	}
}

func subscribe(ctx context.Context, t *testing.T, url, token string) (stream io.Reader) {
	localtest.Eventually(t, func() error {
		q := must.Get(http.NewRequestWithContext(ctx, http.MethodGet, url, nil))
		q.Header.Set("Rootfence-Token", token)
		response, err := http.DefaultClient.Do(q)
		if err != nil {
			return err
		}
		t.Cleanup(func() { response.Body.Close() })
		if stream = response.Body; response.StatusCode != http.StatusOK {
			return fmt.Errorf("the subscription got %d", response.StatusCode)
		}
		return nil
	})
	return stream
}

func TestAStreamThatIsWithheldBreaksOff(t *testing.T) {
	t.Parallel()
	const inDoubt = "team-blue"
	api := newFeed(t, "/node", "/embedded")
	r := newRig(t, api, false, func(s *local.Service) {
		must.Do(t, os.WriteFile(s.CredentialFile, []byte(credentials+"X-Space: "+inDoubt), 0o600))
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for path, proxy := range map[string]string{"/node": r.proxies[0], "/embedded": r.embed(t, httpguard.Config{})} {
		stream := subscribe(ctx, t, proxy+path, r.root(t).Token)
		api.events[path] <- inDoubt + " has moved"
		if got, err := io.ReadAll(stream); err == nil || ctx.Err() != nil {
			t.Errorf("%s gave %q, and ended with %v", path, got, err)
		}
	}
}

func TestASuspensionDoesNotWaitForADeclaredRead(t *testing.T) {
	t.Parallel()
	api := newFeed(t, "/events")
	r := newRig(t, api, false)
	r.declare(t, &apiv1.Declarations{ReadsHaveNoEffects: true})
	root := r.root(t)
	stream := subscribe(t.Context(), t, r.proxies[0]+"/events", root.Token)
	must.Do(t, root.Suspend(time.Minute))
	api.events["/events"] <- "more"
	close(api.events["/events"])
	if got, err := io.ReadAll(stream); err != nil || string(got) != "data: hello\n\ndata: more\n\n" {
		t.Errorf("the stream gave %q, and ended with %v", got, err)
	}
	r.checkLedger(t, root, "read")
}
