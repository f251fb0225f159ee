package load

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/reason"
)

const (
	// An operator wants early word of a revoke that is held up, and then asks less often.
	firstWait, laterWait = 250 * time.Millisecond, time.Second
	// answerTimeout is how much longer than its wait a call may take before it is made again.
	answerTimeout = 3 * time.Second
	operatorPause = 20 * time.Millisecond
	// A fetch waits until its root is final, so a few at a time would all wait for the slowest roots.
	concurrentFetches = 2048
)

// job is one operator's revoke of one root.
type job struct {
	*record.Revoke
	root         *root
	replaceAfter time.Duration
	// second marks the operator who only repeats the revoke.
	second bool
}

func (g *Generator) newJob(r *root, storm int, due record.Time) *job {
	j := &job{root: r, Revoke: &record.Revoke{Storm: storm, Due: due}}
	g.rec.Roots.At(r.id).Revoke = j.Revoke
	return j
}

func (g *Generator) epochOf(j *job) *apiv1.RootEpoch {
	return &apiv1.RootEpoch{Root: g.rec.RootName(j.root.id), Epoch: record.Epoch}
}

// revoke asks until every root is acknowledged, and fetches each certificate as soon as it exists.
func (g *Generator) revoke(jobs []*job, why string) {
	for _, j := range jobs {
		j.Sent = g.rec.Now()
	}
	for wait := firstWait; len(jobs) > 0 && g.ctx.Err() == nil; {
		states, err := g.askRevoke(jobs, why, wait)
		now, pending := g.rec.Now(), errors.Is(err, reason.Pending)
		if callersMistake(err) && !pending {
			g.unexpected("revoke", err)
			g.stop(errGaveUp)
			return
		}
		var acknowledged []*job
		jobs = slices.DeleteFunc(jobs, func(j *job) bool {
			state := states[j.root.id]
			if err == nil || state.GetAcknowledged() {
				acknowledged = append(acknowledged, j)
				return true
			}
			if len(state.GetWaitingOn()) > 0 && j.Reported == 0 {
				j.Reported = now
			}
			return false
		})
		g.certify(acknowledged)
		for _, j := range acknowledged {
			g.acknowledged(j, now)
		}
		if pending && len(jobs) == 1 {
			wait = laterWait
			g.fetchProvisional(jobs[0])
		} else if len(jobs) > 0 {
			g.pause(operatorPause)
		}
	}
}

func (g *Generator) askRevoke(
	jobs []*job, why string, wait time.Duration,
) (map[record.RootID]*apiv1.Revocation, error) {
	request := &apiv1.RevokeRequest{Reason: why, WaitMs: new(uint32(wait.Milliseconds()))}
	for _, j := range jobs {
		request.Roots = append(request.Roots, g.epochOf(j))
	}
	ctx, cancel := context.WithTimeout(g.ctx, wait+answerTimeout)
	defer cancel()
	_, err := g.Client.Revoke(ctx, request)
	refusal, ok := errors.AsType[*reason.Error](err)
	if !ok {
		return nil, err
	}
	states := map[record.RootID]*apiv1.Revocation{}
	for _, state := range refusal.Revocations {
		states[g.rec.RootNamed(state.Root, state.Epoch)] = state
	}
	return states, err
}

// fetchProvisional keeps one certificate of a revoke that is held up, for the checker to hold against the final one.
func (g *Generator) fetchProvisional(j *job) {
	if j.Provisional != "" || j.second {
		return
	}
	ctx, cancel := context.WithTimeout(g.ctx, firstWait)
	defer cancel()
	if response, err := g.Client.GetCertificate(ctx, g.epochOf(j)); err == nil && !response.Final {
		j.Provisional, j.Reported = response.Envelope, min(record.OrNever(j.Reported), g.rec.Now())
	}
}

// certify fetches the certificates of acknowledged roots. It asks for the first by itself,
// since only such a call could show a certificate that is wrongly provisional.
func (g *Generator) certify(jobs []*job) {
	keep := func(j *job, envelope string) {
		j.Final, j.Certified = envelope, g.rec.Now()
		j.Reported = min(record.OrNever(j.Reported), j.Certified)
	}
	if len(jobs) > 0 {
		g.busy.Go(func() {
			if envelope, err := g.fetchFinal(jobs[0].root); err == nil {
				keep(jobs[0], envelope)
			}
		})
	}
	if len(jobs) < 2 {
		return
	}
	g.busy.Go(func() {
		var epochs []*apiv1.RootEpoch
		byRoot := map[record.RootID]*job{}
		for _, j := range jobs[1:] {
			epochs, byRoot[j.root.id] = append(epochs, g.epochOf(j)), j
		}
		g.complainOfFetch(g.Client.Certificates(g.ctx, epochs, func(c *apiv1.StreamedCertificate) error {
			keep(byRoot[g.rec.RootNamed(c.Root, c.Epoch)], codec.View(c.Envelope))
			return nil
		}))
	})
}

func (g *Generator) acknowledged(j *job, at record.Time) {
	j.Acked = at
	if j.second {
		return
	}
	g.acked.Add(1)
	for _, task := range j.root.markAcked() {
		g.later(at, task)
	}
	if g.retire(j.root) && j.replaceAfter > 0 {
		g.during(at+j.replaceAfter, func() { g.replace(j.root.rank) })
	}
	g.revokedMu.Lock()
	defer g.revokedMu.Unlock()
	g.revoked = append(g.revoked, j.root)
}

// fetchFinal returns the certificate of an acknowledged root. It is the checker's business if that is not final.
func (g *Generator) fetchFinal(r *root) (envelope string, err error) {
	g.fetching <- struct{}{}
	defer func() { <-g.fetching }()
	err = g.insist(g.ctx, func(ctx context.Context) error {
		response, err := g.Client.GetCertificate(ctx, &apiv1.RootEpoch{Root: g.rec.RootName(r.id), Epoch: record.Epoch})
		envelope = response.GetEnvelope()
		return err
	})
	g.complainOfFetch(err)
	return envelope, err
}

func (g *Generator) complainOfFetch(err error) {
	if err != nil && g.ctx.Err() == nil {
		g.rec.Complaints.Add(record.CertificateComplete,
			"an acknowledged root's certificate could not be fetched", err.Error)
	}
}
