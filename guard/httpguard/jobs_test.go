package httpguard_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

func followingJobs(where string) *apiv1.ProxySettings {
	return &apiv1.ProxySettings{Jobs: &apiv1.Jobs{Url: where, Field: "state", Committed: []string{"done"}}}
}

// sendUntilTaken repeats the request for as long as the proxy says that nothing happened. It fails no test.
func (q request) sendUntilTaken(ctx context.Context, proxy string) reply {
	for {
		if a := q.sendOnce(ctx, proxy); !a.reason().Temporary() {
			return a
		}
	}
}

// runsUntilDone checks that a root's one job holds its revoke until it has ended.
func (r *rig) runsUntilDone(t *testing.T, root *guardtest.Root, state *atomic.Value) {
	t.Helper()
	root.RevokeAndBeHeldUp()
	state.Store("done")
	r.checkLedger(t, root, "committed")
}

func TestAnAnswerThatTheAgentCannotHaveStillShowsItsJob(t *testing.T) {
	t.Parallel()
	const space, job = "team-blue", `"id": 7, "state": "queued"}`
	var state atomic.Value
	padding := func(size int) string { return `{"items": "` + strings.Repeat("x ", size/2) + `", ` }
	begun, rest := make(chan struct{}), make(chan struct{})
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/jobs/7", "/v1/jobs/" + space:
			fmt.Fprintf(w, `{"state": %q}`, state.Load())
		case "/v1/withheld":
			fmt.Fprint(w, `{"space": "`+space+`", `+job)
		case "/v1/named-by-the-credential":
			fmt.Fprint(w, `{"id": "`+space+`", "state": "queued"}`)
		case "/v1/xml":
			fmt.Fprint(w, `<task><id>7</id><state>queued</state></task>`)
		case "/v1/huge":
			fmt.Fprint(w, padding(9<<20)+job)
		case "/v1/gzip", "/v1/br":
			w.Header().Set("Content-Encoding", r.URL.Path[len("/v1/"):])
			fmt.Fprint(w, encoded("gzip", "{"+job))
		case "/v1/evicted":
			fmt.Fprint(w, padding(200<<10))
			w.(http.Flusher).Flush()
			close(begun)
			<-rest
			fmt.Fprint(w, job)
		}
	}), false, func(s *local.Service) {
		must.Do(t, os.WriteFile(s.CredentialFile, []byte(credentials+"X-Space: "+space), 0o600))
	})
	r.set(t, followingJobs("/jobs/{id}"))
	start := func(t *testing.T, path string) *guardtest.Root {
		state.Store("running")
		root := r.root(t)
		request{line: "POST /" + path, token: root.Token}.sendUntilTaken(t.Context(), r.proxies[0])
		return root
	}
	for _, path := range []string{"withheld", "named-by-the-credential", "huge", "gzip"} {
		t.Run(path, func(t *testing.T) {
			root := start(t, path)
			if len(root.OpenPermits()) != 1 {
				t.Fatal("the job has no open permit")
			}
			r.runsUntilDone(t, root, &state)
			if rows := fmt.Sprint(r.ledger(t, root)); strings.Contains(rows, space) {
				t.Errorf("an export has %s", rows)
			}
		})
	}
	t.Run("an answer that cannot be read stays open", func(t *testing.T) {
		for _, path := range []string{"br", "xml"} {
			if len(start(t, path).OpenPermits()) != 1 {
				t.Errorf("%s has no open permit", path)
			}
		}
	})
	t.Run("the revoke drops the answer", func(t *testing.T) {
		state.Store("running")
		root, answered := r.root(t), make(chan struct{})
		go func() {
			defer close(answered)
			request{line: "POST /evicted", token: root.Token}.sendUntilTaken(t.Context(), r.proxies[0])
		}()
		<-begun
		// Each try gives the proxy time to notice the fence.
		for range 5 {
			root.RevokeAndBeHeldUp()
		}
		close(rest)
		<-answered
		if len(root.OpenPermits()) != 1 {
			t.Fatal("the job has no open permit")
		}
		r.runsUntilDone(t, root, &state)
	})
}

