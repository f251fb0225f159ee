package incident

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/textfile"
)

// Rows are single effects, as a person picked them from a ledger export.
type Rows struct {
	source string
	rows   []row
}

// row has its cells as they were written. A spreadsheet may have changed them, so each has its readings.
type row struct {
	line                                 int
	Root, Service, Carrier, Key, Outcome string
	Epoch                                uint32
}

// ParseRows reads JSON Lines, or a table with a column that describes an effect. It also returns the epochs
// whose ledgers have the rows. For any other text it returns nothing.
func ParseRows(source string, content []byte) (*Rows, *List, error) {
	r, epochs, lines := &Rows{source: source}, &List{source: source}, textfile.Lines(content)
	switch {
	case slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(trimBlanks(line), `{"`) }):
		r.readJSON(lines, epochs)
	case describesEffects(lines):
		if err := cmp.Or(r.checkHeadings(lines), r.readTable(content, epochs)); err != nil {
			return nil, nil, err
		}
	default:
		return nil, nil, nil
	}
	for _, row := range r.rows {
		// A rebound carrier's effect is in the ledger of the root that it ran under.
		e := entry{line: row.line, text: row.Root, epoch: row.Epoch}
		if carrier, err := ident.ParseCarrier(restore(cleanest(row.Carrier))); err == nil && row.Root == "" {
			e.text, e.epoch = carrier.Birth.Name(), carrier.Birth.Epoch()
		}
		epochs.entries = append(epochs.entries, e)
	}
	return r, epochs, nil
}

// effectColumns are those of a ledger export that tell one effect of a root from another.
// A list of roots may well have a note, and may head its roots "id".
var effectColumns = []string{
	"carrier", "service", "key", "outcome", "time", "payloadDigest", "attemptId", "operation", "externalRef", "result",
	"declaration", "settledBy",
}

func describesEffects(lines []string) bool {
	if h := findHeader(lines, "id"); h != nil && slices.ContainsFunc(h.names, isRootName) {
		return true
	}
	return slices.ContainsFunc(effectColumns, func(column string) bool { return findHeader(lines, column) != nil })
}

func (r *Rows) readJSON(lines []string, epochs *List) {
	for i, line := range lines {
		next := row{line: i + 1}
		if trimBlanks(line) == "" || isRemark(line) {
			continue
		}
		if err := json.Unmarshal([]byte(line), &next); err != nil || next.Carrier == "" {
			epochs.complain(next.line, "it is not a row of a ledger export")
		} else {
			r.rows = append(r.rows, next)
		}
	}
}

// rowColumns are those that a row is read from.
var rowColumns = []string{"carrier", "service", "key", "root", "outcome"}

// checkHeadings refuses a table in which a column that is not read may have what the person means.
func (r *Rows) checkHeadings(lines []string) error {
	h := findHeader(lines, "carrier")
	if h == nil {
		return nil
	}
	for i, name := range h.names {
		if first := slices.Index(h.names, name); first < i && slices.Contains(rowColumns, name) {
			return fmt.Errorf("%s has two columns, %q and %q, for the %s; delete the one that is not meant",
				r.source, h.heading(first), h.heading(i), name)
		}
		if name != "outcome" && strings.Contains(name, "outcome") {
			return fmt.Errorf(`the column %q of %s may hold the outcomes; make it the only column "outcome" `+
				`if it does, or else head it without that word`, h.heading(i), r.source)
		}
	}
	return nil
}

// readTable reads each column as a list, and joins them by line.
func (r *Rows) readTable(content []byte, epochs *List) error {
	columns := map[string]map[int]entry{}
	for _, heading := range rowColumns {
		list, err := ParseList(r.source, content, heading)
		if err != nil && heading != "root" && heading != "outcome" {
			return fmt.Errorf(`%s names single effects, so it needs the columns "service", "carrier" and "key"; `+
				`to mean whole roots, keep only "root" and "epoch"`, r.source)
		} else if err != nil {
			continue
		}
		columns[heading] = map[int]entry{}
		for _, e := range slices.DeleteFunc(list.entries, func(e entry) bool { return e.remark }) {
			columns[heading][e.line] = e
			if heading == "carrier" {
				r.rows = append(r.rows, row{line: e.line, Carrier: e.text})
			}
		}
		if heading == "carrier" {
			epochs.problems, epochs.titles = list.problems, list.titles
		}
	}
	for _, title := range epochs.titles {
		if namesCarrier(title.text) {
			epochs.complain(title.line, `it names a carrier, but is above the header; `+
				`move the header to the top, or put "# " before the line`)
		}
	}
	for i := range r.rows {
		row := &r.rows[i]
		cell := func(heading string) entry { return columns[heading][row.line] }
		row.Service, row.Key, row.Outcome = cell("service").text, cell("key").text, cell("outcome").text
		row.Root, row.Epoch = cell("root").text, cell("root").epoch
	}
	return nil
}

