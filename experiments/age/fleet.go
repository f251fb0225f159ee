package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
)

const (
	// Jobs run under one root. Other loads have this many, each with its carriers for good.
	roots, carriers = 24, 300
	newRoots        = 5
	sampleEvery     = 10_007
)

var services = []string{service}

type load struct {
	// plain keys carry no time.
	plain bool
	// jobs gives each effect a carrier of its own, which then finishes.
	jobs bool
}

func (l load) perSecond() int {
	if l.jobs {
		return *jobRate
	}
	return *rate
}

// work is one effect. If it names a job, the token is that of the job's parent.
type work struct{ token, job, key string }

type fleet struct {
	*client.Client
	load
	roots, tokens []string
	sent          int
	failed        atomic.Int64
	// samples has the first receipts' ids, by work.
	samples  sync.Map
	underWay chan struct{}
}

func (f *fleet) start(ctx context.Context) error {
	for i := range roots {
		f.roots = append(f.roots, fmt.Sprint("old-", i))
		grant, err := f.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: f.roots[i], Services: services})
		if err != nil {
			return err
		}
		if f.jobs {
			f.tokens = []string{grant.Token}
			break
		}
		request := &apiv1.SpawnRequest{Token: grant.Token}
		for i := range carriers {
			spec := &apiv1.CarrierSpec{Name: fmt.Sprint("c", i), Kind: "task", Services: services}
			request.Carriers = append(request.Carriers, spec)
		}
		spawned, err := f.Spawn(ctx, request)
		if err != nil {
			return err
		}
		for _, carrier := range spawned.Carriers {
			f.tokens = append(f.tokens, carrier.Token)
		}
	}
	return nil
}

// send starts one second's work. It falls behind if the cluster does.
func (f *fleet) send(ctx context.Context, from time.Time) {
	for i := range f.perSecond() {
		if i%100 == 0 {
			time.Sleep(time.Until(from.Add(time.Duration(i) * time.Second / time.Duration(f.perSecond()))))
		}
		f.sent++
		w := work{token: f.tokens[f.sent*(carriers+1)%len(f.tokens)]}
		w.key, _ = client.StampedKey(time.Now(), strconv.Itoa(f.sent)) // The work is created now, and keeps its key.
		if f.plain {
			w.key = fmt.Sprintf("job-%.16x", sha256.Sum256([]byte(w.key)))
		}
		if f.jobs {
			w.job = fmt.Sprint("job-", f.sent)
		}
		f.begin(ctx, w, f.sent%sampleEvery == 1)
	}
}

func (f *fleet) begin(ctx context.Context, w work, sampled bool) {
	f.underWay <- struct{}{}
	done := func(reply *apiv1.CommitResponse, err error) {
		if err != nil {
			f.failed.Add(1)
		} else if sampled {
			f.samples.Store(w, strings.Clone(reply.Receipt.Id))
		}
		<-f.underWay
	}
	if f.jobs {
		go func() { done(f.do(ctx, w)) }()
	} else {
		f.CommitFunc(ctx, service, &apiv1.CommitRequest{Token: w.token, Key: w.key}, client.Options{}, done)
	}
}

// drain returns once no work is under way.
func (f *fleet) drain() {
	for len(f.underWay) > 0 {
		time.Sleep(time.Millisecond)
	}
}

func (f *fleet) do(ctx context.Context, w work) (*apiv1.CommitResponse, error) {
	if w.job != "" {
		specs := []*apiv1.CarrierSpec{{Name: w.job, Kind: "job", Services: services}}
		spawned, err := f.Spawn(ctx, &apiv1.SpawnRequest{Token: w.token, Carriers: specs})
		if err != nil {
			return nil, err
		}
		w.token = spawned.Carriers[0].Token
	}
	reply, err := f.Commit(ctx, service, &apiv1.CommitRequest{Token: w.token, Key: w.key})
	if err == nil && w.job != "" {
		_, err = f.FinishCarrier(ctx, &apiv1.FinishCarrierRequest{Token: w.token})
	}
	return reply, err
}

func (f *fleet) deliverAgain(ctx context.Context) error {
	var all errgroup.Group
	all.SetLimit(16)
	for w, id := range f.samples.Range {
		all.Go(func() error {
			if reply, err := f.do(ctx, w.(work)); err != nil || reply.Receipt.Id != id {
				return errors.Join(err, fmt.Errorf("the repeat of %s got %v", id, reply))
			}
			return nil
		})
	}
	return all.Wait()
}

// revokeAll times the revokes of some new roots, and then those of the old ones.
func (f *fleet) revokeAll(ctx context.Context, trustFile string) (report string, err error) {
	trust, err := certificate.ReadTrust(trustFile)
	if err != nil {
		return "", err
	}
	var young []string
	var jobs errgroup.Group
	for i := range newRoots {
		young = append(young, fmt.Sprint("new-", i))
		grant, err := f.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: young[i], Services: services})
		if err != nil {
			return "", err
		}
		for job := range carriers {
			jobs.Go(func() error {
				_, err := f.do(ctx, work{grant.Token, fmt.Sprint("job-", job), "pay"})
				return err
			})
		}
	}
	if err := jobs.Wait(); err != nil {
		return "", err
	}
	quick, _, err := f.revoke(ctx, young, trust)
	if err != nil {
		return "", err
	}
	aged, effects, err := f.revoke(ctx, f.roots, trust)
	if failed := int(f.failed.Load()); err == nil && (effects > f.sent || effects < f.sent-failed) {
		err = fmt.Errorf("the certificates count %d effects, but %d were sent and %d failed", effects, f.sent, failed)
	}
	return fmt.Sprintf("the certificates verify and count %d effects; the median acknowledgement took %v, "+
		"and a new root's %v", effects, aged, quick), err
}

func (f *fleet) revoke(
	ctx context.Context, roots []string, trust *certificate.Trust,
) (acknowledged time.Duration, effects int, err error) {
	var times []time.Duration
	for _, root := range roots {
		epochs, began := []*apiv1.RootEpoch{{Root: root, Epoch: 1}}, time.Now()
		if _, err := f.Revoke(ctx, &apiv1.RevokeRequest{Roots: epochs, Reason: "timed"}); err != nil {
			return 0, 0, err
		}
		times = append(times, time.Since(began))
		response, err := f.GetCertificate(ctx, epochs[0])
		if err != nil {
			return 0, 0, err
		}
		verified, err := certificate.Verify([]byte(response.Envelope), trust)
		if err != nil {
			return 0, 0, err
		}
		effects += int(verified.Counts.Effects)
	}
	return median(times).Round(10 * time.Microsecond), effects, nil
}

func median(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}
