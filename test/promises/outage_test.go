package promises

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

// start isolates the services, so that one can fail alone.
func start(t *testing.T) *fleet.Fleet {
	return startWith(t, local.Spec{Shards: 3, Partitions: 2, Isolate: true})
}

func startWith(t *testing.T, spec local.Spec) *fleet.Fleet {
	spec.Services = fleet.StandIns(fleet.Services...)
	return fleet.Start(t, spec)
}

// inBothLayouts runs a test on shared sinks, which is the default, and on isolated services.
func inBothLayouts(t *testing.T, shards, partitions int, test func(*testing.T, *fleet.Fleet)) {
	for name, isolate := range map[string]bool{"shared": false, "isolated": true} {
		t.Run(name, func(t *testing.T) {
			test(t, startWith(t, local.Spec{Shards: shards, Partitions: partitions, Isolate: isolate}))
		})
	}
}

// distinct names each node once, since services may share them.
func distinct(nodes ...string) []string { return slices.Compact(slices.Sorted(slices.Values(nodes))) }

// Each node is paused in turn, so one of them leads the carrier's partition when it is.
func TestP1APausedSinkCommitsNothingWhenItWakes(t *testing.T) { inBothLayouts(t, 3, 2, pauseEachSink) }

func pauseEachSink(t *testing.T, f *fleet.Fleet) {
	for _, node := range f.Nodes("tickets") {
		root := "paused-" + node
		carrier := f.Root(root, 1, "tickets")[0]
		_, err := f.SettledAt(node, "tickets", fleet.Effect(carrier, "before"))
		f.Must(err)

		f.Must(f.Cluster.Pause(node))
		waiting := f.Send(node, "tickets", fleet.Effect(carrier, "waiting"))
		f.Acknowledge(root)
		f.Must(f.Cluster.Resume(node))

		if _, err := waiting(); err == nil {
			t.Fatalf("%s committed an effect after the acknowledgement", node)
		}
		_, err = f.SettledAt(node, "tickets", fleet.Effect(carrier, "waiting"))
		f.Want(err, reason.Revoked)
		if got := f.Certificate(root).Carriers[0]; got.Accepted != 1 {
			t.Fatalf("the certificate says %+v", got)
		}
		f.Must(f.Cluster.WaitReady(f.Ctx))
	}
}

func TestP2SinksRefuseALeaseAfterLosingTheAuthority(t *testing.T) {
	inBothLayouts(t, 3, 2, pauseTheAuthority)
}

func pauseTheAuthority(_ *testing.T, f *fleet.Fleet) {
	carrier := f.Root("run", 1, fleet.Services...)[0]
	f.Each(f.Cluster.Pause, f.Nodes("authority")...)
	time.Sleep(f.Lease())

	for _, service := range fleet.Services {
		f.StaleEverywhere(service, fleet.Effect(carrier, "k"))
	}
	f.Each(f.Cluster.Resume, f.Nodes("authority")...)
	for _, service := range fleet.Services {
		_, err := f.Client.Commit(f.Ctx, service, fleet.Effect(carrier, "k"))
		f.Must(err)
	}
}

func TestP3NothingIsLostWhenEveryNodeIsKilled(t *testing.T) { inBothLayouts(t, 3, 2, killEveryNode) }

func killEveryNode(t *testing.T, f *fleet.Fleet) {
	var carriers []*apiv1.SpawnedCarrier
	receipts := map[string]string{}
	for i := range 8 {
		carrier := f.Root(fmt.Sprint("run-", i), 1, fleet.Services...)[0]
		carriers = append(carriers, carrier)
		for _, service := range fleet.Services {
			reply, err := f.Client.Commit(f.Ctx, service, fleet.Effect(carrier, "k"))
			f.Must(err)
			receipts[carrier.Id+service] = reply.Receipt.Id
		}
	}
	f.Acknowledge("run-0")
	envelope := f.Envelope("run-0")

	all := distinct(slices.Concat(f.Nodes("authority"), f.Nodes("tickets"), f.Nodes("mail"))...)
	f.Each(f.Cluster.Kill, all...)
	f.Each(f.Cluster.Restart, all...)

	for _, service := range fleet.Services {
		for _, carrier := range carriers {
			reply, err := f.Client.Commit(f.Ctx, service, fleet.Effect(carrier, "k"))
			if err != nil || !reply.Replayed || reply.Receipt.Id != receipts[carrier.Id+service] {
				t.Errorf("%s at %s got %v, %v", carrier.Id, service, reply, err)
			}
		}
		_, err := f.Client.Commit(f.Ctx, service, fleet.Effect(carriers[0], "new"))
		f.Want(err, reason.Revoked)
	}
	if f.Envelope("run-0") != envelope {
		t.Error("the certificate changed")
	}
}

func TestP5AnUnreachableServiceDelaysTheAcknowledgement(t *testing.T) {
	f := start(t)
	f.Root("reaches-mail", 1, fleet.Services...)
	f.Root("tickets-only", 1, "tickets")
	f.Each(f.Cluster.Pause, f.Nodes("mail")...)

	f.Pending(fleet.Revocation("reaches-mail"))
	f.Acknowledge("tickets-only")
	f.Until("only mail is waited for", func() bool {
		c := f.Certificate("reaches-mail")
		if c.Final || c.Carriers[0].Bucket != certificate.Indeterminate {
			t.Fatalf("with mail paused, the certificate says %+v", c.Carriers[0])
		}
		return len(c.WaitingOn) == 1 && c.WaitingOn[0].Service == "mail"
	})

	f.Each(f.Cluster.Resume, f.Nodes("mail")...)
	f.Acknowledge("reaches-mail")
	if c := f.Certificate("reaches-mail"); c.Verdict != certificate.VerdictQuiescent {
		t.Fatalf("the verdict is %s", c.Verdict)
	}
}
