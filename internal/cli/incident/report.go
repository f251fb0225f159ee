package incident

import (
	"context"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/stopreport"
)

// reportTimeout bounds the questions that a report can do without.
const reportTimeout = 4 * time.Second

// Report finds out who holds the set's shared carriers now. What the cluster does not say, the report calls unknown.
func Report(ctx context.Context, c *client.Client, set Epochs) stopreport.Report {
	report := stopreport.Report{Epochs: set, Whole: true}
	if sharers := set.Where(stopreport.MayGoOn); len(sharers) > 0 {
		fillIn(ctx, c, &report, sharers, "")
	}
	return report
}

// ReportOnCarrier is Report for the stops and revokes that RevokeCarrier has answered with.
func ReportOnCarrier(ctx context.Context, c *client.Client, set Epochs, carrier string) stopreport.Report {
	report := stopreport.Report{Epochs: set, OfCarrier: true}
	fillIn(ctx, c, &report, set, carrier)
	return report
}

func fillIn(ctx context.Context, c *client.Client, report *stopreport.Report, set Epochs, carrier string) {
	answer, err := ask(ctx, c, set, carrier)
	report.Shared, report.Whole = answer.GetShared(), err == nil && !answer.Partial
	report.SpawnedUnder = answer.GetSpawnedUnder()
}

// AskSuspended replaces the state of each suspended epoch with one that says whether that has taken hold, if it can.
func AskSuspended(ctx context.Context, c *client.Client, set Epochs) {
	if suspended := set.Where(func(r *apiv1.Revocation) bool { return r.Suspension != nil }); len(suspended) > 0 {
		answer, _ := ask(ctx, c, suspended, "")
		set.update(set.places(), answer.GetRevocations())
	}
}

func ask(ctx context.Context, c *client.Client, set Epochs, carrier string) (*apiv1.StopReport, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return c.GetStopReport(ctx, &apiv1.GetStopReportRequest{Roots: set.refs(), Carrier: carrier})
}
