//go:build integration

package s3

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/archivestory"
	"github.com/rootfence/rootfence/test/fleet"
)

// behindABadBalancer returns the location as reached through a proxy that is slow, and fails some requests.
func (store *server) behindABadBalancer(t *testing.T, location string) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: store.address})
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(60 * time.Millisecond)
		switch draw := rand.IntN(100); {
		case draw < 2:
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		case draw < 4:
			http.NotFound(w, r)
		default:
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(balancer.Close)
	return strings.Replace(location, "http://"+store.address, balancer.URL, 1)
}

func (store *server) restoresThroughABadBalancer(t *testing.T) {
	const batches = 40
	location := store.newLocation()
	s := archivestory.Begin(t, location)
	s.Restart()
	// Each row is in a batch of its own, since the one before it is in the archive already.
	for i := range uint64(batches) {
		s.Commit("payments", archivestory.Deposit(s.Live, fmt.Sprint(i)))
		s.Until("the archive has the row", func() bool { return s.Check().Rows == 3+i })
	}
	s.Must(errors.Join(s.Cluster.Crashes(), s.Cluster.Stop()))

	next := fleet.Start(t, local.Spec{RestoreFrom: store.behindABadBalancer(t, location), RestoreWithoutClaim: true})
	keys, began := map[string]bool{}, time.Now()
	for row, err := range next.Client.Acceptances(next.Ctx, fleet.First("live")) {
		next.Must(err)
		keys[row.Key] = true
	}
	if t.Logf("the export took %v", time.Since(began)); len(keys) != batches+1 {
		t.Errorf("the lost root had %d rows, and its export has %d", batches+1, len(keys))
	}
}
