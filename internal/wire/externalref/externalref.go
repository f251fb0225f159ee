// Package externalref has the external references of an open permit that mean something to the sink.
package externalref

import "strings"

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

// task begins the private part of the reference of a permit whose answer gave an MCP task.
const task = `{"task":`

// HelpersLeft is the reference of a permit whose stdio server may have helper processes that nothing else covers.
// It has the form of a task with no id, so that nodes of an earlier release let no declared time end it either.
const HelpersLeft = "helper processes may still run" + privateMark + task + `""}`

// HelperScope begins the void scope of a hold: a permit that is open while a stdio server's helpers run, or may come.
const HelperScope = "mcp/helpers"

// IsHold reports such a void scope.
func IsHold(voidScope string) bool { return strings.HasPrefix(voidScope, HelperScope) }

// OutlastsRequest reports a job, a task or helpers. Each works on after the request that began it has finished.
func OutlastsRequest(ref string) bool {
	return strings.HasPrefix(ref, Job) || strings.HasPrefix(Private(ref), task)
}

// JobMark ends the private part of the void scope of a request that may start a job or an MCP task.
// It is one more value of a field whose later values no release reads.
const JobMark = "&at=job"

// MayStartJob reports a void scope with that mark. Its job may run although the answer that named it was lost.
func MayStartJob(voidScope string) bool { return strings.HasSuffix(Private(voidScope), JobMark) }
