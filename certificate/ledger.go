package certificate

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/rootfence/rootfence/api/commonv1"
	"github.com/rootfence/rootfence/ident"
)

// MaxRowSize is the longest line of a ledger export, in bytes.
const MaxRowSize = 1 << 20

// Row is one line of a ledger export: a rootfence.v1.Receipt in protobuf's JSON spelling.
type Row struct {
	ID            string `json:"id"`
	Root          string `json:"root"`
	Epoch         uint32 `json:"epoch"`
	Outcome       string `json:"outcome"`
	Carrier       string `json:"carrier"`
	Service       string `json:"service"`
	Key           string `json:"key"`
	PayloadDigest []byte `json:"payloadDigest"`

	// In a row that version 1 recorded, no digest covers these five.
	TimeMs      int64  `json:"timeMs,string,omitzero"`
	Result      []byte `json:"result,omitzero"`
	AttemptID   string `json:"attemptId,omitzero"`
	Operation   string `json:"operation,omitzero"`
	ExternalRef string `json:"externalRef,omitzero"`

	Declaration string `json:"declaration,omitzero"`
	SettledBy   string `json:"settledBy,omitzero"`
	Note        string `json:"note,omitzero"`
	// Amends must be empty: an amendment is in a certificate, and in no export.
	Amends string `json:"amends,omitzero"`
}

// RowOf returns a receipt as an export has it.
func RowOf(r *commonv1.Receipt) *Row {
	return &Row{
		ID: r.Id, Root: r.Root, Epoch: r.Epoch, Outcome: r.Outcome, Carrier: r.Carrier, Service: r.Service,
		Key: r.Key, PayloadDigest: r.PayloadDigest, TimeMs: r.TimeMs, Result: r.Result,
		AttemptID: r.AttemptId, Operation: r.Operation, ExternalRef: r.ExternalRef,
		Declaration: r.Declaration, SettledBy: r.SettledBy, Note: r.Note, Amends: r.Amends,
	}
}

// UncheckedFields names the fields that are not checked in the rows that LedgerReport.PartlyChecked counts.
const UncheckedFields = "timeMs, result, attemptId, operation and externalRef"

// LedgerReport counts the rows of an export that passed. A row counts once for each certificate that covers it.
type LedgerReport struct {
	// Matched rows are exactly those that the leaves' digests cover.
	Matched uint64 `json:"matched"`
	// PartlyChecked counts those of the matched rows that version 1 recorded, and that have UncheckedFields.
	// Those fields may have been edited, so the export is proved only if this is 0. StripLedger removes them.
	PartlyChecked uint64 `json:"partlyChecked"`
	// Unsettled rows are those that a provisional or an incomplete certificate, or a seal's, can say nothing about.
	Unsettled uint64 `json:"unsettled"`
	// OtherRoots rows are under epochs that none of the certificates is about, or outside a stop's carriers.
	OtherRoots uint64 `json:"otherRoots"`
}

// Add adds other to the report.
func (r *LedgerReport) Add(other LedgerReport) {
	r.Matched += other.Matched
	r.PartlyChecked += other.PartlyChecked
	r.Unsettled += other.Unsettled
	r.OtherRoots += other.OtherRoots
}

// CheckLedger holds an export, in JSON Lines, against certificates that Verify returned.
// It fails if a row of their epochs is missing, added or changed. Rows may come in any order.
// It keeps about 150 bytes for each row of those epochs in memory, and the row's text.
func CheckLedger(export io.Reader, certificates ...*Certificate) (LedgerReport, error) {
	_, report, err := checkLedger(export, certificates)
	return report, err
}

func checkLedger(export io.Reader, certificates []*Certificate) (_ *LedgerCheck, report LedgerReport, _ error) {
	check, err := NewLedgerCheck(certificates...)
	if err != nil {
		return nil, report, err
	}
	check.anyOrder = true
	err = eachRow(export, check.Add)
	if err == nil {
		report, err = check.Finish()
	}
	if err != nil {
		return nil, LedgerReport{}, fmt.Errorf("the ledger does not match: %w", err)
	}
	return check, report, nil
}

// LedgerCheck is CheckLedger for rows that come in each partition's order, as ListAcceptances gives them.
// It keeps no row in memory.
type LedgerCheck struct {
	anyOrder bool
	epochs   map[epochName]*evidence
	// stops has those of the certificates that are about stops, by the epoch that their rows name.
	stops  map[epochName][]*evidence
	byLeaf map[*leaf]*leafCheck
	// leaves is in the certificates' order, so that the same input gives the same error.
	leaves []*leafCheck
	report LedgerReport
	buffer []byte
}

type epochName struct {
	root  string
	epoch uint32
}

// NewLedgerCheck starts a check against certificates that Verify returned.
func NewLedgerCheck(certificates ...*Certificate) (*LedgerCheck, error) {
	c := &LedgerCheck{epochs: map[epochName]*evidence{}, byLeaf: map[*leaf]*leafCheck{}}
	c.stops = map[epochName][]*evidence{}
	for _, certificate := range certificates {
		if certificate == nil || certificate.evidence == nil {
			return nil, errors.New("a ledger can be held only against a certificate that Verify returned")
		}
		ev := certificate.evidence
		name := epochName{ev.root.Name(), ev.root.Epoch()}
		if c.epochs[name] != nil {
			return nil, fmt.Errorf("two certificates are about %q; pass one", ev.root)
		}
		c.epochs[name] = ev
		if stop := certificate.Stop; stop != nil {
			behind := epochName{stop.Root, stop.Epoch}
			c.stops[behind] = append(c.stops[behind], ev)
		}
		if ev.isSeal {
			continue // Only its root's certificate has a digest of its rows.
		}
		for _, l := range ev.leaves {
			check, err := newLeafCheck(ev, l)
			if err != nil {
				return nil, err
			}
			c.byLeaf[l], c.leaves = check, append(c.leaves, check)
		}
	}
	return c, nil
}

