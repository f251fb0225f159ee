//go:build integration

package postgres

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/pgtest"
)

// longPause is the length of the fault, and synchronizes nothing.
const longPause = 20 * time.Second

// process is one process of the example.
type process struct {
	*pgtest.Program
	url string
}

func (r *rig) process() *process { return r.processAt(r.pg) }

func (r *rig) processAt(pg *pgtest.Database) *process {
	program := pg.Run(r.Cluster, "github.com/rootfence/rootfence/examples/postgres")
	return &process{program, program.Printed(`http://\S+/charges`)}
}

// charge asks once. The cents are also its key.
func (p *process) charge(ctx context.Context, carrier *apiv1.SpawnedCarrier, account string, cents int) error {
	request, err := http.NewRequestWithContext(
		ctx,
		http.MethodPost,
		p.url,
		strings.NewReader(fmt.Sprintf(`{"account": %q, "cents": %d}`, account, cents)),
	)
	if err != nil {
		return err
	}
	request.Header.Set("Rootfence-Token", carrier.Token)
	request.Header.Set("Idempotency-Key", fmt.Sprint(cents))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return reason.Reason(response.Header.Get(reason.Header)).Errorf("%s", body)
	}
	return err
}

// scene has a process whose charge waits at a gate, and another that is free to resolve it.
type scene struct {
	*rig
	holder, peer *process
	carrier      *apiv1.SpawnedCarrier
	gate         *pgtest.Gate
	answer       func() error
}

func inMidEffect(t *testing.T, table, condition string) *scene {
	r := start(t)
	s := &scene{
		rig:     r,
		holder:  r.process(),
		peer:    r.process(),
		carrier: r.Root("run", 1, service)[0],
		gate:    r.pg.Gate(table, condition),
	}
	s.answer = background(func() error { return s.holder.charge(r.Ctx, s.carrier, "acme", 100) })
	s.gate.Reached()
	return s
}

func (s *scene) acknowledge() {
	began := time.Now()
	s.Acknowledge("run")
	s.Logf("acknowledged in %v", time.Since(began).Round(time.Millisecond))
}

func TestAProcessStoppedInItsTransactionIsFencedAndCannotCommit(t *testing.T) {
	s := inMidEffect(t, "charges", "true")
	s.holder.Pause()
	awake := time.After(longPause)
	s.gate.Open()
	const holdingLocks = "SELECT count(*) FROM pg_stat_activity " +
		"WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL"
	s.pg.Await("1", holdingLocks)
	bystander := s.Root("bystander", 1, service)[0]
	behindItsLock := background(func() error { return s.peer.charge(s.Ctx, bystander, "acme", 7) })

	s.acknowledge()
	s.Certified("run", s.carrier, certificate.Rejected, 0)
	s.Want(s.peer.charge(s.Ctx, s.carrier, "acme", 100), reason.Revoked)
	<-awake
	s.pg.Want("1", holdingLocks)
	s.holder.Resume()

	if err := s.answer(); err == nil || !strings.Contains(err.Error(), "voided") {
		t.Errorf("the process woke and answered %v", err)
	}
	s.Must(behindItsLock())
	s.pg.Want("{7}", "SELECT array_agg(cents) FROM charges")
	s.pg.Want("7", "SELECT owed FROM accounts")
}

func TestAProcessStoppedBetweenItsRecordAndCommitIsFound(t *testing.T) {
	s := inMidEffect(t, "rootfence.attempts_v1", "NEW.committed")
	s.holder.Pause()
	awake := time.After(longPause)
	s.gate.Open()
	s.acknowledge()
	s.pg.Want("1", "SELECT count(*) FROM charges")
	s.Certified("run", s.carrier, certificate.AcceptedBeforeCut, 1)
	<-awake
	s.holder.Resume()
	s.Must(s.answer())
	s.Must(s.peer.charge(s.Ctx, s.carrier, "acme", 100))
	s.pg.Want("1", "SELECT count(*) FROM charges")
}

func TestTheServerCanFreeAStoppedProcessesLocks(t *testing.T) {
	r := start(t, "idle_in_transaction_session_timeout=2s")
	holder, peer, carrier := r.process(), r.process(), r.Root("run", 1, service)[0]
	gate := r.pg.Gate("charges", "true")
	var reached atomic.Bool
	answer := background(func() error {
		for {
			// On a machine that stalls, the server may end a transaction on its way to the gate.
			if err := holder.charge(r.Ctx, carrier, "acme", 100); reached.Load() || r.Ctx.Err() != nil {
				return err
			}
		}
	})
	gate.Reached()
	reached.Store(true)
	holder.Pause()
	gate.Open()
	r.Until("the peer has taken the key over", func() bool { return peer.charge(r.Ctx, carrier, "acme", 100) == nil })
	holder.Resume()
	r.Want(answer(), reason.Unavailable)
	r.pg.Want("100", "SELECT owed FROM accounts")
}

func TestAKilledProcessesKeyActsOnce(t *testing.T) {
	for table, condition := range map[string]string{"charges": "true", "rootfence.attempts_v1": "NEW.committed"} {
		t.Run(table, func(t *testing.T) {
			s := inMidEffect(t, table, condition)
			s.holder.Kill()
			s.gate.Open()
			s.Until(
				"the peer has the receipt",
				func() bool { return s.peer.charge(s.Ctx, s.carrier, "acme", 100) == nil },
			)
			s.acknowledge()
			s.pg.Want("{100}", "SELECT array_agg(cents) FROM charges")
			s.Certified("run", s.carrier, certificate.AcceptedBeforeCut, 1)
		})
	}
}

func TestARevokeWaitsWhileNoProcessCanResolve(t *testing.T) {
	s := inMidEffect(t, "charges", "true")
	s.peer.Kill()
	s.holder.Kill()
	s.gate.Open()
	s.Pending(fleet.Revocation("run"))
	s.process()
	s.acknowledge()
	s.Certified("run", s.carrier, certificate.Rejected, 0)
	s.pg.Want("0", "SELECT count(*) FROM charges")
}

func TestTheGuide(t *testing.T) {
	t.Parallel()
	guides.Run(t, "docs/guides/postgres.md", "DATABASE_URL="+pgtest.Start(t).URL)
}
