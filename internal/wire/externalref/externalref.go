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

// Job begins the reference of a permit whose answer started a job. The path of the job's status follows it.
const Job = "202 Accepted: "

// UnfollowedJob is the reference of a permit whose answer started a job, or may have, that cannot be followed.
const UnfollowedJob = Job + "not followed"

// task begins the private part of the reference of a permit whose answer gave an MCP task.
const task = `{"task":`

// OutlastsRequest reports a job or a task. It works on after the request that began it has finished.
func OutlastsRequest(ref string) bool {
	return strings.HasPrefix(ref, Job) || strings.HasPrefix(Private(ref), task)
}
