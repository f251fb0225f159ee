// Package operator revokes a drill's roots and fetches their certificates, in a process of its own.
//
// A real operator shares no scheduler and no collector with the fleet's clients, so their pauses
// must stay out of the revoke's figures. The drill gives each order before it is due, and the
// operator keeps the time and stamps each answer itself, on the same clock as the drill.
package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/reason"
)

const (
	// An operator wants early word of a revoke that is held up, and then asks less often.
	firstWait, laterWait = 250 * time.Millisecond, time.Second
	// answerTimeout is how much longer than its wait a call may take before it is made again.
	answerTimeout = 3 * time.Second
	betweenCalls  = 20 * time.Millisecond
	// A fetch is repeated for up to fetchPatience, with fetchTimeout for each attempt.
	fetchTimeout, fetchPatience = 10 * time.Second, 90 * time.Second
)

// Order is one call's worth of roots to revoke.
type Order struct {
	Due   record.Time
	Roots []string
	// Carrier, in the place of Roots, is one to stop. Its acknowledgement has the stop's id as its text.
	Carrier string
	// Repeat marks a second operator, who fetches no provisional certificate.
	Repeat bool
}

// Kind says what an Event reports.
type Kind uint8

// The kinds of event. Those that name no root are about the whole order.
const (
	// Sent comes before the first call. It names no root.
	Sent Kind = iota + 1
	// Held says that an answer named what the root's revoke waits for.
	Held
	Acknowledged
	// Provisional and Final have the certificate as their text.
	Provisional
	Final
	// Refused and FetchFailed have the error as their text, and name no root.
	Refused
	FetchFailed
	// Done is an order's last event. It names no root.
	Done
)

// Event is something that the operator did or was told.
type Event struct {
	Kind Kind
	At   record.Time
	// Root is a position in the order's roots.
	Root int
	Text string
	// Timing may come with Final.
	Timing *record.RevokeTiming
}

// task carries out one order.
type task struct {
	Order
	client *client.Client
	now    func() record.Time
	report func(Event)

	positions map[string]int
	fetches   sync.WaitGroup
}

func (t *task) tell(kind Kind, root int, text string) {
	t.report(Event{Kind: kind, At: t.now(), Root: root, Text: text})
}

func (t *task) tellFinal(root int, c *apiv1.StreamedCertificate) {
	at, took := t.now(), record.TimingOf(c.Timing)
	t.report(Event{Kind: Final, At: at, Root: root, Text: codec.View(c.Envelope), Timing: took})
}

func (t *task) epochs(roots []int) (epochs []*apiv1.RootEpoch) {
	for _, root := range roots {
		epochs = append(epochs, &apiv1.RootEpoch{Root: t.Roots[root], Epoch: record.Epoch})
	}
	return epochs
}

func (t *task) run(ctx context.Context) {
	open := make([]int, len(t.Roots))
	t.positions = make(map[string]int, len(t.Roots))
	for i, name := range t.Roots {
		open[i], t.positions[name] = i, i
	}
	pause.For(ctx, t.Due-t.now())
	t.tell(Sent, 0, "")
	if t.Carrier != "" {
		t.stop(ctx)
	} else {
		t.revoke(ctx, open)
	}
	t.fetches.Wait()
	t.tell(Done, 0, "")
}

// revoke asks until every root is acknowledged. It fetches the certificates that do not come in the same call.
func (t *task) revoke(ctx context.Context, open []int) {
	wantsProvisional := !t.Repeat
	for wait := firstWait; len(open) > 0 && ctx.Err() == nil; {
		heard, err := t.ask(ctx, open, wait)
		pending := errors.Is(err, reason.Pending)
		if err != nil && !pending && !worthRepeating(err) {
			t.tell(Refused, 0, err.Error())
			return
		}
		for _, state := range reason.ToProto(err).GetRevocations() {
			if root, ours := t.positions[state.Root]; ours && len(state.WaitingOn) > 0 {
				t.tell(Held, root, "")
			}
		}
		uncertified := slices.DeleteFunc(slices.Clone(open), func(root int) bool { return heard[root] != Acknowledged })
		t.certify(ctx, uncertified)
		open = slices.DeleteFunc(open, func(root int) bool { return heard[root] != 0 })
		if pending && len(open) == 1 {
			wait = laterWait
			wantsProvisional = wantsProvisional && !t.fetchProvisional(ctx, open[0])
		} else if len(open) > 0 {
			pause.For(ctx, betweenCalls)
		}
	}
}

