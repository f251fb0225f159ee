package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/pgguard"
	"github.com/rootfence/rootfence/guard/riverguard"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/pgtest"
)

type jobArgs struct{ Request, Behaviour string }

// A worker holds a permit from the start of a plainJob. An actJob's kind is in OnlyAct.
type (
	plainJob struct{ jobArgs }
	actJob   struct{ jobArgs }
)

func (plainJob) Kind() string { return "plain" }
func (actJob) Kind() string   { return "act" }

// queue is the database, and the client that inserts jobs.
type queue struct {
	server   *pgtest.Server
	pool     *pgxpool.Pool
	inserter *river.Client[pgx.Tx]
}

func (q *queue) start(ctx context.Context, fence *client.Client) (err error) {
	if q.server, err = pgtest.Launch(ctx, "track_commit_timestamp=on"); err != nil {
		return err
	}
	if q.pool, err = pgxpool.New(ctx, q.server.URL+"&pool_max_conns=16"); err != nil {
		return err
	}
	migrator, err := rivermigrate.New(riverpgxv5.New(q.pool), nil)
	if err != nil {
		return err
	}
	if _, err := migrator.Migrate(ctx, rivermigrate.DirectionUp, nil); err != nil {
		return err
	}
	if _, err := q.pool.Exec(ctx, pgguard.Schema+"CREATE TABLE effects (request text NOT NULL)"); err != nil {
		return err
	}
	q.inserter, err = riverguard.NewClient(riverpgxv5.New(q.pool), &river.Config{}, nil,
		&riverguard.Fence{Client: fence, Service: jobs})
	return err
}

func (q *queue) Close() error {
	if q.pool != nil {
		q.pool.Close()
	}
	if q.server == nil {
		return nil
	}
	return q.server.Stop()
}

// enqueue inserts a job or a callback under the parent, and sometimes its twin.
func (s *adapterStory) enqueue(ctx context.Context, parent *carrier, b behaviour) {
	child := s.plan(nil, parent)
	r := &request{id: child.name, service: jobs, behaviour: b}
	s.locked(func() { child.services, child.firstSent = []string{jobs}, now() })
	s.upstream.locked(func() { s.upstream.requests[r.id] = r })
	var args river.JobArgs = plainJob{jobArgs{r.id, b.name}}
	if strings.HasPrefix(b.name, actsPrefix) && b.name != workersTransaction {
		args = actJob{jobArgs{r.id, b.name}}
	}
	options := &river.InsertOpts{MaxAttempts: 3}
	if s.random.oneIn(8) {
		options.ScheduledAt = time.Now().Add(s.random.upTo(2 * time.Second))
	}
	for more := true; more; more = s.random.oneIn(4) {
		inserted, err := s.queue.inserter.Insert(riverguard.WithParent(ctx, parent.token, r.id), args, options)
		var metadata struct {
			Carrier struct{ ID, Sealed string } `json:"rootfence_carrier"`
		}
		if err != nil || json.Unmarshal(inserted.Job.Metadata, &metadata) != nil {
			if errors.Is(err, reason.Revoked) {
				s.locked(func() { child.revokedAt = now() })
			}
			return
		}
		token := s.openToken(ctx, child, metadata.Carrier.Sealed)
		if token != "" && bytes.Contains(inserted.Job.Metadata, []byte(token)) {
			s.flag(onlyHoldersAuthorize, "the row of the job %s has its token in the clear", r.id)
		}
		s.locked(func() {
			born := s.noteBirth(child, &apiv1.SpawnedCarrier{Id: metadata.Carrier.ID, Token: token})
			if r.carrier == nil && born != nil {
				r.carrier, s.requests = born, append(s.requests, r)
			}
		})
	}
}

// openToken does as a worker does, so that the story can spawn under a job. Only a retired key's stays sealed.
func (s *adapterStory) openToken(ctx context.Context, job *spawn, sealed string) (token string) {
	s.persist(ctx, "opening a job's token", func() (bool, error) {
		sink := s.client.Sink(jobs, client.Options{Timeout: callTimeout})
		reply, err := sink.OpenToken(ctx, &apiv1.OpenTokenRequest{Sealed: sealed})
		token = reply.GetToken()
		retired := errors.Is(err, reason.Unauthenticated) && s.rotation.record().mayRefuse(job.firstSent, now())
		if answerTo(err).isFinal() && token == "" && !retired {
			s.flag(rotatedKeysEnd, "the token of the job %s did not open: %v", job.name, err)
		}
		return answerTo(err).isFinal(), err
	})
	return token
}

