package kube

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
)

// files has the contents of files, or of a Secret, by their names.
type files map[string][]byte

func (f files) equal(other files) bool { return maps.EqualFunc(f, other, bytes.Equal) }

type secret struct {
	Metadata struct {
		Name            string            `json:"name"`
		UID             string            `json:"uid,omitempty"`
		ResourceVersion string            `json:"resourceVersion,omitempty"`
		Labels          map[string]string `json:"labels,omitempty"`
	} `json:"metadata"`
	Data files `json:"data"`
}

func (s *secret) exists() bool { return s.Metadata.UID != "" }

// Release is one installation of the chart. Helm does not own its Secrets, so they outlive `helm uninstall`.
type Release struct {
	*API
	Name string
}

// The names of a release's Secrets end with these.
const (
	directorySecret = "directory"
	ticketsSecret   = "bootstrap"
	authoritySecret = "authority"
	sinkSecret      = "sink"
	edgeSecret      = "edge"
	attesterSecret  = "attester"
	operatorSecret  = "operator"
	trustSecret     = "trust"
)

// read returns one of the release's Secrets, which need not exist.
func (r Release) read(ctx context.Context, name string) (*secret, error) {
	s := new(secret)
	s.Metadata.Name = r.Name + "-" + name
	s.Metadata.Labels = map[string]string{"app.kubernetes.io/name": "rootfence", "app.kubernetes.io/instance": r.Name}
	if err := r.Call(ctx, http.MethodGet, "secrets/"+s.Metadata.Name, nil, s); !errors.Is(err, errNotFound) {
		return s, err
	}
	return s, nil
}

// write gives s that data. It returns errConflict if the Secret has changed since it was read or written.
func (r Release) write(ctx context.Context, s *secret, data files) error {
	if s.exists() && s.Data.equal(data) {
		return nil
	}
	method, path := http.MethodPost, "secrets"
	if s.exists() {
		method, path = http.MethodPatch, "secrets/"+s.Metadata.Name
	}
	change, written := secret{Metadata: s.Metadata, Data: files{}}, secret{}
	for name := range s.Data {
		change.Data[name] = nil // A patch deletes what is null.
	}
	maps.Copy(change.Data, data)
	err := r.Call(ctx, method, path, change, &written)
	if err == nil {
		*s = written
	}
	return err
}
