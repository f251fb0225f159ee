package main

import (
	"slices"
	"time"
)

// The services behind adapters.
const (
	// shop is a proxy with no declaration and no resolver, bank has declarations, and depot a resolver.
	// Depot is moved to other upstreams, and only its first has a declaration.
	shop  = "shop"
	bank  = "bank"
	depot = "depot"
	// crm is an MCP server at a URL, whose owner declares facts in mid-run. files is one on stdio.
	crm   = "crm"
	files = "files"
	// jobs is a River queue.
	jobs = "jobs"
)

var adapted = []string{shop, bank, depot, crm, files, jobs}

func isProxy(service string) bool { return service == shop || service == bank || service == depot }

const (
	// longestWork is how long the upstream goes on after a request, so that the declared time is true.
	longestWork    = time.Second
	finishedWithin = 3 * time.Second

	declaredTime  = "finished-within=3s"
	declaredReads = "reads-have-no-effects"
	declared500   = "final-status=500"

	chatPattern      = "POST /chat/*"
	declaredChat     = "no-effects=" + chatPattern
	statusOverloaded = 529
)

// landing is when a request has its effect.
type landing int

const (
	landsNever landing = iota
	landsAtOnce
	// landsSlowly is before the answer, after a wait.
	landsSlowly
	// landsLate is after the answer.
	landsLate
)

// behaviour is one thing that an upstream does with a request, and what the guides say follows from it.
type behaviour struct {
	name    string
	status  int
	lands   landing
	outcome string
	// message is the rest of a JSON-RPC response. ANSWER stands for the text that tells one answer from another.
	message string
	// declaration, where it is made, turns the outcome into declared.
	declaration, declared string
	// started is an answer that the same key gets again while its permit is open.
	started, isRead bool
	// noEffects is for the calls that match chatPattern.
	noEffects bool
}

// These have code of their own.
const (
	noAnswer     = "no answer"
	unprovedEnd  = "a body that ends with its connection"
	keyInUse     = "409 for a key in use"
	redirected   = "307 with a location"
	lostSession  = "a lost session"
	endless      = "a model's endless answer"
	startsTask   = "a task"
	resultIsLost = "a worker that lost its result"
	// Jobs with these names call Act.
	actsPrefix         = "Act: "
	transaction        = actsPrefix + "a transaction"
	workersTransaction = actsPrefix + "a transaction under the worker's permit"
	transactionsError  = actsPrefix + "a transaction that is rolled back"
)