// read adds each transaction to the upstream's record, with the time of its commit, and each job's state.
func (q *queue) read(ctx context.Context, u *upstream) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	var id, state string
	var at time.Time
	rows, _ := q.pool.Query(ctx,
		"SELECT request, pg_xact_commit_timestamp(xmin) FROM effects") // ForEachRow has the error.
	if _, err := pgx.ForEachRow(rows, []any{&id, &at}, func() error {
		r, landed := u.requests[id], at.UnixNano()
		r.visits = append(r.visits, &visit{behaviour: r.behaviour, arrived: landed, landed: landed, answered: landed})
		return nil
	}); err != nil {
		return err
	}
	rows, _ = q.pool.Query(ctx, "SELECT args ->> 'Request', state::text FROM river_job ORDER BY state = 'completed'")
	_, err := pgx.ForEachRow(rows, []any{&id, &state}, func() error {
		u.requests[id].jobState = state
		return nil
	})
	return err
}

// worker works jobs in a process of its own, so that it can be killed and paused.
type worker struct {
	db  *pgguard.DB
	url string
}

func runWorker(clusterFile, databaseURL, upstreamURL string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	fence, err := client.Open(ctx, clusterFile)
	if err != nil {
		return err
	}
	pool, err := pgxpool.New(ctx, databaseURL+"&pool_max_conns=24")
	if err != nil {
		return err
	}
	w := &worker{url: upstreamURL}
	if w.db, err = pgguard.Open(ctx, pool, fence, jobs); err != nil {
		return err
	}
	workers := riverguard.NewWorkers()
	riverguard.AddWorker(workers, river.WorkFunc(func(ctx context.Context, job *river.Job[plainJob]) error {
		return w.work(ctx, job.Args.jobArgs)
	}))
	riverguard.AddWorker(workers, river.WorkFunc(func(ctx context.Context, job *river.Job[actJob]) error {
		return w.work(ctx, job.Args.jobArgs)
	}))
	working, err := riverguard.NewClient(riverpgxv5.New(pool), &river.Config{
		Queues:     map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 128}},
		JobTimeout: 10 * time.Second, RescueStuckJobsAfter: 10 * time.Second,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})),
	}, workers, &riverguard.Fence{
		Client: fence, Service: jobs, Guard: w.db.Guard(), OnlyAct: []string{actJob{}.Kind()},
	})
	if err != nil {
		return err
	}
	if err := working.Start(ctx); err != nil {
		return err
	}
	<-working.Stopped()
	closing, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return w.db.Close(closing)
}

func (w *worker) work(ctx context.Context, job jobArgs) error {
	switch {
	case job.Behaviour == transaction || job.Behaviour == workersTransaction || job.Behaviour == transactionsError:
		return riverguard.Act(ctx, w.db.Transaction(pgx.TxOptions{}, job.transact))
	case strings.HasPrefix(job.Behaviour, actsPrefix):
		return riverguard.Act(ctx, jobsCall{w.url + "/do/" + job.Request})
	}
	result, err := jobsCall{w.url + "/do/" + job.Request}.Act(ctx, guard.Attempt{}, nil)
	failure := fmt.Errorf("the status is %d", result.Status)
	switch {
	case err != nil:
		return fmt.Errorf("calling the upstream: %w", err)
	case result.Status == http.StatusOK:
		return nil
	case result.Status == http.StatusTooManyRequests:
		return guard.NotDone(failure)
	case result.Status == http.StatusInternalServerError:
		return riverguard.Finished(failure)
	}
	return guard.ResultLost(failure)
}

func (job jobArgs) transact(ctx context.Context, tx pgx.Tx) (guard.Result, error) {
	_, err := tx.Exec(ctx, "INSERT INTO effects VALUES ($1)", job.Request)
	// A kill, a pause or a revoke should find some transactions under way.
	time.Sleep(rand.N(longestWork / 10))
	if job.Behaviour == transactionsError {
		err = errors.New("it is rolled back")
	}
	return guard.Result{Body: []byte(answerPrefix + job.Request)}, err
}

type jobsCall struct{ url string }

func (c jobsCall) Act(ctx context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
	// It outlasts the job's context, so that what the worker returns is what the upstream answered.
	call, err := http.NewRequestWithContext(context.WithoutCancel(ctx), http.MethodPost, c.url, nil)
	if err != nil {
		return guard.Result{}, guard.NotDone(err)
	}
	call.Header.Set("Rootfence-Attempt", attempt.ID)
	response, err := sendOnce.Do(call)
	if err != nil {
		return guard.Result{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return guard.Result{Kind: guard.KindOfStatus(response.StatusCode), Status: response.StatusCode, Body: body}, err
}