func TestOnlyItsFinalStatusEndsAJob(t *testing.T) {
	t.Parallel()
	var state atomic.Value
	var polls atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			echo(w, r)
			return
		}
		if polls.Add(1); state.Load() == "not listed yet" || r.Header.Get("Api-Version") != "2" {
			w.WriteHeader(http.StatusNotFound)
		}
		fmt.Fprintf(w, `{"state": %q}`, state.Load())
	}), false)
	r.set(t, followingJobs("/jobs/{id}"))
	check := func(t *testing.T, meanwhile, query string) {
		state.Store(meanwhile)
		root := r.root(t)
		q := request{line: "POST /?" + query, token: root.Token, headers: []string{"Api-Version: 2"}}
		q.send(t, r.proxies[0], "")
		before := polls.Load()
		root.RevokeAndBeHeldUp()
		localtest.Eventually(t, func() error {
			if len(root.OpenPermits()) == 0 {
				t.Fatal("the permit has ended")
			} else if polls.Load() < before+3 {
				return errors.New("the job is not followed")
			}
			return nil
		})
		r.runsUntilDone(t, root, &state)
	}
	t.Run("not a 404", func(t *testing.T) { check(t, "not listed yet", `body={"id":7,"state":"queued"}`) })
	t.Run("not a 404 after no status", func(t *testing.T) { check(t, "not listed yet", `body={"id":7}`) })
	t.Run("not a 404 for an escaped id", func(t *testing.T) { check(t, "not listed yet", `body={"id":"a/7"}`) })
	t.Run("not a declared time", func(t *testing.T) {
		r.declare(t, &apiv1.Declarations{FinishedWithinMs: 1})
		unfollowed := r.root(t)
		request{line: "POST /?status=202", token: unfollowed.Token}.send(t, r.proxies[0], "")
		check(t, "running", `status=202&body={"id":7}`)
		unfollowed.RevokeAndBeHeldUp()
	})
}

func TestOnlyItsOwnerCanTellAPlainResourceFromAJob(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	const located = "header=Location:/v1/orders/7"
	for where, answer := range map[string]string{
		"Location": located, "/jobs/{id}": `body={"id":7}`, "{self}": `body={"self":"/v1/orders/7"}`,
	} {
		settings := followingJobs(where)
		r.set(t, settings)
		write := func(line string) *guardtest.Root {
			root := r.root(t)
			if a := (request{line: line + answer, token: root.Token}).send(t, r.proxies[0], ""); a.outcome() != "open" {
				t.Fatalf("with %s, %s got %v", where, line, a)
			}
			return root
		}
		plain := write("POST /orders/a?status=201&")
		// The ledger has only the start of the last one's path, which matches.
		others := []*guardtest.Root{
			write("POST /runs?"), write("POST /orders/a?status=202&"),
			write("POST /orders/" + strings.Repeat("a", 300) + "/runs?"),
		}
		plain.RevokeAndBeHeldUp()
		settings.Jobs.Never = []string{"post /orders/*a"}
		r.set(t, settings)
		r.checkLedger(t, plain, "committed")
		for _, root := range others {
			root.RevokeAndBeHeldUp()
		}
	}
}

