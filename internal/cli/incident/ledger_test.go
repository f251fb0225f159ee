package incident

import (
	"bytes"
	"context"
	"encoding/csv"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/jsonrows"
	"github.com/rootfence/rootfence/test/must"
)

// FuzzRows holds both formats to what the general encoders write.
func FuzzRows(f *testing.F) {
	for _, text := range []string{"", "a b", `\.`, "\u2028é\U000e0001", "＝1", "a;=1", "\xff"} {
		f.Add(text, "plain", int64(0))
		f.Add("plain", text, int64(-1))
	}
	for b := range rune(128) {
		f.Add(string(b)+"1", "1"+string(b), int64(b))
	}
	f.Fuzz(func(t *testing.T, a, b string, number int64) {
		r := &apiv1.Receipt{
			Id: "i" + b, Root: a, Epoch: uint32(number), Outcome: "o" + b, Carrier: "c" + b, Service: "s" + b, Key: b,
			PayloadDigest: []byte(a),
			TimeMs:        number, Result: append([]byte(nil), b...), AttemptId: a, Operation: b, ExternalRef: a + b,
		}
		line, wantErr := json.Marshal(&certificate.Row{
			ID: r.Id, Root: r.Root, Epoch: r.Epoch, Outcome: r.Outcome, Carrier: r.Carrier, Service: r.Service,
			Key: r.Key, PayloadDigest: r.PayloadDigest,
			TimeMs: r.TimeMs, Result: r.Result, AttemptID: r.AttemptId, Operation: r.Operation,
			ExternalRef: r.ExternalRef,
		})
		got, err := jsonrows.Encode([]*apiv1.Receipt{r})
		if (err == nil) != (wantErr == nil) || err == nil && string(got) != certificate.Printable(string(line))+"\n" {
			t.Errorf("got %s (%v), want %s (%v)", got, err, line, wantErr)
		}

		var gotCSV, wantCSV strings.Builder
		sheet, general := NewSheet(&gotCSV), csv.NewWriter(&wantCSV)
		for _, cells := range [][]string{{a}, {"x", ""}, {b, a}, {b}} {
			sheet.Row(cells...)
			for i := range cells {
				cells[i] = defuse(cells[i])
			}
			must.Do(t, general.WriteAll([][]string{cells}))
		}
		if err := sheet.Flush(); err != nil || gotCSV.String() != wantCSV.String() {
			t.Errorf("got %q (%v), want %q", &gotCSV, err, &wantCSV)
		}
	})
}

func TestEachRowOfASheetHasItsOwnTime(t *testing.T) {
	var times []string
	for _, cells := range must.Get(
		csv.NewReader(bytes.NewReader(must.Get(encodeCSV([]*apiv1.Receipt{{}, {}, {TimeMs: 1}, {}})))).ReadAll()) {
		times = append(times, strings.TrimPrefix(cells[slices.Index(CSV.header, "time")], "1970-01-01T00:00:00."))
	}
	if !slices.Equal(times, []string{"000Z", "000Z", "001Z", "000Z"}) {
		t.Errorf("the times are %q", times)
	}
}

func TestALongLedgerIsReadAsItWasAnswered(t *testing.T) {
	const rows = 9000
	ctx, epoch := t.Context(), &apiv1.RootEpoch{Root: "run", Epoch: 1}
	spec := local.Spec{Services: []local.Service{local.StandIn("tickets")}, Partitions: 1}
	c := localtest.Connect(t, localtest.Start(t, spec).File)
	token, answers := localtest.Carrier(t, c, epoch.Root, "tickets"), make([]*apiv1.Receipt, rows)
	must.Do(t, each(ctx, rows, func(ctx context.Context, i int) error {
		answer, err := c.Commit(ctx, "tickets", &apiv1.CommitRequest{Token: token, Key: strconv.Itoa(i)})
		answers[i] = answer.GetReceipt()
		return err
	}))

	var sizes []int
	for request := (&apiv1.ListAcceptancesRequest{Root: epoch.Root}); sizes == nil || request.PageToken != ""; {
		page := must.Get(c.ListAcceptances(ctx, request))
		sizes, request.PageToken = append(sizes, len(page.Acceptances)), page.NextPageToken
	}
	if !slices.Equal(sizes, []int{1000, 1000, 2000, 4000, 1000}) {
		t.Errorf("the pages have %v rows", sizes)
	}

	var export bytes.Buffer
	must.Get(ExportLedger(ctx, c, Epochs{{Root: epoch.Root, Epoch: 1}}, JSONLines, &export))
	all, seen := c.Acceptances(ctx, epoch), 0
	for _, err := range all {
		must.Do(t, err)
		break // The page that is being read ahead must not reach the next loop.
	}
	for row, err := range all {
		seen++
		var exported apiv1.Receipt
		must.Do(t, protojson.Unmarshal(must.Get(export.ReadBytes('\n')), &exported))
		answer := answers[must.Get(strconv.Atoi(must.Get(row, err).Key))]
		if row.Id != "tickets.0-"+strconv.Itoa(seen) || row.Id != answer.Id ||
			!bytes.Equal(row.Result, answer.Result) || !proto.Equal(row, &exported) {
			t.Fatalf("row %d is %v; it was answered as %v, and exported as %v", seen, row, answer, &exported)
		}
	}
	if seen != rows || export.Len() > 0 {
		t.Errorf("%d rows were listed, and the export has %d bytes more", seen, export.Len())
	}
}
