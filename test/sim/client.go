package sim

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/sim/history"
)

// callTimeout is a node's for one call. A client waits a little longer for the node.
const callTimeout = 750 * time.Millisecond

// clients is the state of the simulated users.
type clients struct {
	// busy counts the tasks that must end before the last audit.
	busy int
	// names makes each root, key and holder distinct.
	names int
	// entrance, if set, is the node that every call goes through.
	entrance *node
	// patience, if set, is the timeout of the calls that begin meanwhile.
	patience  time.Duration
	resolving bool
	underWay  []*lateRequest
	// gathering has the request to each partition that has not yet left.
	gathering map[topology.GroupID]*batch
	// layouts has what the tokens of each root id name.
	layouts map[string]ident.Layouts
}

// launch starts a task that is expected to end.
func (w *world) launch(body func()) {
	w.busy++
	w.spawn(func() {
		body()
		w.busy--
	})
}

// call sends a request through a node, as the API does, and waits for the answer.
func call[R proto.Message](w *world, to topology.GroupID, request replica.Request[R]) (R, error) {
	through := w.entrance
	if through == nil {
		through = oneOf(w.random, w.nodes...)
	}
	callTimeout := cmp.Or(w.patience, callTimeout)
	var answer R
	var err error = reason.OutcomeUnknown.Errorf("the node did not answer")
	if p := through.process; p == nil {
		w.sleep(w.plan.latency)
		err = reason.Unavailable.Errorf("the node is down")
	} else {
		w.suspend(func(wake func()) {
			answered := func(reply R, failure error) {
				if !p.dead {
					w.at(p.time()+w.plan.latency, func() { answer, err = reply, failure; wake() })
				}
			}
			w.after(w.plan.latency, func() {
				options := replica.CallOptions{Timeout: callTimeout}
				p.run(false, func() { replica.Call(p, to, request, options, answered) })
			})
			w.after(callTimeout*3/2, wake)
		})
	}
	if err == nil {
		w.trace.add(w.now, uint64(to), store.Encode(answer))
	}
	if w.log != nil {
		w.logCall(through, to, request, answer, err)
	}
	return answer, err
}

func retryable(err error) bool { return reason.Of(err).Temporary() || reason.Of(err).Uncertain() }

// expect stops the run on a refusal that a well-formed request should never get.
func expect(err error, request any, allowed ...reason.Reason) {
	for _, r := range allowed {
		if reason.Of(err) == r {
			return
		}
	}
	if err != nil && !retryable(err) {
		history.Violate(history.Truthful, "%v was refused: %v", request, err)
	}
}

// persist repeats an attempt until it reports success. Once faults have ended, that must be soon.
func (w *world) persist(goal any, attempt func() bool) {
	for calm := w.now; !attempt(); w.backOff() {
		if w.stormy {
			calm = w.now
		}
		if w.now-calm > timeout {
			history.Violate(history.Progress,
				"no success %v after the last fault: %v\n%s", timeout, goal, w.describeReplicas())
		}
	}
}

// retry makes an attempt a few times, or only once, as an impatient client would.
func (w *world) retry(attempt func() bool) {
	for !attempt() && w.chance(0.7) {
		w.backOff()
	}
}

func (w *world) backOff() { w.sleep(w.between(5*time.Millisecond, 300*time.Millisecond)) }

// insist repeats a request until it is answered.
func insist[R proto.Message](w *world, to topology.GroupID, request replica.Request[R]) (answer R) {
	w.persist(request, func() bool {
		var err error
		answer, err = call(w, to, request)
		expect(err, request)
		return err == nil
	})
	return answer
}