// An agent chooses the answer's format and its fields, so an answer that shows no job proves nothing.
func TestAWriteWhoseAnswerShowsNoJobWaitsForItsOwnersWord(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	settings := followingJobs("/jobs/{id}")
	r.set(t, settings)
	plain, other := r.root(t), r.root(t)
	write := func(root *guardtest.Root, line, want string) request {
		t.Helper()
		q := request{line: line, token: root.Token, key: line}
		if a := q.sendUntilTaken(t.Context(), r.proxies[0]); a.outcome() != want {
			t.Fatalf("%s got %v", line, a)
		}
		return q
	}
	var last request
	for _, answer := range []string{"status=204", `body={"state":"queued"}`, `body=[{"id":7}]`, "body=OK"} {
		last = write(plain, "POST /orders?"+answer, "open")
	}
	write(other, "POST /runs?body=OK", "open")
	write(other, "POST /orders?status=202&body=OK", "open")
	write(other, `POST /runs?body={"state":"done"}`, "committed")

	settings.Jobs.Never = []string{"POST /orders"}
	r.set(t, settings)
	localtest.Eventually(t, func() error {
		if a := last.sendOnce(t.Context(), r.proxies[0]); a.outcome() != "committed" || a.body != "OK" {
			return fmt.Errorf("the retry got %v", a)
		}
		return nil
	})
	r.checkLedger(t, plain, "committed", "committed", "committed", "committed")
	if other.RevokeAndBeHeldUp(); len(other.OpenPermits()) != 2 {
		t.Errorf("the calls that may have started jobs have the permits %v", other.OpenPermits())
	}
}

func TestARedirectThatMayHideAJobCanBeFollowedAndNamed(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	settings := followingJobs("/jobs/{id}")
	r.set(t, settings)
	root := r.root(t)
	for _, status := range []string{"302", "303"} {
		q := request{line: "POST /orders?header=Location:/v1/orders/7&status=" + status, token: root.Token, key: status}
		if a := q.sendUntilTaken(t.Context(), r.proxies[0]); a.outcome() != "open" {
			t.Fatalf("the write got %v", a)
		}
		q.line = "GET /orders/7"
		localtest.Eventually(t, func() error {
			if a := q.sendOnce(t.Context(), r.proxies[1]); a.status != http.StatusOK {
				return fmt.Errorf("the read after the %s got %v", status, a)
			}
			return nil
		})
	}
	followable := request{line: `POST /orders?status=302&body={"id":7}`, token: root.Token}
	if a := followable.sendUntilTaken(t.Context(), r.proxies[0]); a.outcome() != "open" {
		t.Fatalf("the write with an id got %v", a)
	}
	settings.Jobs.Never = []string{"POST /orders"}
	r.set(t, settings)
	r.checkLedger(t, root, "unknown", "unknown", "committed", "committed", "committed")
}

func TestAResolverCannotDenyASuccessThatTheProxySaw(t *testing.T) {
	t.Parallel()
	var found atomic.Value
	var asked atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/resolve":
			fmt.Fprint(w, found.Load())
			asked.Add(1)
		case "/v1/jobs/1":
			fmt.Fprint(w, `{"state": "rejected"}`)
		}
	}), true)
	settings := followingJobs("/jobs/{id}")
	settings.Jobs.Refused = []string{"rejected"}
	r.set(t, settings)
	for last, want := range map[string]string{
		`{"outcome": "committed", "noJob": true}`:         "committed",
		`{"outcome": "committed", "body": "{\"id\": 1}"}`: "unknown",
	} {
		found.Store(`{"outcome": "failed"}`)
		root := r.root(t)
		request{line: "POST /orders", token: root.Token, key: "k"}.sendUntilTaken(t.Context(), r.proxies[0])
		for _, denial := range []string{"failed", "refused"} {
			found.Store(`{"outcome": "` + denial + `"}`)
			for before := asked.Load(); asked.Load() < before+2; root.RevokeAndBeHeldUp() {
				if len(root.OpenPermits()) == 0 {
					t.Fatalf("%s has ended the permit", denial)
				}
			}
		}
		found.Store(last)
		r.checkLedger(t, root, want)
	}
}

