package certificate

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// exportedRow is what the check of a leaf needs of one row.
type exportedRow struct {
	sequence uint64
	outcome  ident.Outcome
	// hasUncheckedFields matters only in a row from version 1.
	hasUncheckedFields bool
	carrier            *facts
	// ground is nil for a row that names no declaration and no person.
	ground *Ground
	// hashed is from HashedRow.Append.
	hashed []byte
}

// groundOf returns what the row stands on, without a service or a count, or nil.
func groundOf(row *Row) *Ground {
	if row.Declaration+row.SettledBy+row.Note == "" {
		return nil
	}
	g := &Ground{Outcome: row.Outcome, Declaration: row.Declaration}
	if row.SettledBy != "" {
		g.Carrier, g.SettledBy, g.Note = row.Carrier, row.SettledBy, row.Note
	}
	return g
}

// leafCheck holds one partition's rows against its leaf. By sequence, they are first the rows from
// version 1, then the rows of the leaf's digest, and then at most one for each permit that was open.
type leafCheck struct {
	ev   *evidence
	leaf *leaf
	// How many rows the leaf has of each of the first two kinds.
	chainedRows, countedRows uint64
	// owed is what the leaf says of each carrier, less the rows taken so far.
	owed map[*facts]*owedRows
	// grounds and amendments are likewise what the rows have yet to show.
	grounds    map[Ground]uint64
	amendments int

	digest hash.Hash
	held   []exportedRow
	// last is the sequence of the last row taken, and lastChained that of the last from version 1.
	last, lastChained uint64
	report            LedgerReport
}

type owedRows struct {
	chained, counted Outcomes
	open             uint64
	// tally is the carrier's from version 1, or nil, and chain is the digest of such rows so far.
	tally *leafv1.Tally
	chain [32]byte
}

func newLeafCheck(ev *evidence, l *leaf) (*leafCheck, error) {
	c := &leafCheck{
		ev: ev, leaf: l, owed: map[*facts]*owedRows{}, digest: sha256.New(),
		grounds: map[Ground]uint64{}, amendments: len(l.amended),
	}
	owedBy := func(carrier ident.Carrier) *owedRows {
		f := ev.countedAs(carrier)
		if c.owed[f] == nil {
			c.owed[f] = new(owedRows)
		}
		return c.owed[f]
	}
	owedByID := func(id string) *owedRows {
		carrier, _ := ident.ParseCarrier(id) // Verify has checked it.
		return owedBy(carrier)
	}
	for _, t := range l.Tallies {
		owed := owedByID(t.Carrier)
		owed.tally, owed.chained = t, *chainedOutcomes(t)
		c.chainedRows += owed.chained.Total()
	}
	tallies, err := AppendTallies(nil, ev.root, l.Counts)
	for _, t := range tallies {
		owedBy(t.Carrier).counted = t.Outcomes
		c.countedRows += t.Total()
	}
	for _, permit := range l.Open {
		owedByID(permit.Carrier).open++
	}
	for _, g := range l.Grounds {
		if ident.ParseOutcome(g.Outcome).Accepted() {
			key := Ground{Outcome: g.Outcome, Declaration: g.Declaration}
			key.Carrier, key.SettledBy, key.Note = g.Carrier, g.SettledBy, g.Note
			c.grounds[key] += g.Count
		}
	}
	return c, err
}

// hold keeps a row until finish, which sorts the rows. It keeps no more than the leaf could cover.
func (c *leafCheck) hold(row exportedRow) error {
	if uint64(len(c.held)) == c.chainedRows+c.countedRows+uint64(len(c.leaf.Open)) {
		return c.errNotCounted(c.idOf(&row), row.carrier)
	}
	row.hashed = bytes.Clone(row.hashed)
	c.held = append(c.held, row)
	return nil
}

// take checks the row that comes next by sequence.
func (c *leafCheck) take(row *exportedRow) error {
	owed := c.owed[row.carrier]
	if owed == nil || row.sequence <= c.last {
		return c.errNotCounted(c.idOf(row), row.carrier)
	}
	c.last = row.sequence
	var left *uint64
	switch {
	case c.report.Matched < c.chainedRows:
		if row.ground != nil {
			return fmt.Errorf("row %.160q has a field that version 1 did not record; it was changed", c.idOf(row))
		}
		fields := codec.Reader{Rest: row.hashed}
		Chain(&owed.chain, row.sequence, row.outcome, (*[32]byte)(fields.Fixed(sha256.Size)), fields.Bytes())
		left = owed.chained.Of(row.outcome)
		c.report.Matched++
		if c.lastChained = row.sequence; row.hasUncheckedFields {
			c.report.PartlyChecked++
		}
	case c.report.Matched < c.chainedRows+c.countedRows:
		c.digest.Write(row.hashed)
		if err := c.takeGround(row); err != nil {
			return err
		}
		left = owed.counted.Of(row.outcome)
		c.report.Matched++
	default:
		left = &owed.open
		c.report.Unsettled++
	}
	if *left == 0 {
		return c.errNotCounted(c.idOf(row), row.carrier)
	}
	*left--
	if c.leaf.amended[row.sequence] == row.carrier && row.outcome == ident.Unknown {
		c.amendments--
	}
	return nil
}

func (c *leafCheck) takeGround(row *exportedRow) error {
	if row.ground == nil || row.ground.Declaration+row.ground.SettledBy == "" {
		return nil
	}
	withoutNote := *row.ground
	withoutNote.Carrier, withoutNote.Note = "", ""
	switch {
	case c.grounds[*row.ground] > 0:
		c.grounds[*row.ground]--
	case c.grounds[withoutNote] > 0:
		c.grounds[withoutNote]--
	default:
		return fmt.Errorf("row %.160q stands on a declaration or a note that its leaf does not list; it was changed",
			c.idOf(row))
	}
	return nil
}

func (c *leafCheck) finish() error {
	slices.SortFunc(c.held, func(a, b exportedRow) int { return cmp.Compare(a.sequence, b.sequence) })
	failure := func(format string, args ...any) error {
		return fmt.Errorf("%q at partition %.160q: %s", c.ev.root, c.leaf.Partition, fmt.Sprintf(format, args...))
	}
	if has, want := c.report.Matched+uint64(len(c.held)), c.chainedRows+c.countedRows; has < want {
		return failure("the export has %d of its %d rows; export the whole ledger of the root", has, want)
	}
	for i := range c.held {
		if err := c.take(&c.held[i]); err != nil {
			return err
		}
	}
	c.held = nil
	changed := c.countedRows > 0 && !bytes.Equal(c.digest.Sum(nil), c.leaf.RowsDigest)
	for _, owed := range c.owed {
		changed = changed || owed.tally != nil && !bytes.Equal(owed.chain[:], owed.tally.Digest)
	}
	if changed {
		return failure("its rows do not give the signed digest; one was changed")
	}
	for _, left := range c.grounds {
		if left > 0 {
			return failure("its leaf lists a declaration or a note for more rows than have it")
		}
	}
	if c.amendments > 0 {
		return failure("an amendment is of a row that is not its carrier's, or whose outcome is not unknown")
	}
	return nil
}

func (c *leafCheck) idOf(row *exportedRow) string {
	return ident.AcceptanceID(c.leaf.Partition, row.sequence)
}

func (c *leafCheck) errNotCounted(id string, f *facts) error {
	return fmt.Errorf("row %.160q is not among those that partition %.160q counted for carrier %q; "+
		"a row was added or repeated, or its outcome was changed", id, c.leaf.Partition, f.Carrier)
}
