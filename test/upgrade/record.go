package upgrade

import (
	"crypto/sha256"
	"fmt"
)

// RecordFile is the name of the Record in a packed cluster.
const RecordFile = "record.json"

// ArchiveDir is the name of the archive in a packed cluster that has one.
const ArchiveDir = "archive"

// The services of a packed cluster. Payments is atomic, and Jobs takes permits.
const (
	Payments = "payments"
	Jobs     = "jobs"
)

// Record is what a release said before it was stopped.
type Record struct {
	// Exchanges are reads, replays and refusals, which must get the same answers for good.
	Exchanges []Exchange `json:"exchanges"`
	// Rounds has the work that was left unfinished, by the prefix of its roots' names.
	Rounds map[string]Round `json:"rounds"`
	// BusyToken is the carrier that was committing when the nodes were killed, or empty.
	BusyToken string `json:"busyToken,omitempty"`
	// BusyKeys has every key that it sent, answered or not.
	BusyKeys []string `json:"busyKeys,omitempty"`
	// History is set in place of Rounds by the generator's -history.
	History *History `json:"history,omitempty"`
}

// What a cluster with a History has.
const (
	// SealedJobs is the number of jobs of the root "long". Each paid one cent and finished, and most are sealed.
	SealedJobs = 40
	// MovedPayments is the number of payments of one cent under the root "aged". Most have moved to the archive.
	MovedPayments = 4500
	// MovingGroup was on its way from MovingFrom to MovingTo.
	MovingGroup = "payments.0"
	MovingFrom  = "sink-0"
	MovingTo    = "sink-3"
)

// Carrier is a carrier's id and token.
type Carrier struct {
	ID    string `json:"id"`
	Token string `json:"token"`
}

// History is the carriers and permits that the generator's -history left in use.
type History struct {
	// LongRoot is the token of the root "long".
	LongRoot string `json:"longRoot"`
	// Aged made the payments of the root "aged".
	Aged Carrier `json:"aged"`
	// Held belongs to the root "stops". Its stop waits for HeldPermit, which its child holds.
	Held       Carrier `json:"held"`
	HeldPermit string  `json:"heldPermit"`
	// Spared was rebound with its parent from "birth" to "heir". Release 0.6.0 left it out of its parent's stop.
	Spared Carrier `json:"spared"`
}

// Exchange is a call and its answer.
type Exchange struct {
	Call   Call   `json:"call"`
	Answer Answer `json:"answer"`
}

// Round is the tokens and permits that one pass of the generator's work left in use.
type Round struct {
	IssuerKey string `json:"issuerKey"`
	// RootToken and Worker belong to the root PREFIX-live. Worker has deposited 100 cents, spent 30, and holds Permit.
	RootToken string `json:"rootToken"`
	Worker    string `json:"worker"`
	Permit    string `json:"permit"`
	// Rebound was born under PREFIX-moved, which is revoked, and is held by PREFIX-heir.
	Rebound string `json:"rebound"`
	// HeldPermit keeps the revoke of PREFIX-pending waiting.
	HeldPermit string `json:"heldPermit"`
	// Returned belongs to the second epoch of PREFIX-again.
	Returned string `json:"returned"`
}

// Pay moves cents into the carrier's account or, if they are negative, out of it.
func Pay(token, key string, cents int) Call {
	payload := fmt.Appendf(nil, `{"to":"a","cents":%d}`, cents)
	if cents < 0 {
		payload = fmt.Appendf(nil, `{"from":"a","cents":%d}`, -cents)
	}
	return Call{To: Payments, Method: "Sink/Commit", Request: Object{"token": token, "key": key, "payload": payload}}
}

// Admit asks for a permit.
func Admit(token, key, holder string) Call {
	digest := sha256.Sum256([]byte(key))
	request := Object{
		"token":         token,
		"key":           key,
		"payloadDigest": digest[:],
		"holder":        holder,
		"operation":     "run " + key,
	}
	return Call{To: Jobs, Method: "Sink/Admit", Request: request}
}

// Settle ends a permit.
func Settle(permit, outcome string) Call {
	request := Object{"permit": permit, "outcome": outcome, "upstreamFinished": outcome == "unknown"}
	if outcome == "committed" {
		request["externalRef"], request["result"] = "job-7", []byte("the job's answer")
	}
	return Call{To: Jobs, Method: "Sink/Settle", Request: request}
}

// Spawn asks for one carrier that reaches both services.
func Spawn(parent, name string) Call {
	carrier := Object{"name": name, "kind": "task", "services": []string{Jobs, Payments}}
	return AtAuthority("Spawn", Object{"token": parent, "carriers": []any{carrier}})
}

// Revoke cuts an epoch, and waits that long for the acknowledgement.
func Revoke(root string, epoch, waitMs int) Call {
	return AtAuthority("Revoke", Object{"roots": []any{Epoch(root, epoch)}, "reason": "upgrade test", "waitMs": waitMs})
}

// StopCarrier stops a carrier, and waits that long for the acknowledgement.
func StopCarrier(id string, waitMs int) Call {
	return AtAuthority("RevokeCarrier", Object{"carrier": id, "reason": "upgrade test", "waitMs": waitMs})
}

// Health asks for the state of every group.
func Health() Call { return Call{To: Authority, Method: "Cluster/GetHealth", Request: Object{}} }

// Group finds one group in the answer to Health.
func Group(health Object, name string) any {
	groups, _ := health["groups"].([]any)
	for _, group := range groups {
		if Text(group, "name") == name {
			return group
		}
	}
	return nil
}

// AtAuthority is a call of the Authority service.
func AtAuthority(method string, request Object) Call {
	return Call{To: Authority, Method: "Authority/" + method, Request: request}
}

// Epoch names one epoch of a root.
func Epoch(root string, epoch int) Object { return Object{"root": root, "epoch": epoch} }

// StopsIn returns the ids of the stops in the answer to StopCarrier.
func StopsIn(reply Object) (ids []string) {
	stops, _ := reply["revocations"].([]any)
	for _, stop := range stops {
		ids = append(ids, Text(stop, "root"))
	}
	return ids
}
