// Package vectors holds the test vectors that the Go, Python and TypeScript clients all pass.
// In every file, a word in capitals is an error with that reason.
//
// tokens.json has tokens to parse, to narrow and to refuse.
//
// errors.json has the kind of each reason, and calls: a node gives a Commit these
// answers in turn, and the caller must be told "want". "hang up" breaks the connection.
// With "once" there is no retry, and "forever" is the answer until the caller's time is up.
// Its scopes say whether a spawn with that "allow" is sent, or is INVALID.
//
// guard.json has scripts for one effect at the service "mail". Each step is a call that
// the guard must make next, and the answer that it gets. Holders are numbered as they
// appear. The sink's answers are in "replies". An act that is "done" returns the result
// "ok" and the reference "ref"; an "oversized" one a byte over 66 KiB, and a line break.
// A caller is told a read's result after its outcome.
//
// classify.json has the kind of each HTTP status, the methods that only read, what each observation
// means under given declarations, and the idempotency keys that an upstream is sent.
//
// keys.json has jobs, and the stamped key of each.
//
// names.json has ways from a run through its agents, steps, delegates and jobs. Each has the names of the carriers
// on the way, and then the keys of two writes at its end, as release 0.6.0 derived them. They differ by language.
// Never change one: work that is retried across an upgrade would repeat its effects.
//
// scopes.json has the void scopes of rootfence's adapters, whose permits a service's resolver is never given,
// and scopes of a service's own.
package vectors
