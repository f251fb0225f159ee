package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/standin"
)

// audit cuts the power once more, and only then reads the evidence. It holds one story's ledger for each worker.
func (s *site) audit(ctx context.Context, stories []*story) error {
	s.kill(s.allNodes()...)
	if err := s.run(s.allNodes()...); err != nil {
		return err
	}
	began := time.Now()
	s.awaitReady(ctx, s.allNodes())
	fmt.Printf("seed %d: ready %.1f s after the last loss of power\n", s.seed, time.Since(began).Seconds())
	return errors.Join(
		each(stories, func(st *story) error {
			st.rebindLate(ctx)
			st.probe(ctx)
			return nil
		}),
		s.readUpstream(ctx, stories),
		each(stories, func(st *story) error { return st.audit(ctx) }),
	)
}

func each(stories []*story, do func(*story) error) error {
	var group errgroup.Group
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, st := range stories {
		group.Go(func() error { return do(st) })
	}
	return group.Wait()
}

func (s *site) readUpstream(ctx context.Context, stories []*story) error {
	lanes := map[string]*lane{}
	for _, st := range stories {
		for _, c := range st.carriers {
			lanes[c.id] = c.lane(mail)
		}
	}
	return s.upstream.Record(ctx, "", func(e *standin.Entry) {
		if key, ok := parseKey(e.Key); !ok || lanes[e.Carrier] == nil {
			s.flag(upstreamMatchesLedger, "the upstream got %+v, which nobody sent", *e)
		} else if l := lanes[e.Carrier]; e.Real {
			l.acts = append(l.acts, act{key: key, attempt: e.AttemptID, at: e.Ended})
		}
	})
}

func (s *story) audit(ctx context.Context) error {
	for _, e := range s.epochs {
		envelope := s.finalCertificate(ctx, e)
		s.exportLedger(ctx, e)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if s.random.oneIn(100) {
			if err := s.runVerifier(e, envelope); err != nil {
				return err
			}
		}
	}
	judge(&s.history, s.outages, s.findings)
	s.history = history{}
	return nil
}

func (s *story) exportLedger(ctx context.Context, e *epoch) {
	request := &apiv1.ListAcceptancesRequest{Root: e.root, Epoch: e.number}
	for more := true; more; {
		more = false
		s.insist(ctx, "exporting "+e.String(), func() error {
			page, err := s.client.ListAcceptances(ctx, request)
			if err == nil {
				e.ledger, request.PageToken, more = append(e.ledger, page.Acceptances...), page.NextPageToken, page.NextPageToken != ""
			}
			return err
		})
	}
}

func (s *story) runVerifier(e *epoch, envelope string) error {
	var rows []byte
	for _, r := range e.ledger {
		line, err := protojson.Marshal(r)
		if err != nil {
			return err
		}
		rows = append(append(rows, line...), '\n')
	}
	path := filepath.Join(s.dir, strings.ReplaceAll(e.String(), "/", "-"))
	if err := errors.Join(os.WriteFile(path+".dsse.json", []byte(envelope), 0o600), os.WriteFile(path+".jsonl", rows, 0o600)); err != nil {
		return err
	}
	want := 3
	if n := len(e.certificates); n > 0 && e.certificates[n-1].Verdict == "quiescent" {
		want = 0
	}
	command := exec.Command(s.binary, "verify", path+".dsse.json", "--trust", s.cluster.File.TrustFile, "--ledger", path+".jsonl")
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != want {
		s.flag(certificatesVerify, "rootfence verify should exit %d for %s: %v: %s", want, e, err, output)
	}
	s.count("certificates and ledgers given to rootfence verify", 1)
	return nil
}
