// Package riverguard fences the jobs of a River queue.
//
// A job is a carrier, spawned before the job is inserted, or for some follow-ups before it is worked.
// Its effect runs only under an open permit, and never again once it has succeeded. A run that ends in the
// worker's own error may have done part of its work, so it uses up its key, and the next run has another.
// A job with no carrier is not worked, unless its kind is exempt.
//
// A worker holds its permit from its start to its return, and no resolver may void that.
// Only a kind in OnlyAct has a permit for the upstream of Act alone.
package riverguard

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/riverqueue/river/rivertype"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard"
)

// Keys of a job's metadata.
const (
	// CarrierKey has {"version", "id", "sealed"}, from the insert on.
	CarrierKey = "rootfence_carrier"
	// ReceiptKey has the receipt as the JSON API spells it, once the job has one.
	ReceiptKey = "rootfence_receipt"
	// usedKeysKey has how many of the carrier's keys this row's runs have used up. It saves asking about them again.
	usedKeysKey = "rootfence_used_keys"
	// finishedKey has the last attempt whose worker ran to its end, if that alone did not commit its permit.
	finishedKey = "rootfence_finished_attempt"
)

// The versions of a job's carrier.
const (
	// plainVersion has the token itself. Releases before 0.4.0 wrote it.
	plainVersion = 1
	// sealedVersion has it sealed for the service, since River shows metadata to all who can see its jobs.
	sealedVersion = 2
	// extendedVersion has Spawn or Args too, which a worker must not pass over. Release 0.7.0 began it.
	extendedVersion = 3
)

// Fence makes the jobs of a client effects of one service.
// Give it to NewClient, in every program that inserts or works them.
type Fence struct {
	// Client spawns carriers, for which it needs no key.
	Client *client.Client
	// Service is the external service that the jobs are effects of, and the only one that their carriers reach.
	Service string
	// Guard is that service's guard. A client that only inserts needs none.
	Guard *guard.Guard
	// Exempt lists the kinds of job that act for no agent, such as periodic housekeeping. They are not fenced.
	Exempt []string
	// OnlyAct lists the kinds whose workers have no effect outside Act. They hold a permit only in Act, where
	// a resolver can decide it if the process stops or dies. Their other code does not start once the job's root
	// is revoked, but a revoke does not wait for it.
	OnlyAct []string
	// HandlersHaveNoEffects lets the client have an ErrorHandler, a RetryPolicy and a JobStuckHandler. River calls
	// them outside the job's permit, so it is off by default. Turn it on if they do nothing for a job's agent, and
	// only log, count or compute a time. See journal/river-client-wraps-every-worker.md.
	HandlersHaveNoEffects bool
}

func (f *Fence) exempts(kind string) bool { return slices.Contains(f.Exempt, kind) }

// carrier is the value of CarrierKey.
type carrier struct {
	Version int    `json:"version"`
	ID      string `json:"id"`
	Token   string `json:"token,omitempty"`
	Sealed  string `json:"sealed,omitempty"`
	// Spawn is set until the carrier has been spawned. Until then ID is empty, and Sealed is the parent's token.
	Spawn *lateSpawn `json:"spawn,omitempty"`
	// Args serves stored jobs. Release 0.7.0 passed a unique job from a stopped carrier to that of a duplicate, and
	// kept the duplicate's arguments here. The row's are those of the stopped carrier, and must not be worked.
	Args json.RawMessage `json:"args,omitempty"`
}

func parseMetadata(metadata []byte) (map[string]json.RawMessage, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(metadata, &fields); err != nil || fields == nil {
		return nil, errors.New("the job's metadata is not a JSON object; make it one, so that it can hold the carrier")
	}
	return fields, nil
}

func readMetadata(job *rivertype.JobRow) (c carrier, usedKeys uint64, err error) {
	fields, err := parseMetadata(job.Metadata)
	if err != nil {
		return c, 0, err
	}
	if fields[CarrierKey] == nil {
		return c, 0, fmt.Errorf("job %d has no carrier; insert it through riverguard.NewClient, or exempt the kind %q",
			job.ID, job.Kind)
	}
	if json.Unmarshal(fields[CarrierKey], &c) != nil || c.Version < plainVersion || c.Version > extendedVersion {
		return c, 0, fmt.Errorf("job %d has a carrier in another format than version %d; upgrade this worker",
			job.ID, extendedVersion)
	}
	if err := json.Unmarshal(fields[usedKeysKey], &usedKeys); err != nil {
		return c, 0, nil //nolint:nilerr // Starting from the first key is always right.
	}
	return c, usedKeys, nil
}

// finishedAttempt returns the value of finishedKey, or "".
func finishedAttempt(job *rivertype.JobRow) (id string) {
	fields, _ := parseMetadata(job.Metadata)
	_ = json.Unmarshal(fields[finishedKey], &id)
	return id
}
