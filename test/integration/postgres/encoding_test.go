//go:build integration

package postgres

import (
	"context"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/ident"
)

func TestEveryEncodingAndQuotingRuleCommitsAndResolves(t *testing.T) {
	r := start(t)
	want := guard.Result{ExternalRef: `é 請求 \ '`, Body: []byte{0, 0xe9, '\\', '\''}}
	work := func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
		_, err := tx.Exec(ctx, "INSERT INTO notes DEFAULT VALUES")
		return want, err
	}
	for name, c := range map[string]struct {
		encoding string
		session  map[string]string
	}{
		"latin1":      {"LATIN1", nil},
		"sql_ascii":   {"SQL_ASCII", nil},
		"euc_jp":      {"EUC_JP", nil},
		"sjis_client": {"UTF8", map[string]string{"client_encoding": "SJIS"}},
		"old_quoting": {"UTF8", map[string]string{"standard_conforming_strings": "off", "bytea_output": "escape"}},
	} {
		t.Log(name)
		r.pg.Exec("CREATE DATABASE " + name + " TEMPLATE template0 ENCODING '" + c.encoding + "'")
		pool := r.pg.Connect(func(config *pgxpool.Config) {
			config.ConnConfig.Database, config.ConnConfig.RuntimeParams = name, c.session
		})
		r.Must(pgguard.Migrate(r.Ctx, pool))
		_, err := pool.Exec(r.Ctx, "CREATE TABLE notes (id serial)")
		r.Must(err)
		db, carrier := r.open(pool), r.Root(name, 1, service)[0]

		done, err := r.do(db, carrier, "k", work)
		r.Must(err)
		found := r.resolves(db, done.Receipt.AttemptId, ident.Committed)
		if found.ExternalRef != want.ExternalRef || string(found.Body) != string(want.Body) {
			t.Errorf("%s: the resolver found %v", name, found)
		}
		wake := r.hold(db, "asleep", work)
		r.resolves(db, "asleep", ident.Failed)
		if err := wake(); !errors.Is(err, guard.ErrVoided) {
			t.Errorf("%s: a voided holder got %v", name, err)
		}
		if deleted, err := db.Prune(r.Ctx); err != nil || deleted != 1 {
			t.Errorf("%s: pruning deleted %d rows: %v", name, deleted, err)
		}
		r.Acknowledge(name)
		r.Certified(name, carrier, certificate.AcceptedBeforeCut, 1)
	}
}
