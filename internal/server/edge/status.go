package edge

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/rootfence/rootfence/internal/base/release"
)

const (
	healthPath = "/healthz"
	readyPath  = "/readyz"

	askTimeout = 2 * time.Second
	maxStatus  = 1 << 20
)

// Status is what an edge says of itself at /healthz. It needs no key.
type Status struct {
	Name    string `json:"name"`
	Release string `json:"release"`
	// Authorities is the stage of the CAs' rotation that it runs with.
	Authorities string `json:"authorities"`
	// Waits says why it is not ready, and Problems what it needs of an operator.
	Waits    []string `json:"waits,omitempty"`
	Problems []string `json:"problems,omitempty"`
}

// waits leaves out a group that is down. Every edge would report it, and a balancer would then drop them all.
func (e *edge) waits() (waits []string) {
	if e.life.Err() != nil {
		waits = append(waits, "the edge is stopping")
	}
	if e.uplink.isCutOff(e.uplink.HasLostMostNodes()) {
		waits = append(waits, "no node answers the edge, or only nodes that are cut off themselves")
	}
	return waits
}

// serveReadiness answers 200, or 503 with a line for each thing that the edge waits for.
func (e *edge) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	if waits := e.waits(); len(waits) > 0 {
		http.Error(w, strings.Join(waits, "\n"), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

// serveHealth answers 200 for as long as the process works, since a restart would not bring the nodes back.
func (e *edge) serveHealth(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(Status{ // It fails only when the caller has gone.
		Name: e.config.Name, Release: release.Version, Authorities: e.config.Keys.Stage,
		Waits: e.waits(), Problems: e.problems(),
	})
}

// Ask returns the status of the edge at a URL.
func Ask(ctx context.Context, url string, security *tls.Config) (*Status, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+healthPath, nil)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: security, DisableKeepAlives: true, Proxy: http.ProxyFromEnvironment}
	reply, err := (&http.Client{Timeout: askTimeout, Transport: transport}).Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	status := new(Status)
	if json.NewDecoder(io.LimitReader(reply.Body, maxStatus)).Decode(status) != nil || status.Name == "" {
		return nil, fmt.Errorf("something other than an edge answers, with %q", reply.Status)
	}
	return status, nil
}
