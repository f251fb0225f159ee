package httpguard_test

import (
	"bufio"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/drill/fault"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

func TestAStalledEdgeMasksTheSecretsThatItMissed(t *testing.T) {
	t.Parallel()
	network := must.Get(fault.StartProxy())
	defer network.Close()
	api, held := &quoter{}, newHolds(t)
	r := newRigOn(t, local.Spec{Edges: 1, PeerProxy: network.Address()}, http.HandlerFunc(
		func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			held.hold(string(body))
			api.ServeHTTP(w, r)
		}), false)
	root, edge := r.root(t), r.File.Edges[0].Name
	route := func(isUp bool) func(string) error {
		return func(string) error {
			network.Route(func(a, b string) bool { return isUp || a != edge && b != edge })
			return nil
		}
	}
	keyFile := func(*testing.T) []byte { return []byte("Authorization: Bearer " + rand.Text()) }
	for _, stall := range []struct {
		name       string
		begin, end func(edge string) error
		file       func(*testing.T) []byte
	}{
		{"was paused, and missed keys", r.Pause, r.Resume, keyFile},
		{"was cut off, and missed access tokens", route(false), route(true), oauthFile},
	} {
		call := request{line: "POST /a", token: root.Token}
		call.send(t, r.edges[0], "")
		release, answer := held.begin(t.Context(), r.root(t), r.edges[0])
		must.Do(t, stall.begin(edge))
		// The first secret is in the answer to a poll that the edge had open.
		for range 2 {
			before := api.count()
			must.Do(t, os.WriteFile(r.credentialFile, stall.file(t), 0o600))
			localtest.Eventually(t, func() error {
				if call.send(t, r.proxies[0], ""); api.count() == before {
					return errors.New("the node sends the old secret")
				}
				return nil
			})
		}
		release()
		must.Do(t, stall.end(edge))
		if a := <-answer; a.status != http.StatusOK || api.isQuotedIn(a.body) {
			t.Errorf("an edge that %s answered %d %s", stall.name, a.status, a.body)
		}
	}
}

// The two that are cut off still reach each other.
func TestACutOffNodeAndItsEdgeShowNoSecretThatTheyMissed(t *testing.T) {
	t.Parallel()
	network := must.Get(fault.StartProxy())
	defer network.Close()
	api, held := &quoter{}, newHolds(t)
	var quoted sync.WaitGroup
	r := newRigOn(t, local.Spec{Edges: 1, PeerProxy: network.Address()}, http.HandlerFunc(
		func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			held.hold(string(body))
			api.ServeHTTP(w, r)
			if len(body) > 0 {
				w.(http.Flusher).Flush()
				quoted.Done()
			}
		}), false)
	call := request{line: "POST /a", token: r.root(t).Token}
	var releases []func()
	var answers []<-chan reply
	for _, proxy := range []string{r.proxies[1], r.edges[0]} {
		call.send(t, proxy, "")
		quoted.Add(1)
		release, answer := held.begin(t.Context(), r.root(t), proxy)
		releases, answers = append(releases, release), append(answers, answer)
	}
	isApart := func(name string) bool { return name == r.nodes[1] || name == r.File.Edges[0].Name }
	network.Route(func(a, b string) bool { return isApart(a) == isApart(b) })
	must.Do(t, os.WriteFile(r.credentialFile, oauthFile(t), 0o600))
	localtest.Eventually(t, func() error {
		if call.send(t, r.proxies[0], ""); api.count() == 1 {
			return errors.New("the node sends the old secret")
		}
		return nil
	})
	for _, release := range releases {
		release()
	}
	quoted.Wait()
	network.Route(func(_, _ string) bool { return true })
	for i, answer := range answers {
		if a := <-answer; a.status != http.StatusOK || api.isQuotedIn(a.body) {
			t.Errorf("proxy %d answered %d %s", i, a.status, a.body)
		}
	}
}

// A service that allows only some calls has the whole body read before it is sent, so the caller chooses the moment.
func TestARequestThatOutwaitsObserveModeIsNotSent(t *testing.T) {
	t.Parallel()
	api := &quoter{}
	r := newRigOn(t, local.Spec{Edges: 1}, api, false)
	r.set(t, &apiv1.ProxySettings{Allow: []string{"POST /a"}})
	edge := r.File.Edges[0]
	for _, proxy := range []string{edge.URL, r.proxies[0]} {
		r.observe(t)
		late := request{line: "POST /a", host: service, body: "late"}
		late.send(t, proxy, "")
		late.headers = []string{"Expect: 100-continue", "Authorization: " + proxy}
		conn := must.Get(net.Dial("tcp", strings.TrimPrefix(proxy, "http://")))
		defer conn.Close()
		answers := bufio.NewReader(conn)
		statusAfter := func(text string) int {
			must.Get(io.WriteString(conn, text))
			return must.Get(http.ReadResponse(answers, nil)).StatusCode //nolint:bodyclose // Its connection is.
		}
		if status := statusAfter(strings.TrimSuffix(late.text(), late.body)); status != http.StatusContinue {
			t.Fatalf("%s answered the head with %d", proxy, status)
		}
		must.Do(t, r.Pause(edge.Name))
		r.endObserving(t)
		must.Do(t, r.Resume(edge.Name))
		if status := statusAfter(late.body); status != http.StatusUnauthorized || api.count() != 1 {
			t.Errorf("%s answered %d, and the API has had %d callers", proxy, status, api.count())
		}
	}
}
