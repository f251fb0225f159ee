//go:build integration

package hostile

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"

	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/pgtest"
)

// schema lets a cell end its work while the server is committing, which holder/postgres.go relies on.
const schema = `
CREATE TABLE effects (cell text);
CREATE TABLE released (cell text);
CREATE FUNCTION await_release(name text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
	WHILE NOT EXISTS (SELECT FROM released WHERE cell = name) LOOP PERFORM pg_sleep(0.1); END LOOP;
	RETURN name;
END $$;
CREATE FUNCTION committing() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE cell text := convert_from(NEW.external_ref, 'UTF8');
BEGIN
	RAISE NOTICE '%', cell;
	IF cell LIKE '%.after.%' THEN PERFORM await_release(cell); END IF;
	RETURN NULL;
END $$;
CREATE TRIGGER committing AFTER INSERT ON rootfence.attempts_v1
	FOR EACH ROW WHEN (NEW.committed) EXECUTE FUNCTION committing()`

// database holds River's jobs, or the effects of pgguard.
type database struct{ *pgtest.Database }

func startDatabase(s *stage) {
	d := &database{pgtest.Start(s.T, "max_connections=500", "track_commit_timestamp=on")}
	config := &rivermigrate.Config{Logger: slog.New(slog.DiscardHandler)}
	must.Get(must.Get(rivermigrate.New(riverpgxv5.New(d.Pool), config)).Migrate(s.Ctx, rivermigrate.DirectionUp, nil))
	d.Exec(pgguard.Schema + schema)
	s.database, s.secrets = d, append(s.secrets, d.Pool.Config().ConnConfig.Password)
}

// release lets the cell's late statement go on.
func (d *database) release(ctx context.Context, cell string) error {
	_, err := d.Pool.Exec(ctx, "INSERT INTO released VALUES ($1)", cell)
	return err
}

// effects returns when each of the cell's rows was committed, once the server is doing nothing more for it.
func (d *database) effects(t *testing.T, cell string) []time.Time {
	d.Await("0", "SELECT count(*) FROM pg_stat_activity "+
		"WHERE state = 'active' AND pid <> pg_backend_pid() AND strpos(query, $1) > 0", cell)
	rows, _ := d.Pool.Query(t.Context(), "SELECT pg_xact_commit_timestamp(xmin) FROM effects WHERE cell = $1", cell)
	return must.Get(pgx.CollectRows(rows, pgx.RowTo[time.Time]))
}
