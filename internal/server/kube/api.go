// Package kube has the parts of the Helm chart that talk to Kubernetes: the keeper of the cluster's directory,
// the bootstrap of a node, and the attester of exits.
//
// It calls only the API server that it is given. Only a process that has just drawn a cluster's keys lets nodes
// bootstrap, and only a kubelet's own report counts as an exit.
package kube

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	callTimeout = 15 * time.Second
	// pollInterval is the pause before work is tried again, or looked for again.
	pollInterval = 500 * time.Millisecond
)

var (
	errNotFound = errors.New("not found")
	errConflict = errors.New("another writer came first")
)

// API is a client of one namespace of a Kubernetes API server.
type API struct {
	url, namespace, tokenFile string
	http                      *http.Client
}

// NewAPI takes the directory in which a Pod has its ServiceAccount's token, ca.crt and namespace.
func NewAPI(url, accountDir string) (*API, error) {
	if !strings.HasPrefix(url, "https://") {
		return nil, fmt.Errorf("the API server's URL is %q; give one that begins with https://", url)
	}
	authorities, caErr := os.ReadFile(filepath.Join(accountDir, "ca.crt"))
	namespace, err := os.ReadFile(filepath.Join(accountDir, "namespace"))
	if err := errors.Join(caErr, err); err != nil {
		return nil, fmt.Errorf("run this in a Pod that has a ServiceAccount's files: %w", err)
	}
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(authorities)
	return &API{
		url: url, namespace: string(bytes.TrimSpace(namespace)), tokenFile: filepath.Join(accountDir, "token"),
		http: &http.Client{
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
			Transport: &http.Transport{
				TLSClientConfig: &tls.Config{RootCAs: pool}, TLSHandshakeTimeout: callTimeout, ForceAttemptHTTP2: true,
				HTTP2: &http.HTTP2Config{SendPingTimeout: callTimeout}, // A watch must notice a server that is gone.
			},
		},
	}, nil
}

// Call sends body to a path in the namespace, such as "pods/NAME", and decodes the answer. Either may be nil.
// The body of a PATCH is a JSON merge patch. After an error, a change may or may not have been made.
func (a *API) Call(ctx context.Context, method, path string, body, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stream, err := a.open(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer stream.Close()
	return json.NewDecoder(stream).Decode(&answer)
}

func (a *API) open(ctx context.Context, method, path string, body any) (io.ReadCloser, error) {
	var content bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&content).Encode(body); err != nil {
			return nil, err
		}
	}
	token, tokenErr := os.ReadFile(a.tokenFile) // The kubelet renews it.
	request, err := http.NewRequestWithContext(ctx, method, a.url+"/api/v1/namespaces/"+a.namespace+"/"+path, &content)
	if err := errors.Join(tokenErr, err); err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(token)))
	request.Header.Set("User-Agent", "rootfence")
	request.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := a.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, nil
	}
	defer response.Body.Close()
	return nil, fmt.Errorf("%s %s: %w", method, path, refusal(response))
}

func refusal(response *http.Response) error {
	var status struct{ Reason, Message string }
	_ = json.NewDecoder(response.Body).Decode(&status) // An intermediary's answer has only its HTTP status.
	switch status.Reason {
	case "NotFound":
		return errNotFound
	case "Conflict", "AlreadyExists":
		return errConflict
	}
	return fmt.Errorf("%s: %s", response.Status, status.Message)
}
