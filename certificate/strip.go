package certificate

import (
	"bytes"
	"cmp"
	"io"
	"math"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/ident"
)

// No signature covers UncheckedFields in a row that version 1 recorded, so no verifier can tell that one was edited.
// Evidence that is to be proved whole must leave them out.

func hasUncheckedFields(row *Row) bool {
	return row.TimeMs != 0 || len(row.Result) > 0 || row.AttemptID+row.Operation+row.ExternalRef != ""
}

// StripLedger checks an export as CheckLedger does. It returns the export without the fields that no signature covers.
func StripLedger(export []byte, certificates ...*Certificate) ([]byte, error) {
	check, _, err := checkLedger(bytes.NewReader(export), certificates)
	if err != nil {
		return nil, err
	}
	type place struct {
		epoch     epochName
		partition string
	}
	lastChained := map[place]uint64{}
	for _, l := range check.leaves {
		at := place{epochName{l.ev.behind.Name(), l.ev.behind.Epoch()}, l.leaf.Partition}
		lastChained[at] = max(lastChained[at], l.lastChained)
	}
	var stripped bytes.Buffer
	err = eachRow(bytes.NewReader(export), func(row *Row) error {
		partition, sequence, err := ident.ParseAcceptanceID(row.ID)
		if sequence <= lastChained[place{epochName{row.Root, row.Epoch}, partition}] {
			row.TimeMs, row.Result, row.AttemptID, row.Operation, row.ExternalRef = 0, nil, "", "", ""
		}
		return cmp.Or(err, json.MarshalWrite(&stripped, row), stripped.WriteByte('\n'))
	})
	return stripped.Bytes(), err
}

// WriteStripped writes the bundle again, with each ledger as StripLedger gives it. Its file must still be open.
func (b *Bundle) WriteStripped(w io.Writer) error {
	out := NewBundleWriter(w)
	for i := range b.Summaries {
		if err := b.addStripped(out, i); err != nil {
			return err
		}
	}
	index, err := b.read(indexPath, maxIndexSize)
	if err != nil {
		return err
	}
	return out.Close(index)
}

func (b *Bundle) addStripped(out *BundleWriter, i int) error {
	c, err := b.Certificate(i)
	if err != nil {
		return err
	}
	root := c.evidence.root
	envelope, err := b.read(certificatePath(root), MaxSize+lineEndings)
	if err != nil {
		return err
	}
	rows, err := b.read(ledgerPath(root), math.MaxInt32)
	if err == nil && b.Summaries[i].Ledger.PartlyChecked > 0 {
		rows, err = StripLedger(rows, c)
	}
	if err != nil {
		return err
	}
	return cmp.Or(out.Add(root, Pack(envelope)), out.AddRows(Pack(rows)))
}

// PartlyChecked is the sum of that count over the bundle's ledgers.
func (b *Bundle) PartlyChecked() (rows uint64) {
	for _, s := range b.Summaries {
		rows += s.Ledger.PartlyChecked
	}
	return rows
}