// The API makes a report on demand, at the URL that asks for it.
func TestAReadThatStartsAJobIsNoPollOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	var state atomic.Value
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if state.Load() != "done" {
			w.Header().Set("Location", r.URL.Path)
			w.WriteHeader(http.StatusAccepted)
		}
		fmt.Fprintf(w, `{"state": %q}`, state.Load())
	}), false)
	r.set(t, followingJobs("Location"))
	for range 2 {
		state.Store("running")
		root := r.root(t)
		q := request{line: "GET /reports/sales", token: root.Token}
		if a := q.send(t, r.proxies[0], ""); a.outcome() != "open" {
			t.Fatalf("got %v", a)
		}
		r.runsUntilDone(t, root, &state)
	}
}

func TestAPollAtAnotherNodeThatOutlastsItsJobHoldsNoRevoke(t *testing.T) {
	t.Parallel()
	var ended atomic.Bool
	release := make(chan struct{})
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost:
			w.Header().Set("Location", "/v1/jobs/1")
		case r.Header.Get("Rootfence-Attempt") != "": // The agent asks, and not the proxy.
			ended.Store(true)
			select {
			case <-release:
			case <-t.Context().Done():
			}
		case ended.Load():
			fmt.Fprint(w, `{"state": "done"}`)
			return
		}
		w.WriteHeader(http.StatusAccepted)
	}), false)
	r.set(t, followingJobs("Location"))
	root := r.root(t)
	request{line: "POST /exports", token: root.Token}.sendUntilTaken(t.Context(), r.proxies[0])
	polled := make(chan reply, 1)
	go func() {
		polled <- request{line: "GET /jobs/1", token: root.Token}.sendUntilTaken(t.Context(), r.proxies[1])
	}()
	localtest.Eventually(t, func() error {
		if open := root.OpenPermits(); !ended.Load() || len(open) != 1 {
			return fmt.Errorf("the open permits are %v", open)
		}
		return nil
	})
	close(release)
	<-polled
	r.checkLedger(t, root, "committed", "committed")
}

func TestAReadWithAParameterMoreIsNoPoll(t *testing.T) {
	t.Parallel()
	var state atomic.Value
	var firstIsDone atomic.Bool
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if state.Load() == "done" || r.URL.RawQuery == "" && firstIsDone.Load() {
			fmt.Fprint(w, `{"state": "done"}`)
			return
		}
		if r.URL.Query().Get("to") != "unnamed" {
			w.Header().Set("Location", r.URL.RequestURI())
		}
		w.WriteHeader(http.StatusAccepted)
	}), false)
	r.set(t, followingJobs("Location"))
	for _, second := range []string{"GET /export?to=partner", "GET /export?to=unnamed"} {
		state.Store("running")
		firstIsDone.Store(false)
		root := r.root(t)
		for _, line := range []string{"GET /export", second} {
			if a := (request{line: line, token: root.Token}).send(t, r.proxies[0], ""); a.outcome() != "open" {
				t.Fatalf("%s got %v", line, a)
			}
		}
		firstIsDone.Store(true)
		root.RevokeAndBeHeldUp()
		state.Store("done")
		r.checkLedger(t, root, "committed", "committed")
	}
}

func TestAnUploadThatIsCutShortMayStillStartAJob(t *testing.T) {
	t.Parallel()
	var state atomic.Value
	holds := newHolds(t)
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprintf(w, `{"state": %q}`, state.Load())
			return
		}
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 201 Created\r\nLocation: /v1/jobs/7\r\nContent-Length: 2\r\n\r\nok")
		holds.hold(r.URL.Path)
	}), false)
	r.set(t, followingJobs("Location"))
	state.Store("running")
	root, answered := r.root(t), make(chan reply, 1)
	q := request{line: "PUT /held", token: root.Token, body: strings.Repeat("x", 30<<20)}
	go func() { answered <- q.sendUntilTaken(t.Context(), r.proxies[0]) }()
	release := <-holds.arrived
	root.RevokeAndBeHeldUp()
	close(release)
	<-answered
	r.runsUntilDone(t, root, &state)
}

