package httpguard_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// atOneNode keeps a refusal definite. A call that leaves a slow node for another ends as OUTCOME_UNKNOWN.
var atOneNode = client.Options{Node: "authority-0"}

// set replaces the service's settings, and returns once every node has them.
func (r *rig) set(t testing.TB, settings *apiv1.ProxySettings) {
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	localtest.Eventually(t, func() error {
		request := &apiv1.SetServiceRequest{Service: service, Settings: settings, Replace: true}
		reply, err := cluster.SetService(t.Context(), request)
		if len(reply.GetUnconfirmed()) > 0 {
			return fmt.Errorf("%v have not confirmed", reply.Unconfirmed)
		}
		return err
	})
}

func (r *rig) restartProxies(t testing.TB) {
	for _, node := range r.nodes {
		must.Do(t, r.Kill(node))
	}
	for _, node := range r.nodes {
		must.Do(t, r.Restart(node))
	}
	must.Do(t, r.WaitReady(t.Context()))
}

func TestSettingsChangeEveryRunningProxy(t *testing.T) {
	t.Parallel()
	const parts, pause = 8, 500 * time.Millisecond
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.URL.Path, " ", r.Header.Get("Openai-Project"))
		for i := 0; i < parts && r.URL.Query().Has("flow"); i++ {
			// The pauses are what is tested: together they outlast the timeout.
			w.(http.Flusher).Flush()
			time.Sleep(pause)
			fmt.Fprint(w, ".")
		}
		if r.URL.Query().Has("stall") {
			<-r.Context().Done()
		}
	}), false)
	q := request{line: "POST /chat", token: r.root(t).Token, headers: []string{"OpenAI-Project: p", "X-Till: 1"}}
	everyProxy := func(t *testing.T, want reason.Reason, text string) {
		t.Helper()
		for _, proxy := range r.proxies {
			if a := q.send(t, proxy, want); !strings.Contains(a.body, text) {
				t.Errorf("%s answered %s, want %q in it", proxy, a.body, text)
			}
		}
	}
	allowed := []string{"Openai-Project", "X-Till"}

	t.Run("headers", func(t *testing.T) {
		everyProxy(t, reason.Forbidden, "rootfence service set crm --allow-headers Openai-Project,X-Till")
		r.set(t, &apiv1.ProxySettings{AllowHeaders: allowed})
		everyProxy(t, "", "/v1/chat p")
		r.restartProxies(t)
		everyProxy(t, "", "/v1/chat p")
		r.set(t, nil)
		everyProxy(t, reason.Forbidden, "Openai-Project")
	})
	t.Run("a name that a shell would act on is in no command", func(t *testing.T) {
		odd := request{line: "POST /", token: q.token, headers: []string{"X-`id`: 1"}}
		if a := odd.send(t, r.proxies[0], reason.Forbidden); strings.Contains(a.body, "service set") {
			t.Error(a.body)
		}
	})
	t.Run("another upstream, and a credential file that must be there first", func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "headers")
		settings := &apiv1.ProxySettings{AllowHeaders: allowed, Upstream: r.upstream.URL + "/v2", CredentialFile: file}
		r.set(t, &apiv1.ProxySettings{AllowHeaders: allowed})
		cluster := localtest.Connect(t, r.File).Cluster(atOneNode)
		_, err := cluster.SetService(t.Context(), &apiv1.SetServiceRequest{Service: service, Settings: settings})
		if !errors.Is(err, reason.Invalid) || !strings.Contains(err.Error(), file) {
			t.Errorf("setting a missing file got %v", err)
		}
		everyProxy(t, "", "/v1/chat p")
		must.Do(t, os.WriteFile(file, []byte(credentials), 0o600))
		r.set(t, settings)
		everyProxy(t, "", "/v2/chat p")

		must.Do(t, os.Remove(file))
		health := must.Get(cluster.GetHealth(t.Context(), &apiv1.GetHealthRequest{}))
		if !strings.Contains(strings.Join(health.Problems, "\n"), file) {
			t.Errorf("without the file, the problems are %q", health.Problems)
		}
		r.restartProxies(t)
		everyProxy(t, reason.Unavailable, "cannot use the settings")
		must.Do(t, os.WriteFile(file, []byte(credentials), 0o600))
		everyProxy(t, "", "/v2/chat p")
	})
	t.Run("an answer lasts as long as it flows", func(t *testing.T) {
		r.set(t, &apiv1.ProxySettings{TimeoutMs: 3000})
		root := r.root(t)
		a := request{line: "POST /?flow", token: root.Token}.send(t, r.proxies[0], "")
		if a.outcome() != "committed" || strings.Count(a.body, ".") != parts {
			t.Errorf("got %v", a)
		}
		request{line: "POST /?stall", token: root.Token}.send(t, r.proxies[0], reason.OutcomeUnknown)
	})
}

