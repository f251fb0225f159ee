package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// restoredStories is about how many stories are read again from a restored cluster.
const restoredStories = 24

// export is an epoch's whole ledger in brief. The order of its rows does not count.
type export struct {
	rows int
	sum  uint64
}

func summarize(ledger []*apiv1.Receipt) export {
	brief := export{rows: len(ledger)}
	for _, r := range ledger {
		brief.sum += maphash.Comparable(receiptSeed, struct {
			receipt                       uint64
			carrier, service, key, digest string
		}{fingerprint(r), r.Carrier, r.Service, r.Key, string(r.PayloadDigest)})
	}
	return brief
}

// keepsake is what is kept of a story that has been judged.
type keepsake struct {
	epochs []*epoch
	// token is a carrier's, and tickets the number that the first epoch's root has at that service.
	token   string
	tickets int
}

func (s *story) keep() keepsake {
	k := keepsake{epochs: s.certified()}
	if len(s.epochs) > 2*mostCountedRoots { // Each costs a run of the verifier.
		k.epochs = slices.DeleteFunc(slices.Clone(k.epochs), func(e *epoch) bool {
			return e.root != s.epochs[0].root && s.random.below(len(s.epochs)) >= 2*mostCountedRoots
		})
	}
	for _, e := range s.epochs {
		for _, r := range e.ledger {
			if r.Service == tickets && birthRoot(r.Carrier) == s.epochs[0].root {
				k.tickets++
			}
		}
	}
	if at := slices.IndexFunc(s.carriers, func(c *carrier) bool { return c.route(tickets) != nil }); at >= 0 {
		k.token = s.carriers[at].token
	}
	return k
}

func birthRoot(carrier string) string {
	birth, _ := splitNumber(carrier)
	root, _ := splitNumber(birth)
	return root
}

// checkRestore loses every disk under load, and holds the next generation against what was judged, and what was sent.
func (s *site) checkRestore(ctx context.Context, kept []keepsake, rate int) error {
	lost, err := s.loseUnderLoad(ctx, rate)
	if err := errors.Join(err, s.stop()); err != nil || s.violations() > 0 {
		return err
	}
	if err := s.spoilArchive(ctx); err != nil {
		return err
	}
	next := &site{findings: s.findings, binary: s.binary, seed: s.seed, dir: s.dir + "/restored"}
	spec := s.spec(0, append(slices.Clone(services), refunds)...)
	spec.Shards, spec.RestoreFrom, spec.RestoreTrust = 0, s.archive.link, s.firstTrust()
	spec.RestoreFollowKeys, spec.RestoreStopped = true, true
	if err = next.start(ctx, spec); err == nil {
		next.services = services
		err = errors.Join(
			each(kept, func(k keepsake) error { return next.newStory(0).checkRestored(ctx, k) }),
			each(lost, func(l *loss) error { return next.newStory(0).checkLoss(ctx, l) }))
	}
	return errors.Join(err, next.stop())
}

func (s *story) checkRestored(ctx context.Context, k keepsake) error {
	newest := k.epochs[0]
	for _, e := range k.epochs {
		reply := &apiv1.GetCertificateResponse{}
		s.insist(ctx, "reading the restored "+e.String(), func() error {
			return s.askAuthority(ctx, "GetCertificate", e.ref(), reply)
		})
		before := e.exports[0]
		s.exportLedger(ctx, e)
		if after := summarize(e.ledger); after != before {
			s.flag(restoreKeepsHistory, "%s had the export %v, and has %v", e, before, after)
		}
		status, output, err := s.verify(e, reply.Envelope, e.ledger)
		if err != nil {
			return err
		}
		state, final := &apiv1.Revocation{}, e.final()
		s.insist(ctx, "looking at "+e.String(), func() error {
			return s.askAuthority(ctx, "GetRevocation", e.ref(), state)
		})
		switch same := final != nil && final.bytes == sha256.Sum256([]byte(reply.Envelope)); {
		case same && status != 1 && (state.Forced && !state.Drained) == final.Forced:
			s.count(restoredCount, 1)
		case !same && !e.leaves && status == 3 && state.Forced && !state.Acknowledged:
			s.count(lostCount, 1)
		default:
			s.flag(restoreKeepsHistory, "%s (the same certificate: %t) is %v, and verify exits %d: %s",
				e, same, state, status, output)
		}
		if e.ledger = nil; e.root == newest.root {
			newest = e
		}
	}
	s.insist(ctx, "using an old token", func() error {
		old := &apiv1.CommitRequest{Token: k.token, Key: "0"}
		_, err := s.commitJSON(ctx, pick(s.random, s.nodesOf(tickets)), tickets, old)
		if !answerTo(err).isFinal() {
			return err
		} else if reason.Of(err) != reason.Unauthenticated {
			s.flag(restoreKeepsHistory, "a token of the lost cluster got %v", err)
		}
		return nil
	})
	if c := s.spawn(ctx, s.plan(s.reauthorize(ctx, newest), nil)); c != nil {
		r := s.commit(ctx, c.route(tickets), s.newKey(c.route(tickets)), 0)
		if string(r.GetResult()) != keyText(uint32(k.tickets+1)) {
			s.flag(restoreKeepsHistory, "%s had %d tickets, and its next is %v", newest.root, k.tickets, r)
		}
	}
	return ctx.Err()
}
