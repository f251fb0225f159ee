package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
)

// A cluster is lost while doomedStories together send at most mostCallsAtALoss in a second.
const doomedStories, mostCallsAtALoss = 12, 40_000

// longestGrace is how long a doomed cluster may last. It is enough for two more restore points.
const longestGrace = 8 * time.Second

func standIn(name string) local.Service {
	if name == refunds {
		return local.Service{Name: name, Handler: local.StandIn(tickets).Handler}
	}
	return local.StandIn(name)
}

// loss is the history of one epoch whose cluster was lost, and what the next generation says of it.
type loss struct {
	*history
	// safeUntil is a time up to which `rootfence archive check` has said that the archive has all.
	safeUntil instant

	state *apiv1.Revocation
	// certificate is the digest of its envelope, and status how `rootfence verify` exits for it and the ledger.
	certificate [32]byte
	status      int
	missing     []string
	// knownUntil is never unless the export names a time after which rows may be missing.
	knownUntil instant
	// next has the number that each counting service gave the root's first effect in the new generation.
	next map[string]int
}

// addService follows docs/operating.md.
func (s *site) addService(ctx context.Context) error {
	ports, claim, err := local.ClaimPorts(12)
	if err != nil {
		return err
	}
	s.held = append(s.held, claim)
	output, err := s.command(ctx, "service", "add", refunds, "--handler", standIn(refunds).Handler,
		"--port", strconv.Itoa(ports.First))
	var added []struct{ Name, URL, Config string }
	if err := errors.Join(err, json.Unmarshal(output, &added)); err != nil {
		return fmt.Errorf("adding a service: %w", err)
	}
	var members []*node
	for _, n := range added {
		output, err := exec.CommandContext(ctx, s.binary, "bootstrap", "--config", n.Config).CombinedOutput()
		if err != nil {
			return fmt.Errorf("bootstrapping %s: %w: %s", n.Name, err, output)
		}
		members = append(members, &node{name: n.Name, url: n.URL, argv: s.serve(n.Config)})
	}
	if err := s.run(members...); err != nil {
		return err
	}
	t := &tier{roles: []string{refunds}}
	t.nodes.Store(&members)
	s.tiers, s.tierOf[refunds] = append(s.tiers, t), t
	s.awaitReady(ctx, members)
	return nil
}

// loseUnderLoad adds a service and grows it, and kills every node for good while roots act and are revoked.
func (s *site) loseUnderLoad(ctx context.Context, rate int) (lost []*loss, err error) {
	if err := s.addService(ctx); err != nil {
		return nil, err
	}
	// The vault is left out, since its holders would wait for the cluster.
	s.services = []string{tickets, payments, storage, mail, refunds}
	traffic, stopTraffic := context.WithCancel(ctx)
	var playing sync.WaitGroup
	defer playing.Wait()
	defer stopTraffic()
	var stories []*story
	for i := range doomedStories {
		st := s.newStory(firstDoomedStory + i)
		e := st.create(ctx, "a", "first")
		for range 3 {
			st.spawn(ctx, st.plan(e, nil))
		}
		stories = append(stories, st)
		playing.Go(func() {
			st.pump(ctx, traffic.Done(), rate/doomedStories)
			st.open.Wait()
		})
	}
	sleep(ctx, time.Second)
	safeUntil := now()
	s.awaitArchive(ctx, 0)

	random := newDice(s.seed, 1<<39)
	left := random.upTo(longestGrace)
	playing.Go(func() {
		sleep(traffic, random.upTo(left+1))
		_, _ = s.command(traffic, "service", "grow", refunds, "--partitions", "3") // The loss may overtake it.
	})
	for _, st := range stories[:2*doomedStories/3] {
		playing.Go(func() { st.revokeBeforeLoss(traffic, random.upTo(left+1)) })
	}
	sleep(ctx, left)
	s.halt()
	for _, st := range stories {
		lost = append(lost, &loss{history: &st.history, safeUntil: safeUntil, knownUntil: never})
	}
	return lost, ctx.Err()
}

func (s *story) revokeBeforeLoss(ctx context.Context, after time.Duration) {
	e := s.epochs[0]
	if sleep(ctx, after) {
		s.locked(func() { e.cutSent = now() })
		_ = s.askAuthority(ctx, "Revoke", s.orderExactly(e).request, &apiv1.RevokeResponse{})
		_, _ = s.readCertificate(ctx, e)
	}
}

