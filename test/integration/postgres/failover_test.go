//go:build integration

package postgres

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

func TestAPromotedStandbyDoesNotVoidAHolderOnTheOldPrimary(t *testing.T) {
	r := start(t)
	holder, carrier := r.process(), r.Root("run", 1, service)[0]
	standby, gate := r.pg.StartStandby(), r.pg.Gate("charges", "true")
	answer := background(func() error { return holder.charge(r.Ctx, carrier, "acme", 100) })
	gate.Reached()
	holder.Pause()
	gate.Open()
	standby.Promote()
	peer := r.processAt(standby)

	r.Pending(fleet.Revocation("run"))
	peer.Printed("was admitted for another database")
	r.Pending(fleet.Revocation("run"))
	standby.Want("0", "SELECT count(*) FROM rootfence.attempts_v1 WHERE service <> ''") // One row is its identity.

	// The holder races its own process's resolver, whose void on the old primary does stop it.
	holder.Resume()
	bucket, charges := certificate.Rejected, uint64(0)
	if answer() == nil {
		bucket, charges = certificate.AcceptedBeforeCut, 1
	}
	r.Acknowledge("run")
	r.Certified("run", carrier, bucket, charges)
	r.pg.Want(strconv.FormatUint(charges, 10), "SELECT count(*) FROM charges")
}

func TestAPromotedStandbyFindsWhatReachedItAndDeniesNothing(t *testing.T) {
	r := start(t)
	standby, old := r.pg.StartStandby(), r.open(r.pg.Pool)
	scope := old.Transaction(pgx.TxOptions{}, nil).(guard.Scoped).VoidScope()
	r.Must(r.act(old, "replicated", note("replicated")))
	r.resolves(old, "void", ident.Failed)
	standby.Await("2", "SELECT count(*) FROM rootfence.attempts_v1 WHERE service <> ''")
	standby.Promote()
	r.Must(r.act(old, "left behind", note("left behind")))

	db := r.open(standby.Pool)
	outcomes := map[string]ident.Outcome{"replicated": ident.Committed, "void": ident.Failed, "left behind": 0}
	for id, want := range outcomes {
		found, err := db.Resolve(r.Ctx, guard.Attempt{ID: id, VoidScope: scope})
		if found.Outcome != want || (err != nil) != (want == 0) {
			t.Errorf("%s resolves as %q (%v), want %q", id, found.Outcome, err, want)
		}
	}
}

func TestAProcessFollowsAFailoverAndCommitsOnlyWhereItWasAdmitted(t *testing.T) {
	r := start(t)
	standby, carrier := r.pg.StartStandby(), r.Root("run", 1, service)[0]
	var failedOver atomic.Bool
	pool := r.pg.Connect(func(c *pgxpool.Config) {
		dial, port := c.ConnConfig.DialFunc, standby.Pool.Config().ConnConfig.Port
		c.ConnConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			if failedOver.Load() {
				address = net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port)))
			}
			return dial(ctx, network, address)
		}
	})
	db := r.open(pool)
	admitted := guard.Effect{Token: carrier.Token, Key: "k", VoidScope: scopeOf(db)}
	standby.Promote()
	failedOver.Store(true)
	pool.Reset()

	// A resolver on the old primary could have voided this attempt.
	_, err := db.Do(r.Ctx, admitted, pgx.TxOptions{}, note("admitted for the old primary"))
	r.Want(err, reason.Unavailable)
	_, err = r.do(db, carrier, "k", note("admitted for the new"))
	r.Must(err)
	standby.Want(`{"admitted for the new"}`, "SELECT array_agg(body) FROM notes")
	r.Acknowledge("run")
	r.Certified("run", carrier, certificate.AcceptedBeforeCut, 1)
}

func TestARestartedServerStillVoidsItsAttempts(t *testing.T) {
	r := start(t)
	db := r.open(r.pg.Pool)
	scope := db.Transaction(pgx.TxOptions{}, nil).(guard.Scoped).VoidScope()
	r.Must(r.pg.Crash(r.Ctx))
	r.Until("the attempt is void", func() bool {
		found, _ := db.Resolve(r.Ctx, guard.Attempt{ID: "a", VoidScope: scope})
		return found.Outcome == ident.Failed
	})
}

func TestAnEffectOutsideTheDatabaseIsNotVoided(t *testing.T) {
	r := start(t)
	db := r.open(r.pg.Pool)
	// The second is meant for another resolver of the same service.
	for root, voidable := range map[string]bool{"plain": false, "voidable": true} {
		carrier := r.Root(root, 1, service)[0]
		effect := guard.Effect{Token: carrier.Token, Key: "k", Voidable: voidable}
		mail := func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
			r.Pending(fleet.Revocation(root))
			return guard.Result{}, nil
		}
		_, err := db.Guard().Do(r.Ctx, effect, guard.Func(mail))
		r.Must(err)
		r.Acknowledge(root)
		r.Certified(root, carrier, certificate.AcceptedBeforeCut, 1)
	}
	r.pg.Want("0", "SELECT count(*) FROM rootfence.attempts_v1 WHERE service <> ''")
}
