//go:build integration

package postgres

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/pgtest"
)

// asleep starts an effect that stops in its transaction. The function that it returns wakes it.
func (r *rig) asleep(db *pgguard.DB, carrier *apiv1.SpawnedCarrier, key string) (wake func() error) {
	reached := make(chan struct{})
	sleep, release := context.WithCancel(r.Ctx)
	wait := background(func() error {
		_, err := r.do(db, carrier, key, held(note(key), reached, sleep.Done()))
		return err
	})
	<-reached
	return func() error {
		release()
		return wait()
	}
}

// bothHosts is a pool that names two servers, and wants the one that takes writes.
func (r *rig) bothHosts(standby *pgtest.Database) *pgxpool.Pool {
	return r.pg.Connect(func(c *pgxpool.Config) {
		second := standby.Pool.Config().ConnConfig
		c.ConnConfig.Fallbacks = []*pgconn.FallbackConfig{{Host: second.Host, Port: second.Port}}
		c.ConnConfig.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	})
}

func (r *rig) failOverLeavingTheOldPrimaryReadOnly(standby *pgtest.Database) {
	standby.Promote()
	r.pg.Exec("ALTER SYSTEM SET default_transaction_read_only = on")
	r.pg.Exec("SELECT pg_reload_conf()")
	r.pg.Await("on", "SELECT current_setting('default_transaction_read_only')")
}

func TestAResolverLeavesAReadOnlyOldPrimary(t *testing.T) {
	r := start(t)
	standby, carrier := r.pg.StartStandby(), r.Root("run", 1, service)[0]
	pool := r.bothHosts(standby)
	db := r.open(pool)
	r.resolves(db, "probe", ident.Failed)
	r.failOverLeavingTheOldPrimaryReadOnly(standby)

	// The service renews its own connections, and knows nothing of the resolver's.
	pool.Reset()
	r.Until("effects reach the new primary", func() bool {
		_, err := r.do(db, carrier, "k", note("new"))
		return err == nil
	})
	wake := r.asleep(db, carrier, "asleep")
	r.Acknowledge("run")
	r.Want(wake(), reason.Unavailable)
	standby.Want("{new}", "SELECT array_agg(body) FROM notes")
	r.Certified("run", carrier, certificate.AcceptedBeforeCut, 1)
}

func TestAResolverVoidsAHolderOnTheOldPrimaryIfItsPoolNamesThat(t *testing.T) {
	r := start(t)
	standby, carrier := r.pg.StartStandby(), r.Root("run", 1, service)[0]
	db, err := pgguard.Open(r.Ctx, r.pg.Pool, r.Client, service)
	r.Must(err)
	wake := r.asleep(db, carrier, "asleep")
	r.Must(db.Close(r.Ctx)) // The holder's own resolver stops with its process.
	r.failOverLeavingTheOldPrimaryReadOnly(standby)

	r.open(r.bothHosts(standby))
	r.Acknowledge("run")
	if wake() == nil {
		t.Error("the holder committed")
	}
	r.pg.Want("0", "SELECT count(*) FROM notes")
	r.Certified("run", carrier, certificate.Rejected, 0)
}

func TestStoppedHoldersThatFillPgBouncersPoolDoNotHoldTheRevoke(t *testing.T) {
	r := start(t)
	const size = 3
	connect, carrier := r.pg.StartPooler(size), r.Root("run", 1, service)[0]
	db := r.open(connect())
	_, err := r.do(db, carrier, "first", note("first"))
	r.Must(err)
	var wakes []func() error
	for n := range size {
		wakes = append(wakes, r.asleep(db, carrier, fmt.Sprint(n)))
	}
	r.Acknowledge("run")
	for _, wake := range wakes {
		if err := wake(); !errors.Is(err, reason.Unavailable) {
			t.Errorf("a holder got %v", err)
		}
	}
	r.pg.Want("{first}", "SELECT array_agg(body) FROM notes")
	r.Certified("run", carrier, certificate.AcceptedBeforeCut, 1)
	_, err = db.Prune(r.Ctx)
	r.Must(err)
}

func TestOnlyBehindAPoolerDoesAnIdleTransactionGetATimeout(t *testing.T) {
	r := start(t)
	connect := r.pg.StartPooler(1)
	timeout := func(id string, pool *pgxpool.Pool, want string) {
		r.Must(r.act(r.open(pool), id, statements(nil,
			"INSERT INTO notes VALUES ('"+id+" ' || current_setting('idle_in_transaction_session_timeout'))")))
		r.pg.Want("1", "SELECT count(*) FROM notes WHERE body = $1", id+" "+want)
	}
	timeout("direct", r.pg.Pool, "0")
	timeout("pooled", connect(), "5s")
	r.pg.Exec("ALTER ROLE postgres SET idle_in_transaction_session_timeout = '1min'")
	timeout("role", r.pg.StartPooler(1)(), "1min")
}