// namesCarrier passes over a date among other words, such as 11/25/2027, although it has the form of a carrier's id.
func namesCarrier(line string) bool {
	for cell := range strings.FieldsFuncSeq(line, func(r rune) bool { return strings.ContainsRune(separators, r) }) {
		words := strings.Fields(cell)
		for _, word := range words {
			word = restore(strings.Trim(cleanest(word), `"`))
			mayBeDate := len(words) > 1 && strings.Trim(word, "0123456789/") == ""
			if _, err := ident.ParseCarrier(word); err == nil && !mayBeDate {
				return true
			}
		}
	}
	return false
}

// UnknownEffects returns those of the set's ledgers whose outcome is still unknown or, with rows, those among the rows.
// It refuses rows that are in no ledger, or that say another outcome than the one that they are to get.
func UnknownEffects(
	ctx context.Context, c *client.Client, set Epochs, rows *Rows, outcome string,
) (unknown []*apiv1.Receipt, err error) {
	if rows == nil {
		set = set.Where(func(r *apiv1.Revocation) bool { return !IsFinal(r) || r.Indeterminate > 0 })
	}
	parts, err := set.withoutOverlaps(ctx, c)
	if err != nil {
		return nil, err
	}
	wanted := rows.byReading()
	found := map[int][]*apiv1.Receipt{}
	// A row stays "unknown" in the ledger.
	asAmended := func(page *apiv1.ListAcceptancesResponse) ([]*apiv1.Receipt, error) {
		slices.Sort(page.Amended)
		for _, r := range page.Acceptances {
			if _, amended := slices.BinarySearch(page.Amended, r.AttemptId); amended {
				r.Outcome = "amended"
			}
		}
		return page.Acceptances, nil
	}
	err = inOrder(ctx, len(parts), func(ctx context.Context, i int, emit func(piece[[]*apiv1.Receipt]) error) error {
		// A row that a restore has lost cannot be amended anyway.
		_, err := emitPart(ctx, c, parts[i], asAmended, emit)
		return err
	}, func(_, _ int, page []*apiv1.Receipt) error {
		for _, r := range page {
			lines := wanted[[3]string{r.Service, r.Carrier, r.Key}]
			for _, line := range lines {
				found[line] = append(found[line], r)
			}
			if r.Outcome == ident.Unknown.String() && (rows == nil || len(lines) > 0) {
				unknown = append(unknown, r)
			}
		}
		return nil
	})
	if err != nil || rows == nil {
		return unknown, err
	}
	return rows.pick(unknown, found, outcome)
}

// byReading has the lines that may mean each service, carrier and key.
func (r *Rows) byReading() map[[3]string][]int {
	lines := map[[3]string][]int{}
	if r == nil {
		return lines
	}
	for _, row := range r.rows {
		for _, carrier := range readings(row.Carrier) {
			for _, key := range readings(row.Key) {
				reading := [3]string{cleanest(row.Service), carrier, key}
				lines[reading] = slices.Compact(append(lines[reading], row.line))
			}
		}
	}
	return lines
}

// pick keeps the unknown effects that the rows mean. found has, by line, every attempt with the row's key.
func (r *Rows) pick(
	unknown []*apiv1.Receipt, found map[int][]*apiv1.Receipt, outcome string,
) ([]*apiv1.Receipt, error) {
	list, meant := &List{source: r.source}, map[*apiv1.Receipt]bool{}
	for _, row := range r.rows {
		attempts, said := found[row.line], columnName(row.Outcome)
		endedAs := func(outcome string) int {
			return slices.IndexFunc(attempts, func(a *apiv1.Receipt) bool { return columnName(a.Outcome) == outcome })
		}
		other := slices.IndexFunc(attempts, func(a *apiv1.Receipt) bool { return a.Key != attempts[0].Key })
		switch open := endedAs(ident.Unknown.String()); {
		case len(attempts) == 0:
			list.complain(row.line, "%.160q has no effect with the key %.160q at %.80q",
				row.Carrier, row.Key, row.Service)
		case other >= 0:
			list.complain(row.line, "it may mean the key %q or %q; amend that effect by itself",
				attempts[0].Key, attempts[other].Key)
		case open < 0:
		case slices.Contains([]string{"", "unknown", outcome}, said):
			meant[attempts[open]] = true
		case endedAs(said) < 0: // Otherwise it is the row of an earlier attempt, which freed the key.
			list.complain(row.line, "it says %.40q, and --outcome says %s; make one list for each outcome",
				said, outcome)
		}
	}
	return slices.DeleteFunc(unknown, func(a *apiv1.Receipt) bool { return !meant[a] }), list.refusal(nil)
}
