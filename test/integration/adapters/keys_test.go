//go:build integration

package adapters

import (
	"slices"
	"strings"
)

// keyCase is a driver that must neither lose nor double an order.
type keyCase struct {
	driver string
	teas   int
	// unfinished names a carrier that will act again when the driver reports "between". A seal must not take it.
	unfinished string
	// whole is set if every carrier must have finished at the end.
	whole, redis bool
}

var keyCases = []keyCase{
	{driver: "js/keys.js one-id-in-two-queues", teas: 2, redis: true},
	{driver: "js/keys.js openai-crowd", teas: 48, whole: true},
	{driver: "js/keys.js openai-restored-in-its-run", teas: 1},
	{driver: "js/keys.js openai-handed-back", teas: 1, unfinished: "desk", whole: true},
	{driver: "js/keys.js answers-without-and-with-ids", teas: 6},
	{driver: "js/keys.js ai-approved", teas: 2, whole: true},
	{driver: "js/keys.js ai-approved-and-resumed", teas: 2},
	{driver: "js/keys.js retried-subgraph-asks", teas: 12},
	{driver: "py/keys.py retried_subgraph_asks", teas: 12},
	{driver: "py/keys.py answers_with_and_without_ids", teas: 64},
	{driver: "py/keys.py eager_retries", teas: 5, whole: true},
	{driver: "py/keys.py forwarded_headers", teas: 2, whole: true},
	{driver: "py/keys.py calls_itself", teas: 2, whole: true},
	{driver: "py/keys.py groups", teas: 5, whole: true, redis: true},
	{driver: "py/keys.py missing_ids", teas: 1, whole: true, redis: true},
	{driver: "py/keys.py chords", teas: 0},
	{driver: "py/keys.py queued_link", teas: 2, unfinished: "buy", whole: true, redis: true},
}

func (c keyCase) play(s *scene) {
	if c.redis {
		s.startRedis()
	}
	release := s.hold("between")
	p := s.start("", c.driver)
	if c.unfinished != "" {
		s.await("between", 1)
		s.wantUnfinished(c.unfinished)
	}
	release()
	p.wantResult("done")
	s.wantOrders(slices.Repeat([]string{"tea"}, c.teas)...)
	for _, carrier := range s.carriers() {
		if c.whole && !carrier.Finished {
			s.Errorf("%s has not finished", carrier.Name)
		}
	}
}

func (s *scene) wantUnfinished(name string) {
	s.Helper()
	for _, c := range s.carriers() {
		if strings.HasPrefix(c.Name, name+" ") && !c.Finished {
			return
		}
	}
	s.Errorf("no carrier %q is unfinished, so a seal could end work that is still to come", name)
}

// graphInAJob suspends a job between its graph's two nodes. The job must wait, and not begin its graph again.
func graphInAJob(s *scene, driver string) {
	release := s.hold("between")
	p := s.start("", driver)
	s.await("between", 1)
	resume := s.suspend()
	release()
	s.await("suspended", 1)
	resume()
	p.wantResult("done")
	s.wantOrders("tea")
}

// suspendedLink has Celery send a chain's second task while no carrier can be spawned for it.
func suspendedLink(s *scene) {
	s.startRedis()
	ordered, between := s.hold("ordered"), s.hold("between")
	p := s.start("", "py/keys.py queued_link")
	s.await("ordered", 1)
	resume := s.suspend()
	ordered()
	s.await("between", 1)
	s.wantUnfinished("buy")
	resume()
	between()
	p.wantResult("done")
	s.wantOrders("tea", "tea")
}
