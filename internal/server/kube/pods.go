package kube

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
)

type pod struct {
	Metadata struct {
		Name, UID, ResourceVersion string
		ManagedFields              []fieldWriter
	}
	Spec struct {
		NodeName                   string
		Containers, InitContainers []struct{}
	}
	Status struct {
		Phase                                    string
		ContainerStatuses, InitContainerStatuses []containerStatus
	}
}

// fieldWriter is the API server's record of the fields that one program was the last to change.
type fieldWriter struct {
	Manager  string
	FieldsV1 struct {
		Status struct {
			Phase *struct{} `json:"f:phase"`
		} `json:"f:status"`
	}
}

type containerStatus struct {
	State struct{ Terminated *struct{ Reason string } }
}

// hasExited reports whether the Pod's kubelet has said that all its containers have ended, and that none will restart.
func (p *pod) hasExited() bool {
	// The controller manager also marks a Pod as failed, when its machine is given up. A container of that Pod may
	// have been between a crash and its restart when the machine was cut off.
	byKubelet := func(w fieldWriter) bool { return w.Manager == "kubelet" && w.FieldsV1.Status.Phase != nil }
	// A kubelet makes up a termination with this reason for a container of which the runtime has told it nothing.
	mayRun := func(c containerStatus) bool {
		return c.State.Terminated == nil || c.State.Terminated.Reason == "ContainerStatusUnknown"
	}
	statuses := slices.Concat(p.Status.ContainerStatuses, p.Status.InitContainerStatuses)
	return (p.Status.Phase == "Succeeded" || p.Status.Phase == "Failed") &&
		slices.ContainsFunc(p.Metadata.ManagedFields, byKubelet) &&
		len(statuses) == len(p.Spec.Containers)+len(p.Spec.InitContainers) && !slices.ContainsFunc(statuses, mayRun)
}

// podWatch sees every state of the namespace's Pods, also one that a deletion follows at once.
type podWatch struct {
	api *API
	see func(*pod)
	log *slog.Logger
	// version is how far it has come, or "" if it has to begin with a list.
	version string
}

// follow returns when the API server ends the stream. The next call goes on from there.
func (w *podWatch) follow(ctx context.Context) error {
	if w.version == "" {
		var list struct {
			Metadata struct{ ResourceVersion string }
			Items    []pod
		}
		if err := w.api.Call(ctx, http.MethodGet, "pods", nil, &list); err != nil {
			return err
		}
		for i := range list.Items {
			w.see(&list.Items[i])
		}
		w.version = list.Metadata.ResourceVersion
		w.log.Info("watching the Pods")
	}
	const path = "pods?watch=true&allowWatchBookmarks=true&timeoutSeconds=300&resourceVersion="
	stream, err := w.api.open(ctx, http.MethodGet, path+url.QueryEscape(w.version), nil)
	if err != nil {
		return err
	}
	defer stream.Close()
	for events := json.NewDecoder(stream); ; {
		var event struct {
			Type   string
			Object pod
		}
		// The object of an error is no Pod, and the decoder then still fills in the type.
		switch err := events.Decode(&event); {
		case event.Type == "ERROR":
			w.version = ""
			return errors.New("the API server cannot continue the watch, so an exit may have been missed")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		w.see(&event.Object)
		w.version = event.Object.Metadata.ResourceVersion
	}
}