func TestARefusalIsLoggedWithoutItsToken(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	proxy := must.Get(httpguard.New(httpguard.Config{
		Service: service, Upstream: "http://127.0.0.1:1", Log: slog.New(slog.NewTextHandler(&log, nil)),
	}))
	for range 1000 {
		r := httptest.NewRequest(http.MethodPost, "/orders?name=private", nil)
		r.Header.Set("Rootfence-Token", "private")
		proxy.Handler(nil).ServeHTTP(httptest.NewRecorder(), r)
	}
	text := log.String()
	if !strings.Contains(text, "reason=UNAUTHENTICATED") || !strings.Contains(text, "POST /orders") ||
		strings.Contains(text, "private") || strings.Count(text, "\n") > 500 {
		t.Errorf("%.1000s", text)
	}
}

func TestSettingsThatNoProxyCouldUseAreRefused(t *testing.T) {
	t.Parallel()
	done := []string{"done"}
	for want, settings := range map[string]*apiv1.ProxySettings{
		"cannot be allowed": {AllowHeaders: []string{"Rootfence-Attempt"}},
		"passed already":    {AllowParameters: []string{"page"}},
		"password":          {Resolver: "https://user:word@api.example"},
		"has a query":       {Upstream: "https://api.example?a=b"},
		"not of the form":   {PublicUrl: "api.example"},
		"absolute path":     {CredentialFile: "headers"},
		"at most":           {TimeoutMs: 1 << 31},
		"--job-url is":      {Jobs: &apiv1.Jobs{Url: "https://api.example/{id}", Field: "s", Committed: done}},
		"together":          {Jobs: &apiv1.Jobs{Url: "Location", Committed: done}},
		"named twice":       {Jobs: &apiv1.Jobs{Url: "location", Field: "s", Committed: done, Refused: done}},
	} {
		if err := httpguard.CheckSettings(settings); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v got %v, want %q", settings, err, want)
		}
	}
}

// queue is an API whose 202 has the Location and the body that the request's query asks for.
type queue struct {
	// status answers for every job, and asked counts those answers.
	status atomic.Pointer[http.HandlerFunc]
	asked  atomic.Int32
}

func (q *queue) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.Method == http.MethodPost:
		w.Header().Set("Location", r.URL.Query().Get("location"))
		w.WriteHeader(http.StatusAccepted)
		fmt.Fprint(w, r.URL.Query().Get("body"))
	case strings.HasSuffix(r.URL.Path, "/jobs/9007199254740993") && r.Header.Get("Authorization") == "Bearer "+secret:
		(*q.status.Load())(w, r)
		q.asked.Add(1)
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}

