package sink

import (
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/ledger"
	"github.com/rootfence/rootfence/internal/pb"
)

const (
	pageRows  = 1000
	pageBytes = 1 << 20
)

func (m *machine) listAcceptances(request *pb.ListAcceptances) *pb.AcceptancePage {
	root, page := ident.Root(request.Root), &pb.AcceptancePage{}
	rows, size := 0, 0
	m.ledger.Book(root).Scan(request.After, func(row *ledger.Row) bool {
		if row.Outcome.Accepted() {
			page.Acceptances = append(page.Acceptances, m.names.Receipt(root, row))
			size += len(row.Result) + len(row.ExternalRef)
		}
		if rows++; rows == pageRows || size >= pageBytes {
			page.Next = row.Sequence
		}
		return page.Next == 0
	})
	return page
}
