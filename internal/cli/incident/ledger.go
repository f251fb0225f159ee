package incident

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
)

// LedgerFormat is a way to spell ledger rows.
type LedgerFormat struct {
	header []string
	encode func([]*apiv1.Receipt) ([]byte, error)
}

var (
	// JSONLines is exact, and certificate.CheckLedger reads it.
	JSONLines = LedgerFormat{encode: encodeJSONLines}
	// CSV is for spreadsheets.
	CSV = LedgerFormat{
		header: []string{
			"id", "root", "epoch", "carrier", "service", "key", "outcome", "time", "payloadDigest",
			"attemptId", "operation", "externalRef", "result", "declaration", "settledBy", "note",
		},
		encode: encodeCSV,
	}
)

// ExportLedger writes the acceptances of each epoch in turn. After an error, what it has written is incomplete.
func ExportLedger(ctx context.Context, c *client.Client, set Epochs, format LedgerFormat, w io.Writer) error {
	if format.header != nil {
		sheet := NewSheet(w)
		sheet.Row(format.header...)
		if err := sheet.Flush(); err != nil {
			return err
		}
	}
	return inOrder(ctx, len(set), func(ctx context.Context, i int, emit func(piece[[]byte]) error) error {
		return emitLedger(ctx, c, set[i], format.encode, emit)
	}, func(_, _ int, rows []byte) error {
		_, err := w.Write(rows)
		return err
	})
}

// emitLedger asks for the next page while the last is being encoded.
func emitLedger[T any](
	ctx context.Context, c *client.Client, epoch *apiv1.Revocation,
	encode func([]*apiv1.Receipt) (T, error), emit func(piece[T]) error,
) error {
	for request := (&apiv1.ListAcceptancesRequest{Root: epoch.Root, Epoch: epoch.Epoch}); ; {
		page, err := Patiently(ctx, c.ListAcceptances, request)
		if err != nil {
			return fmt.Errorf("reading the ledger of %s: %w", Name(epoch), err)
		}
		err = emit(making(func() (T, error) { return encode(page.Acceptances) }))
		request.PageToken = page.NextPageToken
		if err != nil || request.PageToken == "" {
			return err
		}
	}
}

// usualRowSize spares a page's buffer most of its growing.
const usualRowSize = 320

// encodeJSONLines writes what json.Marshal would for each certificate.Row, made printable.
func encodeJSONLines(receipts []*apiv1.Receipt) ([]byte, error) {
	out := jsonLines{text: make([]byte, 0, len(receipts)*usualRowSize)}
	for _, r := range receipts {
		out.quote(`{"id":`, r.Id)
		out.quote(`,"root":`, r.Root)
		out.text = strconv.AppendUint(append(out.text, `,"epoch":`...), uint64(r.Epoch), 10)
		out.quote(`,"outcome":`, r.Outcome)
		out.quote(`,"carrier":`, r.Carrier)
		out.quote(`,"service":`, r.Service)
		out.quote(`,"key":`, r.Key)
		out.base64(`,"payloadDigest":"`, r.PayloadDigest)
		if r.TimeMs != 0 {
			out.text = append(strconv.AppendInt(append(out.text, `,"timeMs":"`...), r.TimeMs, 10), '"')
		}
		if len(r.Result) > 0 {
			out.base64(`,"result":"`, r.Result)
		}
		out.optional(`,"attemptId":`, r.AttemptId)
		out.optional(`,"operation":`, r.Operation)
		out.optional(`,"externalRef":`, r.ExternalRef)
		out.optional(`,"declaration":`, r.Declaration)
		out.optional(`,"settledBy":`, r.SettledBy)
		out.optional(`,"note":`, r.Note)
		out.text = append(out.text, "}\n"...)
		if out.err != nil {
			return nil, fmt.Errorf("row %s: %w", r.Id, out.err)
		}
	}
	return out.text, nil
}

// jsonLines has methods that append what leads up to a value, and then the value. It keeps the first error.
type jsonLines struct {
	text []byte
	err  error
}

func (j *jsonLines) quote(before, value string) {
	j.text = append(j.text, before...)
	if isPlain(value) {
		j.text = append(append(append(j.text, '"'), value...), '"')
		return
	}
	quoted, err := jsontext.AppendQuote(nil, value)
	j.text, j.err = append(j.text, certificate.Printable(string(quoted))...), cmp.Or(j.err, err)
}

func (j *jsonLines) optional(before, value string) {
	if value != "" {
		j.quote(before, value)
	}
}

func (j *jsonLines) base64(before string, value []byte) {
	j.text = append(base64.StdEncoding.AppendEncode(append(j.text, before...), value), '"')
}

func encodeCSV(receipts []*apiv1.Receipt) ([]byte, error) {
	rows := bytes.NewBuffer(make([]byte, 0, len(receipts)*usualRowSize))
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