func worthRepeating(err error) bool {
	why := reason.Of(err)
	return why.Temporary() || why.Uncertain()
}

// ask makes one call, and reports its acknowledgements and certificates. It returns each root's last event.
func (t *task) ask(ctx context.Context, roots []int, wait time.Duration) (heard map[int]Kind, _ error) {
	call, cancel := context.WithTimeout(ctx, wait+answerTimeout)
	defer cancel()
	heard = map[int]Kind{}
	hear := func(kind Kind, name string, epoch uint32) (root int, ours bool) {
		root, ours = t.positions[name]
		if ours = ours && epoch == record.Epoch; ours {
			heard[root] = kind
		}
		return root, ours
	}
	request := &apiv1.RevokeRequest{
		Roots: t.epochs(roots), Reason: "drill storm", WaitMs: new(uint32(wait.Milliseconds())),
	}
	return heard, t.client.RevokeAndCertify(call, request, func(e *apiv1.RevokeEvent) error {
		for _, state := range e.Revocations {
			if !state.Acknowledged {
				continue
			}
			if root, ours := hear(Acknowledged, state.Root, state.Epoch); ours {
				if t.tell(Acknowledged, root, ""); len(heard) == 1 {
					t.fetch(ctx, t.checkFinal, []int{root})
				}
			}
		}
		if c := e.Certificate; c != nil {
			if root, ours := hear(Final, c.Root, c.Epoch); ours {
				t.tellFinal(root, c)
			}
		}
		return nil
	})
}

// checkFinal asks for the certificate of a root that has just been acknowledged. A stream waits for the final one,
// so only such a call could show one that is wrongly provisional.
func (t *task) checkFinal(ctx context.Context, roots []int) error {
	response, err := t.getCertificate(ctx, roots[0])
	if err == nil && !response.Final {
		return fmt.Errorf("%s is acknowledged, and its certificate is provisional", t.Roots[roots[0]])
	}
	return err
}

// fetchProvisional gets a certificate of a revoke that is held up, for the checker to hold against the final one.
func (t *task) fetchProvisional(ctx context.Context, root int) (fetched bool) {
	ctx, cancel := context.WithTimeout(ctx, firstWait)
	defer cancel()
	response, err := t.client.GetCertificate(ctx, t.epochs([]int{root})[0])
	if err != nil || response.Final {
		return false
	}
	t.tell(Provisional, root, response.Envelope)
	return true
}

// certify fetches the certificates of acknowledged roots. It asks for the first by itself,
// since only such a call could show a certificate that is wrongly provisional.
func (t *task) certify(ctx context.Context, roots []int) {
	if len(roots) > 0 {
		t.fetch(ctx, t.fetchOne, roots[:1])
	}
	if len(roots) > 1 {
		t.fetch(ctx, t.fetchStream, roots[1:])
	}
}

func (t *task) fetch(ctx context.Context, call func(context.Context, []int) error, roots []int) {
	t.fetches.Go(func() {
		if err := call(ctx, roots); err != nil && ctx.Err() == nil {
			t.tell(FetchFailed, 0, err.Error())
		}
	})
}

func (t *task) fetchOne(ctx context.Context, roots []int) error {
	response, err := t.getCertificate(ctx, roots[0])
	if err == nil {
		t.tell(Final, roots[0], response.Envelope)
	}
	return err
}

func (t *task) getCertificate(ctx context.Context, root int) (*apiv1.GetCertificateResponse, error) {
	for giveUp := t.now() + fetchPatience; ; pause.For(ctx, betweenCalls) {
		attempt, cancel := context.WithTimeout(ctx, fetchTimeout)
		response, err := t.client.GetCertificate(attempt, t.epochs([]int{root})[0])
		cancel()
		if err == nil || !worthRepeating(err) || t.now() > giveUp || ctx.Err() != nil {
			return response, err
		}
	}
}

func (t *task) fetchStream(ctx context.Context, roots []int) error {
	return t.client.Certificates(ctx, t.epochs(roots), func(c *apiv1.StreamedCertificate) error {
		root, ours := t.positions[c.Root]
		if !ours {
			return fmt.Errorf("a certificate of %q came, which was not asked for", c.Root)
		}
		t.tellFinal(root, c)
		return nil
	})
}