func (q *queue) says(status int, state string) {
	q.status.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"job": {"state": %s}}`, state)
	})))
}

func (q *queue) awaitQuestions(t *testing.T) {
	before := q.asked.Load()
	localtest.Eventually(t, func() error {
		if q.asked.Load() < before+2 {
			return errors.New("no proxy asks for the job")
		}
		return nil
	})
}

func TestAJobIsFollowedToItsEnd(t *testing.T) {
	t.Parallel()
	const job = "/v1/jobs/9007199254740993"
	jobs := new(queue)
	r := newRig(t, jobs, false)
	following := func(where string) *apiv1.ProxySettings {
		return &apiv1.ProxySettings{Jobs: &apiv1.Jobs{
			Url: where, Field: "job.state",
			Committed: []string{"done"}, Refused: []string{"rejected"}, Unknown: []string{"broke"},
		}}
	}
	start := func(t *testing.T, token, key, query string) reply {
		a := request{line: "POST /?" + query, token: token, key: key}.send(t, r.proxies[0], "")
		if a.status != http.StatusAccepted {
			t.Fatalf("got %v", a)
		}
		return a
	}

	t.Run("only a final status ends it, also after a restart", func(t *testing.T) {
		r.set(t, following("Location"))
		jobs.says(http.StatusOK, `"running"`)
		root := r.root(t)
		start(t, root.Token, "", "location="+r.upstream.URL+job)
		root.RevokeAndBeHeldUp()
		r.restartProxies(t)
		for status, state := range map[int]string{200: `"undone"`, 202: `"done"`, 303: `"done"`, 404: `"rejected"`} {
			jobs.says(status, state)
			jobs.awaitQuestions(t)
		}
		root.RevokeAndBeHeldUp()
		jobs.says(http.StatusOK, `"done"`)
		r.checkLedger(t, root, "committed")
	})
	t.Run("it ends with no revoke, and its key keeps the 202", func(t *testing.T) {
		for _, c := range []struct{ where, query, state, outcome string }{
			{"/jobs/{id}", `body={"id":9007199254740993}`, `"rejected"`, "refused"},
			{"{links.self}", `body={"links":{"self":"` + job + `"}}`, `"broke"`, "unknown"},
		} {
			r.set(t, following(c.where))
			jobs.says(http.StatusOK, c.state)
			root := r.root(t)
			first := start(t, root.Token, "k", c.query)
			localtest.Eventually(t, func() error {
				if a := start(t, root.Token, "k", c.query); a.outcome() != c.outcome || a.body != first.body {
					return fmt.Errorf("got %v, want %s", a, c.outcome)
				}
				return nil
			})
		}
	})
	t.Run("a status of one or two letters keeps its case", func(t *testing.T) {
		settings := following("Location")
		settings.Jobs.Committed, settings.Jobs.Refused = []string{"CD", "end"}, []string{"r"}
		r.set(t, settings)
		jobs.says(http.StatusOK, `"running"`)
		root := r.root(t)
		start(t, root.Token, "", "location="+job)
		for _, state := range []string{`"R"`, `"cd"`} {
			jobs.says(http.StatusOK, state)
			root.RevokeAndBeHeldUp()
			jobs.awaitQuestions(t)
		}
		root.RevokeAndBeHeldUp()
		jobs.says(http.StatusOK, `"END"`)
		r.checkLedger(t, root, "committed")
	})
	t.Run("no other server is asked", func(t *testing.T) {
		other := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			t.Errorf("another server was asked for %s", r.URL)
		}))
		defer other.Close()
		r.set(t, following("Location"))
		jobs.says(http.StatusOK, `"done"`)
		root := r.root(t)
		outside := []string{other.URL + job, other.URL[len("http:"):] + job, "/v1/../jobs/9007199254740993", ""}
		for _, location := range outside {
			start(t, root.Token, "", "location="+location)
		}
		redirect := http.RedirectHandler(other.URL+job, http.StatusFound)
		jobs.status.Store(new(http.HandlerFunc(redirect.ServeHTTP)))
		start(t, root.Token, "", "location="+job)
		root.RevokeAndBeHeldUp()
		jobs.awaitQuestions(t)

		moved := following("Location")
		moved.Upstream = other.URL + "/v1"
		r.set(t, moved)
		root.RevokeAndBeHeldUp()
		if open := root.OpenPermits(); len(open) != len(outside)+1 {
			t.Errorf("%d permits are open", len(open))
		}
	})
}

// slowQueue lands each job when its status is asked for the second time.
type slowQueue struct {
	mu     sync.Mutex
	asked  []int
	landed int
}

func (q *slowQueue) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if r.Method == http.MethodPost {
		w.WriteHeader(http.StatusAccepted)
		fmt.Fprintf(w, `{"id": %d}`, len(q.asked))
		q.asked = append(q.asked, 0)
		return
	}
	id := must.Get(strconv.Atoi(path.Base(r.URL.Path)))
	if q.asked[id]++; q.asked[id] == 2 {
		q.landed++
	}
	fmt.Fprintf(w, `{"done": %t}`, q.asked[id] >= 2)
}

func (q *slowQueue) counts() (started, landed int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.asked), q.landed
}

func TestUnderLoadEveryJobHasLandedByTheAcknowledgement(t *testing.T) {
	t.Parallel()
	jobs := new(slowQueue)
	r := newRig(t, jobs, false)
	settings := &apiv1.ProxySettings{Jobs: &apiv1.Jobs{Url: "/jobs/{id}", Field: "done", Committed: []string{"true"}}}
	r.set(t, settings)
	root := r.root(t)
	var agents sync.WaitGroup
	for agent := range 8 {
		agents.Go(func() { r.orderUntilRevoked(t, root, agent) })
	}
	for started := 0; started < 500; started, _ = jobs.counts() {
		settings.AllowHeaders = []string{fmt.Sprint("X-", started)}
		r.set(t, settings)
	}
	root.Revoke()
	started, landed := jobs.counts()
	agents.Wait()
	committed := 0
	for _, row := range r.ledger(t, root) {
		if row.Outcome == "committed" {
			committed++
		}
	}
	if inAll, _ := jobs.counts(); landed != started || inAll != started || committed != started {
		t.Errorf("%d of %d jobs had landed by the acknowledgement, of %d in all, and %d rows are committed",
			landed, started, inAll, committed)
	}
}
