package pgguard

import (
	"context"
	"fmt"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
)

// voidUnlessFound is one message too, since a resolver's process can stop like any other.
// It returns no data, which the server might wait to send while it holds the row.
//
// A row that it finds is written again: the commit of that write then waits until
// the row is on disk and on the standbys, even if its first writer did not.
// The timeout frees the connection for other attempts while a COMMIT is slow.
const voidUnlessFound = `BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE; SET LOCAL lock_timeout = '500ms';` + durably + `
INSERT INTO rootfence.attempts_v1 AS attempt (id, service, committed) VALUES (%s, %s, false)
	ON CONFLICT (id) DO UPDATE SET committed = attempt.committed;
COMMIT`

// Resolve finds the attempt's transaction, or makes sure that it can never commit.
// Open has it called for the service's due permits.
func (db *DB) Resolve(ctx context.Context, attempt guard.Attempt) (guard.Resolution, error) {
	void := fmt.Sprintf(voidUnlessFound, textLiteral(attempt.ID), textLiteral(db.service))
	if _, err := db.reserved.Exec(ctx, void); err != nil {
		return guard.Resolution{}, fmt.Errorf("voiding attempt %s: %w", attempt.ID, err)
	}
	var committed bool
	var externalRef, body []byte
	err := db.reserved.QueryRow(ctx, "SELECT committed, external_ref, result FROM rootfence.attempts_v1 WHERE id = $1", attempt.ID).
		Scan(&committed, &externalRef, &body)
	if err != nil {
		return guard.Resolution{}, fmt.Errorf("reading attempt %s: %w", attempt.ID, err)
	}
	if !committed {
		return guard.Resolution{Outcome: ident.Failed}, nil
	}
	return guard.Resolution{Outcome: ident.Committed, Result: guard.Result{ExternalRef: string(externalRef), Body: body}}, nil
}
