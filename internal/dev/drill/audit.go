package drill

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/drill/check"
	"github.com/rootfence/rootfence/internal/dev/drill/load"
	"github.com/rootfence/rootfence/internal/dev/drill/measure"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// audit gathers the rest of the evidence, judges the run and sums it up. What
// cannot be gathered is a complaint: an audit that is cut short never passes.
func (r *run) audit(ctx context.Context) *measure.Samples {
	r.Log.Info("auditing")
	began := r.rec.Now()
	r.peaks[measure.DiskBytes] += r.meter.diskBytes()
	findings, err := r.judge(ctx)
	if err != nil {
		r.rec.Complaints.Add(record.Progress, "the audit could not be completed", err.Error)
	}
	if err := r.crashes(); err != nil {
		r.rec.Complaints.Add(record.Progress, "a process ended without being told to", err.Error)
	}
	samples := measure.Take(r.rec, r.w)
	r.peaks[measure.AuditSeconds], r.peaks[measure.MemoryGiB] = seconds(r.rec.Now()-began), r.meter.peakGiB()
	samples.Groups, samples.Processes = r.groups, r.processes
	for name, peak := range r.peaks {
		samples.Peaks[name] = peak
	}
	samples.Counts[measure.LedgerRows] = findings.LedgerRows
	samples.Counts[measure.DuplicateCommits] = findings.DuplicateCommits
	samples.Counts[measure.Certificates] = findings.Certificates
	samples.Counts[measure.CertifiedCarriers] = findings.Carriers
	samples.Counts[measure.IndeterminateCarriers] = findings.Indeterminate
	samples.Counts[measure.SealedCarriers] = findings.Sealed
	return samples
}

func (r *run) judge(ctx context.Context) (check.Findings, error) {
	if err := r.generator.Recheck(); err != nil {
		return check.Findings{}, err
	}
	// The first wait lets every call to an upstream end. The second puts each one
	// that was read there into the ledger before that is read, even a straggler.
	r.awaitPermits(ctx)
	if err := r.upstreams.collect(ctx); err != nil {
		return check.Findings{}, err
	}
	r.awaitPermits(ctx)
	return check.Run(ctx, r.rec, product{r, r.generator.Payload})
}

// awaitPermits waits for the run's permits to settle.
// Each service has a resolver or a declared time, so one that never does is a complaint.
func (r *run) awaitPermits(ctx context.Context) {
	if len(r.upstreams) == 0 || r.permitsStuck {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, load.DrainTimeout+2*r.w.SlowEffect.High.Duration())
	defer cancel()
	for {
		err := r.openPermit(ctx)
		if err == nil {
			return
		}
		if !r.rec.SleepUntil(ctx, r.rec.Now()+200*time.Millisecond) {
			r.permitsStuck = true
			r.rec.Complaints.Add(record.Progress, "a permit was never settled", err.Error)
			return
		}
	}
}

func (r *run) openPermit(ctx context.Context) error {
	for permit, err := range r.client.Permits(ctx, &apiv1.ListPermitsRequest{}) {
		if err != nil {
			return err
		}
		if strings.HasPrefix(permit.Root, r.rec.Prefix) {
			return fmt.Errorf("attempt %s of %s at %s has been open for %d ms",
				permit.AttemptId, permit.Carrier, permit.Service, permit.AgeMs)
		}
	}
	return nil
}

// product reads the cluster's claims for the checker.
type product struct {
	*run
	payload func(record.EffectID) []byte
}

func (p product) Ledger(ctx context.Context, root string, visit func(*apiv1.Receipt)) error {
	request := &apiv1.ListAcceptancesRequest{Root: root, Epoch: record.Epoch}
	for {
		ctx, cancel := context.WithTimeout(ctx, load.DrainTimeout)
		page, err := p.client.ListAcceptances(ctx, request)
		cancel()
		if err != nil {
			return err
		}
		for _, receipt := range page.Acceptances {
			visit(receipt)
		}
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			return nil
		}
	}
}

func (p product) PayloadDigest(id record.EffectID) [32]byte { return sha256.Sum256(p.payload(id)) }

func (p product) Verify(envelope string) (check.Export, error) {
	verified, err := certificate.Verify([]byte(envelope), p.trust)
	if err != nil {
		return nil, err
	}
	rows, err := certificate.NewLedgerCheck(verified)
	return export{rows}, err
}

// export holds rows against the leaves' digests as they stream past.
type export struct{ rows *certificate.LedgerCheck }

func (e export) Add(r *apiv1.Receipt) error {
	return e.rows.Add(certificate.RowOf(r))
}

func (e export) Finish() error {
	report, err := e.rows.Finish()
	if uncovered := report.Unsettled + report.OtherRoots; err == nil && uncovered > 0 {
		return fmt.Errorf("no leaf covers %d of its acceptances", uncovered)
	}
	return err
}
