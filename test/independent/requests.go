package main

import (
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// adapterHistory is what a story's agents sent through the adapters, what the upstream did, and what people said.
type adapterHistory struct {
	requests []*request
	// settlements is by attempt.
	settlements map[string]*settlement
	// amendments has those that were asked for, by attempt.
	amendments   map[string]amendment
	refusals     []refusal
	holdRefusals []holdRefusal
}

// request is one key of one carrier, one call with no key, or one job.
type request struct {
	// id is its key, and is unique in the cluster.
	id, service string
	carrier     *carrier
	behaviour   behaviour
	keyless     bool
	// outside, if set, is a method and the start of a path that no scope allows.
	outside string
	// digest is the one that the ledger must have, where a guide says how it is made.
	digest []byte
	calls  []*agentCall
	visits []*visit
	// jobState is River's, at the end.
	jobState string
}

func (r *request) String() string {
	return r.id + " (" + r.behaviour.name + ") of " + r.carrier.id + " at " + r.service
}

// agentCall is one attempt by an agent.
type agentCall struct {
	sent, got instant
	// endpoint is the URL of the proxy or the gateway that it went to.
	endpoint string
	// broken says that no whole answer came.
	broken bool
	// reason is set if the adapter answered by itself.
	reason           reason.Reason
	status           int
	outcome, receipt string
	replayed         bool
	// answer is the upstream's text that it had, if any.
	answer string
}

// visit is one arrival of a request at the upstream, as the upstream recorded it.
type visit struct {
	behaviour behaviour
	// call is the position of the agent's call that it came from.
	call                          int
	attempt, upstreamKey, session string
	// text is in its answer, and in no other.
	text string
	// landed and answered are never until they happen.
	arrived, landed, answered instant
	// hungUp says that the holder's connection had ended before the answer.
	hungUp bool
	// sawToken says that the agent's token came with it.
	sawToken bool
	// place is the upstream that it came to, and askedAt those whose resolvers were asked about it. The first is "".
	place   string
	askedAt []string
	// askedLate says that its service had been moved to another upstream by then.
	askedLate bool
	// resolved has what the resolver answered for it.
	resolved []string
}

const answerPrefix = "upstream-answer-"

func hasAnswer(text string) bool { return strings.Contains(text, answerPrefix) }

// settlement is a person's dealings with one attempt.
type settlement struct {
	proposed []string
	// sent is the start of the first call, and got the end of the first that had a receipt.
	sent, got instant
	receipt   *apiv1.Receipt
}

// refusal is a call that must fail.
type refusal struct {
	breaks    check
	what      string
	want, got reason.Reason
	// afterRevoke says that REVOKED is true as well.
	afterRevoke bool
}

const person = "on-call"

func noteFor(attempt string) string { return "looked up " + attempt }
