package drill

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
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
	for name, peak := range r.peaks {
		samples.Peaks[name] = peak
	}
	samples.Counts[measure.LedgerRows] = findings.LedgerRows
	samples.Counts[measure.DuplicateCommits] = findings.DuplicateCommits
	samples.Counts[measure.Certificates] = findings.Certificates
	samples.Counts[measure.CertifiedCarriers] = findings.Carriers
	samples.Counts[measure.IndeterminateCarriers] = findings.Indeterminate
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

// awaitPermits waits for the run's permits to settle. Each service has a resolver, so one that never does is a complaint.
func (r *run) awaitPermits(ctx context.Context) {
	if len(r.upstreams) == 0 || r.permitsStuck {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, load.Patience+2*r.w.SlowEffect.High.Duration())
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
			return fmt.Errorf("attempt %s of %s at %s has been open for %d ms", permit.AttemptId, permit.Carrier, permit.Service, permit.AgeMs)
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
		ctx, cancel := context.WithTimeout(ctx, load.Patience)
		page, err := p.client.ListAcceptances(ctx, request)
		cancel()
		if err != nil {
			return err
		}
		for _, receipt := range page.Acceptances {
			visit(receipt)
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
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
	chains := chains{}
	for _, signed := range verified.Leaves {
		var leaf leafv1.Leaf
		if err := proto.Unmarshal(signed.Body, &leaf); err != nil {
			return nil, err
		}
		for _, tally := range leaf.Tallies {
			chains[chainOf{leaf.Service, tally.Carrier}] = &chain{attested: string(tally.Digest)}
		}
	}
	return chains, nil
}

// chains holds rows against the leaves' digests as they stream past. The
// verifier's own check takes them in any order, and so must keep them all.
type chains map[chainOf]*chain

type chainOf struct{ service, carrier string }

type chain struct {
	attested string
	digest   [32]byte
}

func (c chains) Add(row *apiv1.Receipt) error {
	link := c[chainOf{row.Service, row.Carrier}]
	_, sequence, err := ident.ParseAcceptanceID(row.Id)
	if err != nil || link == nil || len(row.PayloadDigest) != sha256.Size {
		return fmt.Errorf("no leaf covers the acceptance %s of %s", row.Id, row.Carrier)
	}
	certificate.Chain(&link.digest, sequence, ident.ParseOutcome(row.Outcome), (*[32]byte)(row.PayloadDigest), []byte(row.Key))
	return nil
}

func (c chains) Finish() error {
	for of, link := range c {
		if string(link.digest[:]) != link.attested {
			return fmt.Errorf("the acceptances of %s at %s are not those that its leaf attests", of.carrier, of.service)
		}
	}
	return nil
}