var (
	// voided is what becomes of a request whose attempt a resolver or a person has voided.
	voided = behaviour{name: "voided", status: 503, outcome: open}

	proxyBehaviours = []behaviour{
		{name: "201", status: 201, lands: landsAtOnce, outcome: committed},
		{name: "a slow 200", status: 200, lands: landsSlowly, outcome: committed},
		{name: "a read", status: 200, outcome: committed, isRead: true, declaration: declaredReads, declared: read},
		{name: "a failed read", status: 502, outcome: open, isRead: true, declaration: declaredReads, declared: read},
		{name: "303", status: 303, lands: landsAtOnce, outcome: committed},
		{name: "404", status: 404, outcome: refused},
		{name: "409", status: 409, outcome: refused},
		{name: keyInUse, status: 409, outcome: notProcessed},
		{name: "307", status: 307, outcome: notProcessed},
		{name: redirected, status: 307, outcome: notProcessed},
		{name: "308", status: 308, outcome: notProcessed},
		{name: "421", status: 421, outcome: notProcessed},
		{name: "425", status: 425, outcome: notProcessed},
		{name: "429", status: 429, outcome: notProcessed},
		{name: "501", status: 501, lands: landsAtOnce, outcome: unknown},
		{name: "505", status: 505, outcome: unknown},
		{
			name: "202", status: 202, lands: landsLate, outcome: open, started: true,
			declaration: "final-status=202", declared: committed,
		},
		{name: "500", status: 500, lands: landsLate, outcome: open, declaration: declared500, declared: unknown},
		{name: "408", status: 408, lands: landsLate, outcome: open},
		{name: "499", status: 499, lands: landsLate, outcome: open},
		{name: "504", status: 504, lands: landsLate, outcome: open},
		{name: unprovedEnd, status: 200, lands: landsLate, outcome: open},
		{name: noAnswer, lands: landsLate, outcome: open},
	}

	toolBehaviours = []behaviour{
		{name: "a result", status: 200, lands: landsAtOnce, outcome: committed, message: toolResult},
		{name: "a slow result", status: 200, lands: landsSlowly, outcome: committed, message: toolResult},
		{
			name: "a resource", status: 200, outcome: committed, isRead: true,
			declaration: declaredReads, declared: read,
			message: `"result":{"contents":[{"uri":"check:a","text":"ANSWER"}]}`,
		},
		{
			name: "isError", status: 200, lands: landsAtOnce, outcome: unknown,
			message: `"result":{"isError":true,"content":[{"type":"text","text":"ANSWER"}]}`,
		},
		{name: "-32022", status: 200, outcome: refused, message: `"error":{"code":-32022,"message":"ANSWER"}`},
		{
			name: "-32602", status: 200, lands: landsAtOnce, outcome: unknown,
			message: `"error":{"code":-32602,"message":"ANSWER"}`,
		},
		{name: noAnswer, lands: landsLate, outcome: open},
	}

	behavioursOf = map[string][]behaviour{
		shop: slices.Concat(proxyBehaviours, []behaviour{
			{name: "529", status: statusOverloaded, lands: landsLate, outcome: open},
		}),
		bank: slices.Concat(proxyBehaviours, []behaviour{
			{
				name: "529", status: statusOverloaded, outcome: notProcessed,
				declaration: "not-processed-status=529", declared: notProcessed,
			},
			{name: "a model's answer", status: 200, outcome: committed, noEffects: true, declaration: declaredChat},
			{name: "a model's 503", status: 503, outcome: open, noEffects: true, declaration: declaredChat},
			{name: endless, status: 200, outcome: open, noEffects: true, declaration: declaredChat},
		}),
		depot: proxyBehaviours,
		crm: slices.Concat(toolBehaviours, []behaviour{
			{name: "429", status: 429, outcome: refused},
			{name: lostSession, status: 404, outcome: notProcessed},
			{name: "501", status: 501, lands: landsAtOnce, outcome: unknown},
			{
				name: "-32603", status: 200, lands: landsAtOnce, outcome: open, message: internalError,
				declaration: "final-status=-32603", declared: unknown,
			},
			{name: "202", status: 202, lands: landsLate, outcome: open, started: true},
			{name: "502", status: 502, lands: landsLate, outcome: open},
		}),
		files: slices.Concat(toolBehaviours, []behaviour{
			{
				name: "-32603", status: 200, lands: landsLate, outcome: open, message: internalError,
				declaration: "final-status=-32603", declared: unknown,
			},
			{
				name: "input_required", status: 200, lands: landsAtOnce, outcome: unknown,
				message: `"result":{"resultType":"input_required","requestState":"ANSWER"}`,
			},
			{
				name: startsTask, status: 200, lands: landsLate, outcome: open, started: true,
				message: `"result":{"resultType":"task","taskId":"TASK",` + taskCreatedAt +
					`,"status":"working","statusMessage":"ANSWER"}`,
			},
		}),
		jobs: {
			{name: "a worker that returns nil", status: 200, lands: landsAtOnce, outcome: committed},
			{name: "a slow worker", status: 200, lands: landsSlowly, outcome: committed},
			{name: "a worker that has not done it", status: 429, outcome: failed},
			{name: "a worker's own error", status: 500, lands: landsAtOnce, outcome: unknown},
			{name: resultIsLost, status: 501, lands: landsAtOnce, outcome: unknown},
			{name: noAnswer, lands: landsLate, outcome: open},
			{name: actsPrefix + "200", status: 200, lands: landsSlowly, outcome: committed},
			{name: actsPrefix + "404", status: 404, outcome: refused},
			{name: actsPrefix + "429", status: 429, outcome: notProcessed},
			{name: actsPrefix + "202", status: 202, lands: landsLate, outcome: open},
			{name: actsPrefix + "502", status: 502, lands: landsLate, outcome: open},
			{name: transaction, outcome: committed},
			{name: workersTransaction, outcome: committed},
			{name: transactionsError, outcome: failed},
		},
	}
)

const (
	toolResult    = `"result":{"content":[{"type":"text","text":"ANSWER"}]}`
	internalError = `"error":{"code":-32603,"message":"ANSWER"}`
)

// isDeclared reports whether the service's owner makes that declaration, at the start or later.
func isDeclared(service, declaration string) bool {
	return declaration != "" && (service == bank || service == crm)
}

// isDeclared reports whether the declaration of the visit's behaviour holds for the upstream that it came to.
func (v *visit) isDeclared(service string) bool {
	declaration := v.behaviour.declaration
	return isDeclared(service, declaration) || service == depot && v.place == "" && declaration == declared500
}

func named(service, name string) behaviour {
	all := behavioursOf[service]
	return all[slices.IndexFunc(all, func(b behaviour) bool { return b.name == name })]
}
