package sink

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

// filled returns a partition with rows of every kind under the root, and the receipts of those that are acceptances.
func filled(root ident.Root, rows, resultBytes int) (m *machine, want []*apiv1.Receipt) {
	m = Open(Config{LedgerMemory: 1 << 20})(&topology.Group{
		Name: "mail.0", Service: "mail", External: true, Last: ident.LastSlot,
	}, must.Get(store.NewMemory().Open("partition"))).(*machine)
	births := []ident.Root{root, root, ident.NewRoot("adopted", 7)}
	outcomes := []ident.Outcome{ident.Committed, ident.Failed, ident.Unknown, ident.Committed, ident.Abandoned}
	for i := range rows {
		row := &ledger.Row{
			Carrier: ident.Carrier{
				Birth: births[i%len(births)], Ordinal: uint32(i + 1),
			}, Key: fmt.Append(nil, "clé-", i),
			PayloadDigest: [32]byte{byte(i), 31: 1}, Outcome: outcomes[i%len(outcomes)], TimeMs: int64(i - 3),
			Result: make([]byte, resultBytes),
		}
		if i%2 == 1 {
			row.Attempt, row.Holder = uint64(i), []byte("holder")
			row.Operation, row.ExternalRef = []byte("send"), fmt.Append(nil, i)
			row.Result = []byte("the upstream's answer, which no export may have")
		}
		m.ledger.Root(root).Append(row)
		if row.Attempt != 0 {
			row.Result = nil
		}
		if row.Outcome.Accepted() {
			want = append(want, m.names.Receipt(root, row))
		}
	}
	return m, want
}

// sent is the message as another node gets it.
func sent[M proto.Message](m M) M {
	received := m.ProtoReflect().New().Interface()
	must.Get(0, proto.Unmarshal(must.Get(proto.Marshal(m)), received))
	return received.(M)
}

func TestPagesHoldEveryAcceptanceOnce(t *testing.T) {
	for name, tc := range map[string]struct {
		root              string
		rows, resultBytes int
		asked             uint64
		pages             int
	}{
		"no rows":            {root: "a", asked: 10, pages: 1},
		"one row at a time":  {root: "a", rows: 20, resultBytes: 3, asked: 1, pages: 21},
		"more than the most": {root: "a", rows: maxPackedRows + 1, asked: 1 << 40, pages: 2},
		"long names": {
			root: strings.Repeat("r", limits.RootName), rows: maxPackedRows, asked: maxPackedRows, pages: 3,
		},
		"large results": {root: "a", rows: 100, resultBytes: limits.Result, asked: pageRows, pages: 3},
	} {
		t.Run(name, func(t *testing.T) {
			root := ident.NewRoot(tc.root, 2)
			m, want := filled(root, tc.rows, tc.resultBytes)
			var got []*apiv1.Receipt
			pages := 0
			for after := uint64(0); pages == 0 || after != 0; pages++ {
				request := sent(&pb.ListAcceptances{Root: []byte(root), After: after, Rows: tc.asked})
				page := sent(m.names.packRows(request, m.ledger.Root(root).Rows()))
				receipts := must.Get(m.names.Unpack(root, page))
				if size := proto.Size(&apiv1.ListAcceptancesResponse{Acceptances: receipts}); size > pageBytes*5/4 {
					t.Errorf("a page has %d bytes", size)
				}
				got, after = append(got, receipts...), page.Next
			}
			if pages != tc.pages || !slices.EqualFunc(got, want,
				func(a, b *apiv1.Receipt) bool { return proto.Equal(a, b) }) {
				t.Errorf("%d pages with %d receipts are not the %d with %d that were wanted", pages, len(got), tc.pages,
					len(want))
			}
		})
	}
}

func TestAPageThatIsCutShortOrTooLongIsRefused(t *testing.T) {
	root := ident.NewRoot("a", 1)
	m, _ := filled(root, 6, 3)
	whole := m.names.packRows(&pb.ListAcceptances{Root: []byte(root), Rows: 10}, m.ledger.Root(root).Rows())
	longer := append(slices.Clone(whole.Packed), 0)
	for length := range len(longer) + 1 {
		page := &pb.AcceptancePage{Packed: longer[:length]}
		if _, err := m.names.Unpack(root, page); (err == nil) != (length == len(longer)-1) {
			t.Errorf("%d bytes of %d: %v", length, len(longer)-1, err)
		}
	}
}
