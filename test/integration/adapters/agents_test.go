//go:build integration

package adapters

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
)

// suspension outlasts the clients' retries twice over.
const suspension = time.Minute

// framework is a driver in which a planner starts two buyers, each of which orders its item twice.
type framework struct {
	name, driver string
	// desk is set if a first agent hands off to the planner.
	desk bool
	// tickets is how many effects the run itself makes before the planner, and again after it.
	tickets int
}

var frameworks = []framework{
	{name: "openai", driver: "js/openai.js", desk: true},
	{name: "openai-stream", driver: "js/openai.js stream", desk: true},
	{name: "langgraph", driver: "js/langgraph.js", tickets: 1},
	{name: "langgraph-python", driver: "py/graph.py", tickets: 1},
	{name: "langgraph-asyncio", driver: "py/graph.py async", tickets: 1},
	{name: "ai", driver: "js/ai.js"},
	{name: "ai-stream", driver: "js/ai.js stream"},
}

// serveModel is the scripted model. A buyer tries again after a refusal, for as long as its framework lets it.
func (s *scene) serveModel(w http.ResponseWriter, r *http.Request, messages string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.events = append(s.events, "model")
	calls := []any{}
	call := func(tool, input string) {
		id := fmt.Sprint("call-", len(s.events), "-", len(calls))
		calls = append(calls, map[string]any{"id": id, "name": tool, "args": map[string]string{"input": input}})
	}
	has := func(text string) bool { return strings.Contains(messages, text) }
	line := fmt.Sprint("/", strings.Count(messages, "bought"))
	switch agent := r.PathValue("agent"); {
	case agent == "desk":
		call("transfer_to_planner", "")
	case agent == "planner" && has("buyer-done"), has("sold-out"), strings.Count(messages, "bought") >= 2:
	case agent == "planner" && s.together:
		call("buyer", "tea rum")
	case agent == "planner":
		call("buyer", "tea")
		call("buyer", "rum")
	case has(`"tea"`):
		call("order", "tea"+line)
	default:
		call("order", "rum"+line)
	}
	_ = json.NewEncoder(w).Encode(calls)
}

func (f framework) plots() map[string]func(*scene) {
	plots := map[string]func(*scene){
		"revoked": f.revoked, "fenced model": f.fencedModel, "stopped": f.stopped, "resumed": f.resumed,
	}
	if strings.HasPrefix(f.name, "langgraph") {
		plots["two in one call"], plots["two turns"] = f.twoInOneCall, f.twoTurns
		plots["tool retried"] = func(s *scene) { f.wantWhole(s.start("tool retried", f.driver)) }
	}
	if f.name == "langgraph" {
		plots["tool fails"] = f.toolFails
	}
	return plots
}

func (f framework) wantTree(s *scene, lines ...string) {
	s.Helper()
	if f.desk {
		// The desk has handed off at once, but is finished only with its run, which is the first line.
		desk := "run/desk 0"
		if strings.HasSuffix(lines[0], " finished") {
			desk += " finished"
		}
		lines = append(lines, desk)
	}
	s.wantTree(lines...)
}

func (f framework) wantFinished(s *scene, underPlanner ...string) {
	s.Helper()
	lines := []string{fmt.Sprint("run ", 2*f.tickets, " finished"), "run/planner 0 finished"}
	for _, line := range underPlanner {
		lines = append(lines, "run/planner/"+line)
	}
	f.wantTree(s, lines...)
}

func (f framework) wantWhole(p *process) {
	p.Helper()
	p.wantResult("planner-done")
	p.wantOrders("tea", "tea", "rum", "rum")
	f.wantFinished(p.scene, "buyer 2 finished", "buyer 2 finished")
}

// midway makes a fault once each buyer has ordered once, and returns how often the model has been asked by then.
func (f framework) midway(s *scene, mode string, fault func()) (p *process, asked int) {
	defer s.hold("ordered")()
	p = s.start(mode, f.driver)
	s.await("ordered", 2)
	fault()
	return p, s.count("model")
}

func (s *scene) wantAskedSince(asked, most int) {
	s.Helper()
	if got := s.count("model") - asked; got > most {
		s.Errorf("the model was called %d times after the acknowledgement, want at most %d", got, most)
	}
}

func (f framework) revoked(s *scene) {
	p, asked := f.midway(s, "", func() { s.Acknowledge(s.root) })
	p.wantResult("REVOKED")
	s.wantAskedSince(asked, 2) // Each buyer learns of the revoke at its next order.
	s.wantOrders("tea", "rum")
	f.wantTree(s, fmt.Sprint("run ", f.tickets), "run/planner 0", "run/planner/buyer 1", "run/planner/buyer 1")
}

func (f framework) fencedModel(s *scene) {
	p, asked := f.midway(s, "fenced model", func() { s.Acknowledge(s.root) })
	p.wantResult("REVOKED")
	s.wantAskedSince(asked, 0)
}

func (f framework) stopped(s *scene) {
	p, _ := f.midway(s, "", func() {
		carriers := s.carriers()
		isBuyer := func(c *apiv1.Carrier) bool { return strings.HasPrefix(c.Name, "buyer ") }
		s.StopCarrier(carriers[slices.IndexFunc(carriers, isBuyer)].Id)
	})
	p.wantResult("planner-done")
	f.wantFinished(s, "buyer 1 stopped", "buyer 2 finished", "outlived 0 finished")
}

func (f framework) suspended(s *scene) {
	var resume func()
	p, asked := f.midway(s, "", func() { resume = s.suspend() })
	time.Sleep(suspension)
	s.wantAskedSince(asked, 2)
	s.wantOrders("tea", "rum")
	resume()
	f.wantWhole(p)
}

// resumed pauses for an approval, and then makes the same tool calls again from what the framework has saved.
func (f framework) resumed(s *scene) {
	release := s.hold("paused")
	p := s.start("again", f.driver)
	s.await("paused", 1)
	for _, c := range s.carriers() {
		if c.Finished && (c.Name == "run" || strings.HasPrefix(c.Name, "planner ")) {
			s.Errorf("%s has finished while it waits for an approval", c.Name)
		}
	}
	release()
	f.wantWhole(p)
}

// twoTurns has the run itself invoke one agent twice. A finish between the turns would let a seal refuse the second.
func (f framework) twoTurns(s *scene) {
	release := s.hold("answered")
	p := s.start("two turns", f.driver)
	s.await("answered", 1)
	for _, c := range s.carriers() {
		if c.Finished {
			s.Errorf("%s has finished, and has another turn to come", c.Name)
		}
	}
	release()
	p.wantResult("buyer-done")
	p.wantOrders("tea", "tea", "rum", "rum")
	f.wantTree(s, "run 0 finished", "run/buyer 4 finished")
}

func (f framework) twoInOneCall(s *scene) {
	s.mu.Lock()
	s.together = true
	s.mu.Unlock()
	f.wantWhole(s.start("", f.driver))
}

func (f framework) toolFails(s *scene) {
	s.start("tool fails", f.driver).wantResult("planner-done")
	f.wantFinished(s, "buyer 0 finished", "buyer 0 finished")
}