func eachRow(export io.Reader, visit func(*Row) error) error {
	lines := bufio.NewScanner(export)
	lines.Buffer(nil, MaxRowSize)
	number := 1
	for ; lines.Scan(); number++ {
		line := bytes.TrimSpace(lines.Bytes())
		if len(line) == 0 {
			continue
		}
		var row Row
		if err := decodeJSON(line, MaxRowSize, &row); err != nil {
			return fmt.Errorf("line %d is not a receipt in JSON (export the ledger as JSON Lines): %w", number, err)
		}
		if err := visit(&row); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d is longer than the limit of %d bytes; export the ledger as JSON Lines",
			number, MaxRowSize)
	}
	return lines.Err()
}

// Add takes the next row. Only Finish shows that the rows are the signed ones.
func (c *LedgerCheck) Add(row *Row) error {
	partition, sequence, err := ident.ParseAcceptanceID(row.ID)
	if err != nil {
		return err
	}
	outcome := ident.ParseOutcome(row.Outcome)
	exported := outcome.Accepted() && row.Amends == ""
	if !exported || row.Root == "" || row.Epoch == 0 || len(row.PayloadDigest) != sha256.Size {
		return fmt.Errorf("row %.160q is no acceptance: it needs a root, an epoch, a payload digest, "+
			"and an outcome that is exported", row.ID)
	}
	name, covered, sealed := epochName{row.Root, row.Epoch}, false, false
	for _, stop := range c.stops[name] {
		switch carrier, _ := ident.ParseCarrier(row.Carrier); {
		case stop.find(carrier) == nil:
		case stop.isSeal:
			sealed = true
		default:
			covered, err = true, cmp.Or(err, c.addTo(stop, row, partition, sequence))
		}
	}
	if ev := c.epochs[name]; ev != nil && ev.stopDigest == nil {
		return cmp.Or(err, c.addTo(ev, row, partition, sequence))
	}
	if !covered && sealed {
		c.report.Unsettled++
	} else if !covered {
		c.report.OtherRoots++
	}
	return err
}

// addTo holds a row against one certificate that covers it.
func (c *LedgerCheck) addTo(ev *evidence, row *Row, partition string, sequence uint64) error {
	outcome := ident.ParseOutcome(row.Outcome)
	carrier, err := ident.ParseCarrier(row.Carrier)
	if err == nil && ev.incomplete {
		c.report.Unsettled++ // Its manifest may lack the carrier.
		return nil
	}
	f := ev.countedAs(carrier)
	if err != nil || f == nil || !slices.Contains(f.Services, row.Service) {
		return fmt.Errorf("row %.160q is by carrier %.160q at %.160q, which the manifest of %q does not allow",
			row.ID, row.Carrier, row.Service, ev.root)
	}
	l := ev.leafOf(row.Service, carrier)
	if l == nil {
		c.report.Unsettled++
		return nil
	}
	check := c.byLeaf[l]
	if partition != l.Partition {
		return check.errNotCounted(row.ID, f)
	}
	attempt, err := attemptOf(row, ev.cluster, partition)
	if err != nil {
		return err
	}
	hashed := HashedRow{
		PayloadDigest: (*[32]byte)(row.PayloadDigest), Key: []byte(row.Key), Sequence: sequence, TimeMs: row.TimeMs,
		Outcome: outcome, Carrier: carrier, Result: row.Result, Attempt: attempt,
		Operation: []byte(row.Operation), ExternalRef: []byte(row.ExternalRef),
		Declaration: []byte(row.Declaration), SettledBy: []byte(row.SettledBy), Note: []byte(row.Note),
	}
	c.buffer = hashed.Append(c.buffer[:0], ev.root)
	next := exportedRow{
		sequence: sequence, outcome: outcome, carrier: f, ground: groundOf(row), hashed: c.buffer,
		hasUncheckedFields: hasUncheckedFields(row),
	}
	if c.anyOrder {
		return check.hold(next)
	}
	return check.take(&next)
}

// attemptOf returns the number in a row's attempt id, or 0. It refuses text that HashedRow would leave out.
func attemptOf(row *Row, cluster, partition string) (uint64, error) {
	if row.AttemptID+row.Operation+row.ExternalRef+row.Declaration+row.SettledBy+row.Note == "" {
		return 0, nil
	}
	issuer, attempt, err := ident.ParseAcceptanceID(row.AttemptID)
	if err != nil || issuer != cluster+"-"+partition {
		return 0, fmt.Errorf("row %.160q has the fields of an external effect, and no attempt id of its partition; "+
			"it was changed", row.ID)
	}
	return attempt, nil
}

// Finish checks that the rows so far are all that the leaves count, and give their digests.
func (c *LedgerCheck) Finish() (LedgerReport, error) {
	report := c.report
	for _, check := range c.leaves {
		if err := check.finish(); err != nil {
			return LedgerReport{}, err
		}
		report.Add(check.report)
	}
	return report, nil
}
