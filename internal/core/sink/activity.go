package sink

import (
	"slices"
	"sort"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// How many calls an epoch's activity names.
const (
	OpenShown        = 100
	LatestShown      = 20
	LatestPerCarrier = 3
)

const (
	// recentRows is how many of a root's last rows are looked at, or ten times that for one carrier.
	recentRows  = 5000
	firstWindow = 512
)

// activity gathers what has been done under one root at this partition.
type activity struct {
	*apiv1.Activity
	names Names
	// only is the one carrier that is asked for, unless it is the zero value.
	only     ident.Carrier
	carriers map[ident.Carrier]*apiv1.CarrierActivity
}

func (r *role) takeGetActivity(request *pb.GetActivity, reply replica.Answer[*apiv1.Activity]) {
	r.leader.Read(func() {
		root, last := ident.Root(request.Root), r.ledger.Rows()
		a := &activity{
			Activity: &apiv1.Activity{}, names: r.names, carriers: map[ident.Carrier]*apiv1.CarrierActivity{},
		}
		a.only, _ = ident.ParseCarrier(request.Carrier) // The API has found it in the manifest.
		for _, p := range r.permits.ofRoot(root) {
			a.addOpen(p)
		}
		// Only an epoch whose revoke is final is archived, and the API asks about none of those.
		readRows(r, root, reply, func() bool { return false }, func(rows *ledger.Rows) *apiv1.Activity {
			summary := rows.Summary()
			a.addCounts(&summary)
			a.addLatest(rows, last, summary.Amendments)
			return a.Activity
		})
	})
}

func (a *activity) wants(c ident.Carrier) bool { return a.only == ident.Carrier{} || a.only == c }

// of needs a carrier that refers to no buffer.
func (a *activity) of(c ident.Carrier) *apiv1.CarrierActivity {
	if a.carriers[c] == nil {
		a.carriers[c] = &apiv1.CarrierActivity{Id: c.String()}
		a.Carriers = append(a.Carriers, a.carriers[c])
	}
	return a.carriers[c]
}

func detached(c ident.Carrier) ident.Carrier { return ident.CarrierFromKey(c.AppendKey(nil)) }

func (a *activity) effect(row *ledger.Row) *apiv1.Effect {
	operation := revocation.Blot(string(row.Operation))
	e := &apiv1.Effect{
		Carrier: row.Carrier.String(), Service: a.names.Group.Service, Operation: operation,
		Key: string(row.AgentKey()), Status: row.Outcome.String(), Time: revocation.Time(row.TimeMs),
	}
	if row.Attempt != 0 {
		e.AttemptId = a.names.AttemptID(row.Attempt)
	}
	return e
}

func (a *activity) addOpen(p *permit) {
	if !a.wants(p.carrier) {
		return
	}
	a.of(detached(p.carrier)).OpenPermits++
	if len(a.Open) < OpenShown {
		row := p.rowAs(ident.Open, p.timeMs)
		a.Open = append(a.Open, a.effect(&row))
	}
}

func (a *activity) addCounts(summary *ledger.Summary) {
	add := func(t *certificate.Tally) {
		if a.wants(t.Carrier) && t.Carrier.Ordinal != 0 { // That is the sum of the sealed carriers.
			c := a.of(t.Carrier)
			c.Committed, c.Refused, c.Read = c.Committed+t.Committed, c.Refused+t.Refused, c.Read+t.Read
			c.NotProcessed, c.Unknown = c.NotProcessed+t.NotProcessed, c.Unknown+t.Unknown
			c.Abandoned += t.Abandoned
		}
	}
	for i := range summary.Chains {
		add(&summary.Chains[i].Tally)
	}
	for i := range summary.Tallies {
		add(&summary.Tallies[i])
	}
	for _, amended := range summary.Amendments {
		if a.wants(amended.Carrier) {
			c := a.of(amended.Carrier)
			c.Unknown--
			if amended.Outcome == ident.Committed {
				c.Committed++
			}
		}
	}
}

func (a *activity) addLatest(rows *ledger.Rows, partitionRows uint64, amendments []ledger.Amendment) {
	budget := recentRows
	if a.only != (ident.Carrier{}) {
		budget *= 10
	}
	amended := map[uint64]ident.Outcome{}
	for _, amendment := range amendments {
		amended[amendment.Sequence] = amendment.Outcome
	}
	var window []ledger.Row
	keep := func(row *ledger.Row) {
		if row.Amends == 0 && a.wants(row.Carrier) {
			window = append(window, ledger.Row{
				Carrier: detached(row.Carrier), Key: slices.Clone(row.Key), Operation: slices.Clone(row.Operation),
				Outcome: row.Outcome, TimeMs: row.TimeMs, Attempt: row.Attempt, Sequence: row.Sequence,
			})
		}
	}
	walkBack(rows.Scan, partitionRows, budget, keep, func(whole bool) {
		for i := len(window) - 1; whole && i >= 0; i-- {
			row := &window[i]
			if outcome, changed := amended[row.Sequence]; changed {
				row.Outcome = outcome
			}
			a.addRow(row)
		}
		window = window[:0]
	})
}

// addRow takes rows newest first.
func (a *activity) addRow(row *ledger.Row) {
	if len(a.Latest) < LatestShown {
		a.Latest = append(a.Latest, a.effect(row))
	}
	if c := a.of(row.Carrier); len(c.Latest) < LatestPerCarrier {
		c.Latest = append(c.Latest, a.effect(row))
	}
}

// walkBack visits up to about budget of a root's last rows, although they can only be scanned forwards. It takes
// windows of sequences, newest first, and calls done after each. A window with too many rows is not whole.
func walkBack(
	scan func(after uint64, visit func(*ledger.Row) bool), partitionRows uint64, budget int,
	visit func(*ledger.Row), done func(whole bool),
) {
	// lastUpTo returns the sequence of the last row that is not after end, or 0.
	lastUpTo := func(end uint64) uint64 {
		return uint64(sort.Search(int(end), func(after int) (none bool) {
			none = true
			scan(uint64(after), func(row *ledger.Row) bool {
				none = row.Sequence > end
				return false
			})
			return none
		}))
	}
	for end, width := lastUpTo(partitionRows), uint64(firstWindow); end > 0 && budget >= firstWindow; {
		start, seen := end-min(end, width), 0
		scan(start, func(row *ledger.Row) bool {
			if row.Sequence <= end {
				seen++
				visit(row)
			}
			return row.Sequence < end && seen <= budget
		})
		whole := seen <= budget
		done(whole)
		if !whole {
			width = max(width/16, firstWindow)
			budget /= 2
			continue
		}
		end, width, budget = start, 2*width, budget-seen
		if seen == 0 {
			end = lastUpTo(end)
		}
	}
}
