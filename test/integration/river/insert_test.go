//go:build integration

package river

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

func batch(customers int) (jobs []river.InsertManyParams) {
	for i := range customers {
		jobs = append(jobs, river.InsertManyParams{Args: invoice{fmt.Sprint(i)}})
	}
	return jobs
}

func TestARepeatedInsertIsOneCarrierAndOneEffect(t *testing.T) {
	r := start(t)
	agent := r.agent("run")
	first := r.enqueue(agent, "acme", &river.InsertOpts{Metadata: []byte(`{"trace": 12345678901234567890}`)})
	second := r.enqueue(agent, "acme", nil)
	r.plainWorker(succeed)
	r.reaches(first, "state = 'completed' AND metadata ->> 'trace' = '12345678901234567890'")
	r.reaches(second, "state = 'completed'")
	r.pg.Want("1", "SELECT count(DISTINCT "+receiptID+") FROM river_job")
	r.ran(1)
	r.Acknowledge("run")
	if c := r.Certified(
		"run",
		r.carrier(second),
		certificate.AcceptedBeforeCut,
		1,
	); len(c.Carriers) != 2 || c.Carriers[1].Parent != agent.Id ||
		c.Carriers[1].Kind != "job" {
		t.Errorf("the manifest is %+v", c.Carriers)
	}
}

func TestEveryJobOfALargeBatchHasItsOwnCarrier(t *testing.T) {
	r := start(t)
	_, err := r.inserter.InsertManyFast(
		riverguard.WithParent(r.Ctx, r.agent("run").Token, strings.Repeat("k", riverguard.MaxKey)),
		batch(2500),
	)
	r.Must(err)
	r.pg.Want("2500", "SELECT count(DISTINCT metadata #>> '{rootfence_carrier,id}') FROM river_job")
	rows, _ := r.pg.Pool.Query(r.Ctx, // ForEachRow has the error.
		"SELECT metadata #>> '{rootfence_carrier,id}', metadata #>> '{rootfence_carrier,sealed}' FROM river_job")
	var id, sealed string
	sink := r.Client.Sink(service, client.Options{})
	_, err = pgx.ForEachRow(rows, []any{&id, &sealed}, func() error {
		opened := must.Get(sink.OpenToken(r.Ctx, &apiv1.OpenTokenRequest{Sealed: sealed}))
		if owner := must.Get(token.Parse(opened.Token)).Carrier.String(); owner != id {
			t.Errorf("the job of %s has the token of %s", id, owner)
		}
		return nil
	})
	r.Must(err)
}

func TestABadInsertInsertsAndSpawnsNothing(t *testing.T) {
	r := start(t)
	token := r.agent("run").Token
	good := riverguard.WithParent(r.Ctx, token, "k")
	withMetadata := func(text string) []river.InsertManyParams {
		return append(
			batch(1),
			river.InsertManyParams{Args: invoice{"x"}, InsertOpts: &river.InsertOpts{Metadata: []byte(text)}},
		)
	}
	for _, c := range []struct {
		ctx  context.Context
		jobs []river.InsertManyParams
		want string
	}{
		{r.Ctx, batch(1), "has no parent"},
		{riverguard.WithParent(r.Ctx, token, ""), batch(1), "is empty"},
		{riverguard.WithParent(r.Ctx, token, strings.Repeat("k", riverguard.MaxKey+1)), batch(1), "TOO_LARGE"},
		{riverguard.WithParent(r.Ctx, token[:len(token)-1], "k"), batch(1), "UNAUTHENTICATED"},
		{good, append(batch(2), batch(1)...), "the same arguments"},
		{good, withMetadata("null"), "not a JSON object"},
		{good, withMetadata("[]"), "not a JSON object"},
	} {
		if _, err := r.inserter.InsertMany(c.ctx, c.jobs); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
	r.Acknowledge("run")
	_, err := r.inserter.InsertMany(good, batch(1))
	r.Want(err, reason.Revoked)
	r.pg.Want("0", "SELECT count(*) FROM river_job")
	if carriers := r.Certificate("run").Carriers; len(carriers) != 1 {
		t.Errorf("the manifest is %+v", carriers)
	}
}

func TestOnlyAnExemptKindRunsWithoutACarrier(t *testing.T) {
	r := start(t)
	unfenced, err := river.NewClient(riverpgxv5.New(r.pg.Pool), &river.Config{MaxAttempts: 1})
	r.Must(err)
	fenced := r.plainWorker(succeed)
	for metadata, advice := range map[string]string{
		`{}`: "has no carrier", `{"rootfence_carrier": {"version": 4}}`: "upgrade this worker",
	} {
		inserted, err := unfenced.Insert(r.Ctx, invoice{"acme"}, &river.InsertOpts{Metadata: []byte(metadata)})
		r.Must(err)
		r.reaches(inserted.Job.ID, "state = 'discarded' AND errors::text LIKE '%"+advice+"%'")
	}
	r.ran(0)
	r.Must(fenced.Stop(r.Ctx))

	inserted, err := r.plainWorker(succeed, invoice{}.Kind()).Insert(r.Ctx, invoice{"acme"}, nil)
	r.Must(err)
	r.reaches(inserted.Job.ID, "state = 'completed' AND metadata = '{}'")
	r.ran(1)
}

func TestAGuardedTransactionCanEnqueue(t *testing.T) {
	r := start(t)
	agent := r.agent("run")
	for key, pool := range map[string]*pgxpool.Pool{"direct": r.pg.Pool, "pooled": r.pg.StartPooler(4)()} {
		db := must.Get(pgguard.Open(r.Ctx, pool, r.Client, service))
		_, err := db.Do(r.Ctx, guard.Effect{Token: agent.Token, Key: key}, pgx.TxOptions{},
			func(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
				_, err := r.inserter.InsertTx(riverguard.WithParent(ctx, agent.Token, key), tx, invoice{key}, nil)
				return guard.Result{}, err
			})
		r.Must(errors.Join(err, db.Close(r.Ctx)))
		r.pg.Want("1", "SELECT count(*) FROM river_job WHERE args ->> 'customer' = $1", key)
	}
}
