package kube

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
)

const (
	attestInterval = 2 * time.Second
	// An exit is remembered for this many answers of the whole cluster, since a Pod's last request may arrive late.
	rememberedRounds = 150
)

// Attester tells the cluster which of its silent holders were in Pods that have exited.
type Attester struct {
	API    *API
	Attest func(context.Context, *apiv1.AttestExitRequest) (*apiv1.AttestExitResponse, error)
	Log    *slog.Logger

	mu    sync.Mutex
	exits map[string]*exit // by the Pods' UIDs
}

type exit struct {
	note   string
	rounds int
}

// Run works until ctx ends.
func (a *Attester) Run(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() {
		watch := podWatch{api: a.API, see: a.see, log: a.Log}
		for ; ctx.Err() == nil; pause.For(ctx, pollInterval) {
			_ = persist(ctx, a.Log, "cannot watch the Pods", func() error { return watch.follow(ctx) })
		}
	})
	pause.Every(ctx, attestInterval, func() {
		_ = persist(ctx, a.Log, "cannot attest yet", func() error { return a.round(ctx) })
	})
}

func (a *Attester) see(p *pod) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.exits == nil {
		a.exits = map[string]*exit{}
	}
	if p.hasExited() {
		a.exits[p.Metadata.UID] = &exit{note: fmt.Sprintf("the kubelet of %s reported the Pod %s as %s",
			p.Spec.NodeName, p.Metadata.Name, p.Status.Phase)}
	}
}

func (a *Attester) round(ctx context.Context) error {
	a.mu.Lock()
	maps.DeleteFunc(a.exits, func(_ string, e *exit) bool { return e.rounds >= rememberedRounds })
	exits := maps.Clone(a.exits)
	a.mu.Unlock()
	if len(exits) == 0 {
		return nil
	}
	listed, err := a.Attest(ctx, &apiv1.AttestExitRequest{})
	for _, uid := range listed.GetSilent() {
		if e := exits[uid]; e != nil {
			a.Log.Info("attesting an exit", "pod", uid, "note", e.note)
			_, failure := a.Attest(ctx, &apiv1.AttestExitRequest{Containers: []string{uid}, Note: e.note})
			err = errors.Join(err, failure)
		}
	}
	if err == nil && len(listed.Unreachable) == 0 {
		for _, e := range exits {
			e.rounds++
		}
	}
	return err
}
