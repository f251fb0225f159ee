package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

// Each run is a random storm with a webhook. Two senders share each queue, as a leader and a deposed one would.
func TestWebhookScripts(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			if failure := play(drawPlan(random), random, nil, stormWithWebhook).Failure; failure != nil {
				t.Fatal(failure)
			}
		})
	}
}

func stormWithWebhook(w *world) {
	announced, over := map[ident.Root]bool{}, false
	for _, shard := range w.layout.Shards {
		insist(w, shard.ID, &pb.Subscribe{Revision: 1, Webhooks: []uint64{1}})
		for _, retries := range []bool{false, false, true, true} {
			w.spawn(func() {
				for ; !over; w.sleep(w.between(10*ms, 300*ms)) {
					w.sendEvents(shard.ID, retries, announced)
				}
			})
		}
	}
	w.storm()
	w.heal()
	for _, root := range slices.Clone(w.history.Roots) {
		w.revokeToTheEnd(root)
		w.persist(fmt.Sprint("the event of ", root), func() bool { return announced[root.ID] })
	}
	over = true
}

// sendEvents gives a page to a receiver that is slow, and refuses a third.
func (w *world) sendEvents(shard topology.GroupID, retries bool, announced map[ident.Root]bool) {
	page, err := call(w, shard, &pb.ReadEvents{Webhook: 1, Retries: retries})
	if err != nil || len(page.Events) == 0 {
		return
	}
	sent := &pb.EventsSent{Webhook: 1, Retries: retries, Next: page.First + uint64(len(page.Events))}
	for i, encoded := range page.Events {
		event := &pb.Event{}
		must(proto.Unmarshal(encoded, event))
		if w.chance(0.33) {
			sent.Failed = append(sent.Failed, page.First+uint64(i))
		} else if event.Type == "certificate.final" {
			announced[ident.NewRoot(event.Revocation.Root, event.Revocation.Epoch)] = true
		}
	}
	w.sleep(w.between(ms, time.Second))
	w.retry(func() bool {
		_, err := call(w, shard, sent)
		return err == nil
	})
}

func TestObserveScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{{"marks come late, and the shard loses power", three, marksComeLate}})
}

func marksComeLate(w *world) {
	shard := w.layout.Shards[0].ID
	mark := func(period uint64, ended bool) {
		insist(w, shard, &pb.MarkObserved{Service: mail, Period: period, Ended: ended})
		w.blackout()
	}
	expectObserved := func(root *history.Root) {
		w.revokeToTheEnd(root)
		epoch := &apiv1.RootEpoch{Root: root.ID.Name(), Epoch: root.ID.Epoch()}
		state := insist(w, shard, &pb.Await{Roots: []*apiv1.RootEpoch{epoch}}).Revocations[0]
		if !slices.Contains(state.Observed, mail) {
			history.Violate(history.Truthful, "%s is called fully fenced, and %s was observed in its life", root, mail)
		}
	}
	across, _ := w.agent()
	mark(1, false)
	mark(1, true)
	expectObserved(across)
	mark(2, false)
	mark(1, true)
	within, _ := w.agent()
	expectObserved(within)
}