// checkLoss asks the next generation about an epoch, and has its root act again.
func (s *story) checkLoss(ctx context.Context, l *loss) (err error) {
	e, reply := l.epochs[0], &apiv1.GetCertificateResponse{}
	s.insist(ctx, "reading the restored "+e.String(), func() error {
		return s.askAuthority(ctx, "GetCertificate", e.ref(), reply)
	})
	l.state, l.certificate = &apiv1.Revocation{}, sha256.Sum256([]byte(reply.Envelope))
	s.insist(ctx, "looking at "+e.String(), func() error {
		return s.askAuthority(ctx, "GetRevocation", e.ref(), l.state)
	})
	e.ledger = s.readPages(ctx, e, func(page *apiv1.ListAcceptancesResponse) {
		l.missing = append(l.missing, page.MissingRows...)
		if until, err := time.Parse(time.RFC3339, page.KnownUntil); err == nil {
			l.knownUntil = until.UnixNano()
		}
	})
	if l.status, _, err = s.verify(e, reply.Envelope, e.ledger); err != nil {
		return err
	}
	l.next = map[string]int{}
	child := s.plan(s.reauthorize(ctx, e), nil)
	child.services = []string{tickets, payments, refunds}
	if c := s.spawn(ctx, child); c != nil {
		for _, route := range c.routes {
			l.next[route.service], _ = strconv.Atoi(string(s.commit(ctx, route, s.newKey(route), 0).GetResult()))
		}
	}
	if ctx.Err() == nil {
		judgeLoss(l, s.findings)
	}
	return ctx.Err()
}

// judgeLoss does no I/O.
func judgeLoss(l *loss, f *findings) {
	j, e := newJudgement(l.history, nil, f), l.epochs[0]
	rows := j.fileRows()
	j.judgeServiceState(rows)
	complete := l.state.Acknowledged && len(l.missing) == 0
	switch final := e.final(); {
	case l.state.Forced && !l.state.Acknowledged && l.status == 3 && l.knownUntil != never:
		f.count(lostCount, 1)
	case !l.state.Acknowledged || e.cutSent == never || final != nil && final.bytes != l.certificate,
		complete && l.status == 1:
		f.flag(restoreIsWhole, "%s is %v, lacks %q, and verify exits %d", e, l.state, l.missing, l.status)
	default:
		f.count(restoredCount, 1)
	}
	due := max(l.safeUntil, l.knownUntil)
	if len(l.missing) > 0 {
		due = l.safeUntil
		f.count("restored epochs that were said to lack rows", 1)
	}
	counted := map[string]int{}
	for route, keys := range rows {
		calls, _ := j.sumCalls(route)
		for key, k := range calls {
			r := keys[key]
			switch {
			case r.Receipt == nil && k.confirmed < due && !k.declined:
				f.flag(restoreIsWhole, "%s, key %d was confirmed at %s, and has no row; all is known until %s",
					route, key, clock(k.confirmed), clock(due))
			case r.Receipt == nil:
				continue
			case r.Outcome == abandoned && r.SettledBy == "restore":
				if k.origin == never || l.state.Acknowledged || endedBefore(route, uint32(key), due) {
					f.flag(restoreIsWhole, "%s, key %d was not open at %s, and is abandoned: %v",
						route, key, clock(due), r.Receipt)
				}
			case k.origin == never || k.revoked || k.confirmed != never && !isRowOf(r.Receipt, k.receipt):
				f.flag(restoreIsWhole, "%s, key %d has a row that its calls rule out: %v", route, key, r.Receipt)
			}
			counted[route.service]++
		}
	}
	f.count(survivedCount, len(e.ledger))
	for service, next := range l.next {
		if next != counted[service]+1 {
			f.flag(restoreIsWhole, "%s has %d rows at %s, which counts on with %d", e, counted[service], service, next)
		}
	}
}

// endedBefore reports that a key had its receipt or its REVOKED by then, and so had no open permit afterwards.
func endedBefore(l *route, key uint32, then instant) bool {
	return slices.ContainsFunc(l.calls, func(c call) bool {
		return c.key == key && !c.altered && c.got < then && (c.answer.isReceipt() || c.answer == gotRevoked)
	})
}