func TestAPollWithAnotherCredentialIsFollowedAsTheJobIs(t *testing.T) {
	t.Parallel()
	var state atomic.Value
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			w.Header().Set("Location", "/v1/jobs/7")
		}
		if state.Load() != "done" {
			w.WriteHeader(http.StatusAccepted)
		}
		fmt.Fprintf(w, `{"state": %q}`, state.Load())
	}), false)
	settings, root := followingJobs("Location"), r.root(t)
	r.set(t, settings)
	state.Store("running")
	request{line: "POST /", token: root.Token, key: "job"}.send(t, r.proxies[0], "")
	settings.CredentialFile = filepath.Join(t.TempDir(), "rotated")
	rotated := strings.Replace(credentials, secret, "the-rotated-secret", 1)
	must.Do(t, os.WriteFile(settings.CredentialFile, []byte(rotated), 0o600))
	r.set(t, settings)
	request{line: "GET /jobs/7", token: root.Token, key: "poll"}.send(t, r.proxies[1], "")
	state.Store("done")
	r.checkLedger(t, root, "committed", "committed")
}

func TestADeclaredTimeEndsNoRequestThatMayHaveStartedAJob(t *testing.T) {
	t.Parallel()
	holds := newHolds(t)
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		holds.hold(r.URL.Path)
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 202 Accepted\r\nLocation: /v1/jobs/7\r\nContent-Length: 9\r\n\r\n{")
	}), false)
	settings := followingJobs("Location")
	settings.Jobs.Never, settings.AllowHeaders = []string{"POST /orders"}, []string{"X-Tenant"}
	r.set(t, settings)
	r.declare(t, &apiv1.Declarations{FinishedWithinMs: 1})
	post := func(path, tenant string) *guardtest.Root {
		root := r.root(t)
		q := request{line: "POST " + path, token: root.Token, headers: []string{"X-Tenant: " + tenant}}
		if a := q.sendUntilTaken(t.Context(), r.proxies[0]); a.reason() != reason.OutcomeUnknown {
			t.Fatalf("got %v", a)
		}
		return root
	}
	held := []*guardtest.Root{
		post("/runs", "a"), post("/runs", strings.Repeat("a", 2000)), r.root(t), post("/orders", "a"),
	}
	go request{line: "POST /runs/held", token: held[2].Token}.sendUntilTaken(t.Context(), r.proxies[0])
	<-holds.arrived
	r.restartProxies(t)
	// This one shows that the time has run out.
	r.set(t, &apiv1.ProxySettings{AllowHeaders: settings.AllowHeaders})
	r.checkLedger(t, post("/orders", "a"), "unknown")
	for _, root := range held {
		root.RevokeAndBeHeldUp()
	}
}

