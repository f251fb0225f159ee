package incident

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/jsonrows"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// LedgerFormat is a way to spell ledger rows.
type LedgerFormat struct {
	header []string
	encode func([]*apiv1.Receipt) ([]byte, error)
}

var (
	// JSONLines is exact, and certificate.CheckLedger reads it.
	JSONLines = LedgerFormat{encode: jsonrows.Encode}
	// CSV is for spreadsheets.
	CSV = LedgerFormat{
		header: []string{
			"id", "root", "epoch", "carrier", "service", "key", "outcome", "time", "payloadDigest",
			"attemptId", "operation", "externalRef", "result", "declaration", "settledBy", "note",
		},
		encode: encodeCSV,
	}
)

// Since returns the format, without the rows from before a time in Unix milliseconds.
func (f LedgerFormat) Since(ms int64) LedgerFormat {
	return LedgerFormat{f.header, func(rows []*apiv1.Receipt) ([]byte, error) {
		return f.encode(slices.DeleteFunc(rows, func(row *apiv1.Receipt) bool { return row.TimeMs < ms }))
	}}
}

// Lack says what a restore has lost of one epoch's ledger.
type Lack struct {
	Epoch *apiv1.Revocation
	// Missing and KnownUntil are as in a page of the ledger.
	Missing    []string
	KnownUntil string
}

func (l Lack) String() string {
	if len(l.Missing) > 0 {
		return fmt.Sprintf("%s lacks the rows that had not reached the archive when its cluster was lost: %s",
			revocation.Name(l.Epoch), strings.Join(l.Missing, "; "))
	}
	return fmt.Sprintf("%s was live when its cluster was lost, so it may lack rows from after %s",
		revocation.Name(l.Epoch), l.KnownUntil)
}

// FindLacks returns what the certificates of the epochs say is missing of their ledgers.
func FindLacks(ctx context.Context, c *client.Client, set Epochs) (lacks []Lack, err error) {
	if !slices.ContainsFunc(c.Map().Restored, func(r *apiv1.Restored) bool { return len(r.Gaps) > 0 }) {
		return nil, nil
	}
	err = inOrder(ctx, len(set), func(ctx context.Context, i int, emit func(piece[[]string]) error) error {
		response, err := Patiently(ctx, c.GetCertificate, refOf(set[i]))
		return emit(func() ([]string, error) { return response.GetMissingRows(), err })
	}, func(i, _ int, missing []string) error {
		if len(missing) > 0 {
			lacks = append(lacks, Lack{Epoch: set[i], Missing: missing})
		}
		return nil
	})
	return lacks, err
}

// ExportLedger writes the acceptances of each epoch in turn, and returns what a restore has lost of them.
// After an error, what it has written is incomplete.
func ExportLedger(ctx context.Context, c *client.Client, set Epochs, format LedgerFormat, w io.Writer) ([]Lack, error) {
	parts, err := set.withoutOverlaps(ctx, c)
	if err != nil {
		return nil, err
	}
	if format.header != nil {
		sheet := NewSheet(w)
		sheet.Row(format.header...)
		if err := sheet.Flush(); err != nil {
			return nil, err
		}
	}
	lacks := make([]Lack, len(parts))
	err = inOrder(ctx, len(parts), func(ctx context.Context, i int, emit func(piece[[]byte]) error) (err error) {
		lacks[i], err = emitPart(ctx, c, parts[i], ofRows(format.encode), emit)
		return err
	}, func(_, _ int, rows []byte) error {
		_, err := w.Write(rows)
		return err
	})
	return slices.DeleteFunc(lacks, func(l Lack) bool { return len(l.Missing) == 0 && l.KnownUntil == "" }), err
}

// ofRows returns encode for a whole page.
func ofRows[T any](encode func([]*apiv1.Receipt) (T, error)) func(*apiv1.ListAcceptancesResponse) (T, error) {
	return func(page *apiv1.ListAcceptancesResponse) (T, error) { return encode(page.Acceptances) }
}

// emitLedger asks for the next page while the last is being encoded.
func emitLedger[T any](
	ctx context.Context, c *client.Client, epoch *apiv1.Revocation,
	encode func(*apiv1.ListAcceptancesResponse) (T, error), emit func(piece[T]) error,
) (Lack, error) {
	for request := (&apiv1.ListAcceptancesRequest{Root: epoch.Root, Epoch: epoch.Epoch}); ; {
		page, err := Patiently(ctx, c.ListAcceptances, request)
		if err != nil {
			return Lack{}, fmt.Errorf("reading the ledger of %s: %w", Name(epoch), err)
		}
		err = emit(making(func() (T, error) { return encode(page) }))
		request.PageToken = page.NextPageToken
		if err != nil || request.PageToken == "" {
			return Lack{epoch, page.MissingRows, page.KnownUntil}, err
		}
	}
}

func encodeCSV(receipts []*apiv1.Receipt) ([]byte, error) {
	rows := bytes.NewBuffer(make([]byte, 0, len(receipts)*jsonrows.UsualSize))
	sheet := NewSheet(rows)
	var at string
	for i, r := range receipts {
		// The effects of one log entry share their time.
		if i == 0 || r.TimeMs != receipts[i-1].TimeMs {
			at = time.UnixMilli(r.TimeMs).UTC().Format("2006-01-02T15:04:05.000Z")
		}
		sheet.Row(r.Id, r.Root, strconv.FormatUint(uint64(r.Epoch), 10), r.Carrier, r.Service, r.Key, r.Outcome, at,
			hex.EncodeToString(r.PayloadDigest), r.AttemptId, r.Operation, r.ExternalRef,
			base64.StdEncoding.EncodeToString(r.Result), r.Declaration, r.SettledBy, r.Note)
	}
	err := sheet.Flush()
	return rows.Bytes(), err
}
