// Package externalref has the external references that several packages share, and the private part of any.
package externalref

import (
	"strings"

	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// WorkerFailed is the reference of a queued job's run that ended in the worker's own error. The job's next run
// has another key, so this one must never be freed. Ledgers hold it, so it never changes.
const WorkerFailed = "the worker returned an error"

const privateMark = " private:"

// WithPrivate adds a part that only the service's own guards are shown, and that no row of the ledger keeps.
// A void scope may have one too.
func WithPrivate(public, private string) string { return Public(public) + privateMark + private }

// Public returns a reference without its private part.
func Public(ref string) string {
	public, _, _ := strings.Cut(ref, privateMark)
	return public
}

// ForAuditors returns a reference or a void scope without its private part, and with its secrets blotted.
func ForAuditors(ref string) string { return revocation.Blot(Public(ref)) }

// Private returns a reference's private part, or "".
func Private(ref string) string {
	_, private, _ := strings.Cut(ref, privateMark)
	return private
}

// Started begins the reference of each permit that a 202 has left open at the proxy.
const Started = "202 Accepted"

// Job begins the reference of a permit whose answer started a job. The path of the job's status follows it.
const Job = Started + ": "

// UnfollowedJob is the reference of a permit whose answer started a job, or may have, that cannot be followed.
const UnfollowedJob = Job + "not followed"

// IsUnfollowed reports that reference, with any private part.
func IsUnfollowed(ref string) bool { return Public(ref) == UnfollowedJob }

// HelpersLeft is the reference of a permit whose stdio server may have helper processes that nothing else covers.
// Its private part has the form of a task with no id, by which nodes before version 6 know that it outlasts a request.
const HelpersLeft = "helper processes may still run" + privateMark + `{"task":""}`