func TestAnAnswerThatTheResolverFindsStillStartsItsJob(t *testing.T) {
	t.Parallel()
	var state, found atomic.Value
	var asked atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/resolve":
			asked.Add(1)
			fmt.Fprint(w, found.Load())
		case "/v1/jobs/7":
			fmt.Fprintf(w, `{"state": %q}`, state.Load())
		default:
			panic(http.ErrAbortHandler)
		}
	}), true)
	says := func(status int, body string) {
		found.Store(fmt.Sprintf(`{"outcome": "committed", "status": %d, "body": %q}`, status, body))
	}
	lose := func(where string, status int, body string) *guardtest.Root {
		r.set(t, followingJobs(where))
		state.Store("running")
		says(status, body)
		root := r.root(t)
		request{line: "POST /runs", token: root.Token, key: "k"}.sendUntilTaken(t.Context(), r.proxies[0])
		return root
	}
	isHeld := func(root *guardtest.Root) {
		t.Helper()
		for before := asked.Load(); asked.Load() < before+3; root.RevokeAndBeHeldUp() {
			if len(root.OpenPermits()) == 0 {
				t.Fatalf("after %s the permit has ended", found.Load())
			}
		}
	}
	for _, status := range []int{http.StatusAccepted, http.StatusOK} {
		root := lose("/jobs/{id}", status, `{"id": 7}`)
		isHeld(root)
		r.runsUntilDone(t, root, &state)
		retry := request{line: "POST /runs", token: root.Token, key: "k"}
		if a := retry.send(t, r.proxies[1], ""); a.status != status {
			t.Errorf("the retry got %v", a)
		}
	}
	bare := lose("/jobs/{id}", 0, "")
	isHeld(bare)
	found.Store(`{"outcome": "committed", "noJob": true}`)
	r.checkLedger(t, bare, "committed")
	root := lose("/jobs/{id}", http.StatusCreated, "made")
	isHeld(root)
	plain := followingJobs("/jobs/{id}")
	plain.Jobs.Never = []string{"POST /runs"}
	r.set(t, plain)
	r.checkLedger(t, root, "committed")
	const named = `{"outcome": "committed", "status": 202, "jobUrl": "/v1/jobs/7"}`
	root = lose("Location", http.StatusAccepted, `{"state": "running"}`)
	isHeld(root)
	says(http.StatusAccepted, `{"state": "done"}`)
	isHeld(root)
	state.Store("done")
	found.Store(named)
	r.checkLedger(t, root, "committed")
	for status, outcome := range map[string]string{"rejected": "refused", "broken": "unknown"} {
		root = lose("Location", http.StatusAccepted, `{"state": "running"}`)
		settings := followingJobs("Location")
		settings.Jobs.Refused, settings.Jobs.Unknown = []string{"rejected"}, []string{"broken"}
		r.set(t, settings)
		state.Store(status)
		found.Store(named)
		r.checkLedger(t, root, outcome)
	}
}

func TestTheOwnersWordEndsThePermitOfALongPath(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(echo), false)
	settings := followingJobs("/jobs/{id}")
	r.set(t, settings)
	long, longer := strings.Repeat("a", 300), strings.Repeat("a", 3000)
	plain, others := r.root(t), []*guardtest.Root{r.root(t), r.root(t)}
	for path, root := range map[string]*guardtest.Root{
		"/files/" + longer: plain, "/notes/" + long + "/title": plain,
		"/notes/" + long + "/export": others[0], "/notes/" + longer + "/export": others[1],
	} {
		q := request{line: "POST " + path + "?status=204", token: root.Token}
		if got := q.sendUntilTaken(t.Context(), r.proxies[0]); got.outcome() != "open" {
			t.Fatalf("%.20s got %v", path, got)
		}
	}
	settings.Jobs.Never = []string{"POST /files/*", "POST /notes/*/title", "POST /notes/*a"}
	r.set(t, settings)
	r.checkLedger(t, plain, "committed", "committed")
	for _, root := range others {
		root.RevokeAndBeHeldUp()
	}
}

func TestA202ThatIsTooLongToKeepHoldsUpNoSibling(t *testing.T) {
	t.Parallel()
	var requests atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requests.Add(1)
		w.WriteHeader(http.StatusAccepted)
		fmt.Fprint(w, strings.Repeat("x", 200_000))
	}), false)
	root := r.root(t)
	q := request{line: "POST /jobs", key: "k"}
	for _, name := range []string{"first", "sibling"} {
		q.token = root.Child(name, service)
		if got := q.send(t, r.proxies[0], ""); got.status != http.StatusAccepted {
			t.Errorf("the %s got %d", name, got.status)
		}
	}
	got := q.send(t, r.proxies[1], reason.AnswerUnavailable)
	if got.outcome() != "open" || got.header.Get("Rootfence-Upstream-Status") != "202" || requests.Load() != 2 {
		t.Errorf("after %d requests, the retry got %v", requests.Load(), got)
	}
	root.RevokeAndBeHeldUp()
}
