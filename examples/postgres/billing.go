package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

const maxBody = 1024

type billing struct {
	db   *pgguard.DB
	slow time.Duration
}

type charge struct {
	Account string `json:"account"`
	Cents   int32  `json:"cents"`
}

func (c charge) valid() bool {
	return c.Cents > 0 && c.Account != "" && !strings.ContainsFunc(c.Account, unicode.IsControl)
}

func (b *billing) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var c charge
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBody))
	if err != nil || json.Unmarshal(body, &c) != nil || !c.valid() {
		const example = `{"account": "acme", "cents": 100}`
		refuse(w, reason.Invalid.Errorf("this is not a charge; send at most %d bytes, such as %s", maxBody, example))
		return
	}
	effect := guard.Effect{
		Token: r.Header.Get("Rootfence-Token"), Key: r.Header.Get("Idempotency-Key"),
		Payload: body, Operation: "charge",
	}
	work := func(ctx context.Context, tx pgx.Tx) (guard.Result, error) { return b.apply(ctx, tx, c) }
	done, err := b.db.Do(r.Context(), effect, pgx.TxOptions{}, work)
	switch {
	case err != nil:
		refuse(w, err)
	case done.Receipt.Outcome != ident.Committed.String():
		message := "the charge is " + done.Receipt.Outcome + "; ask an operator whether it was made"
		http.Error(w, message, http.StatusBadGateway)
	default:
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, "%s\n", done.Receipt.Result)
	}
}

// apply is ordinary business code. A replay gets its result from the receipt.
func (b *billing) apply(ctx context.Context, tx pgx.Tx, c charge) (guard.Result, error) {
	var id, owed int64
	err := tx.QueryRow(ctx, `INSERT INTO accounts VALUES ($1, $2)
		ON CONFLICT (name) DO UPDATE SET owed = accounts.owed + $2 RETURNING owed`, c.Account, c.Cents).Scan(&owed)
	if err != nil {
		return guard.Result{}, err
	}
	time.Sleep(b.slow)
	const insert = "INSERT INTO charges (account, cents) VALUES ($1, $2) RETURNING id"
	err = tx.QueryRow(ctx, insert, c.Account, c.Cents).Scan(&id)
	reply := fmt.Appendf(nil, `{"charge": %d, "owed": %d}`, id, owed)
	return guard.Result{ExternalRef: fmt.Sprint(id), Body: reply}, err
}

func refuse(w http.ResponseWriter, err error) {
	r, status := reason.Of(err), http.StatusBadRequest
	switch {
	case r == reason.Revoked:
		status = http.StatusForbidden
	case r.Temporary(), r.Uncertain():
		status = http.StatusServiceUnavailable
	}
	w.Header().Set(reason.Header, string(r))
	http.Error(w, err.Error(), status)
}
