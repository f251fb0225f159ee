// Package record holds what the drill's clients sent and were told, and what the
// upstreams say became real. It is the evidence that a run is judged by.
//
// Nothing in it comes from the product's ledger. Each item has one writer at a
// time, and is read only once traffic has ended. A Sent time is taken before the
// request leaves and every other time after the answer arrives, so "sent after
// X was answered" is never wrong. The large lists hold no pointers.
package record

import (
	"context"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
)

// Time counts from the start of set-up, on the drill's monotonic clock. Zero means that it did not happen.
type Time = time.Duration

// Never is later than everything that happened.
const Never Time = math.MaxInt64

// OrNever returns t, or Never if it did not happen.
func OrNever(t Time) Time {
	if t == 0 {
		return Never
	}
	return t
}

// Positions in a Record's lists.
type (
	// RootID is a position in Roots.
	RootID uint32
	// CarrierID is a position in Carriers.
	CarrierID uint32
	// EffectID is a position in Effects. It decides the effect's key.
	EffectID uint32
)

// Marks for the absence of an id.
const (
	// NoRoot stands for a root that the run did not create.
	NoRoot RootID = math.MaxUint32
	// NoCarrier is the parent of a root's own child.
	NoCarrier CarrierID = math.MaxUint32
)

// Epoch is the epoch of every root that the drill creates.
const Epoch = 1

// Record is one run.
type Record struct {
	// Origin is time zero.
	Origin time.Time
	// Prefix starts the name of every root of the run.
	Prefix   string
	Services []Service
	// Start and End bound timed traffic.
	Start, End Time
	// StampedFraction of the effects have a UUIDv7 as their key.
	StampedFraction float64

	Roots    Slab[RootID, Root]
	Carriers Slab[CarrierID, Carrier]
	Effects  Slab[EffectID, Effect]
	Replays  Slab[uint32, Replay]
	Rebinds  Slab[uint32, Rebind]
	Calls    Slab[uint32, UpstreamCall]
	Sendings Slab[uint32, Sending]
	Finishes Slab[uint32, Finish]
	Respawns Slab[uint32, Respawn]
	// Stops has each stop under the carrier that it names.
	Stops map[CarrierID]*Stop

	// Reconnections has the start of each mass reconnection, and when the last caller was back.
	Reconnections []Request
	Faults        []Fault
	Isolations    []Isolation
	Suspensions   []Suspension
	// Complaints are answers that no correct product gives to the drill's requests.
	Complaints Complaints
	Refusals   Refusals

	partitions partitionNames
}

// Service is one protected service.
type Service struct {
	Name           string
	External, Slow bool
	// Proxies has the URL of each node's proxy, if agents call it over HTTP. A proxy's answer names no root.
	Proxies map[string]string
	// Splits has the first slot of each partition but the first, ascending.
	Splits []ident.Slot
	// ClockError bounds the error of the times that its upstream reports.
	ClockError time.Duration
}

// Proxied reports whether agents call it over HTTP.
func (s *Service) Proxied() bool { return len(s.Proxies) > 0 }

// Root is a root, and what its operators saw.
type Root struct {
	// Created is when its creation was confirmed.
	Created Time
	// Revoke is nil for a root that nobody tried to revoke. Repeat is a second operator's.
	Revoke, Repeat *Revoke
}

// NoStorm marks the end of a root that finished its run.
const NoStorm = -1

// Revoke is one operator's work on one root.
type Revoke struct {
	Storm int
	// Reported is when the operator first knew either everything or what was still unknown.
	Due, Sent, Reported, Acked, Certified Time
	// Provisional is a certificate from before the acknowledgement, if there was a wait.
	Provisional, Final string
	// Timing is nil unless it came with the final certificate.
	Timing *RevokeTiming
	// Carriers and Indeterminate are the checker's counts of the final certificate.
	Carriers, Indeterminate int
}

// Answer is how a request ended, after all of its attempts.
type Answer uint8

// The answers.
const (
	// Unsent means that no attempt was made.
	Unsent Answer = iota
	// Refused means that every attempt was told that it did nothing.
	Refused
	// Uncertain means that some attempt may have taken effect.
	Uncertain
	// Revoked means that the last attempt was answered REVOKED.
	Revoked
	// Confirmed means success, or a receipt.
	Confirmed
)

// IsDefinite reports whether asking again must give the same answer.
func (a Answer) IsDefinite() bool { return a == Revoked || a == Confirmed }

// Request is what every kind of request has.
type Request struct {
	// Sent is before the first attempt, and Done after the last.
	Sent, Done Time
}

// Carrier is the creation of a carrier.
type Carrier struct {
	Request
	Parent CarrierID
	// Root and Ordinal are its id, once confirmed. Until then, Root is the root that it was asked of.
	Root    RootID
	Ordinal uint32
	Answer  Answer
	// Excess marks a carrier of a flood or an overload. It never acts.
	Excess bool
}

// Class says why an effect was sent.
type Class uint8

// The classes of effect.
const (
	// Live is ordinary timed traffic.
	Live Class = iota
	// History is committed in set-up.
	History
	// Surge comes from a surging root.
	Surge
	// Race comes from a carrier that races or ignores its root's revoke.
	Race
	// Rebound is a rebound carrier's attempt after its old root's acknowledgement.
	Rebound
	// Probe goes to a sink that is cut off, or comes from a revoked carrier in the audit.
	Probe
	// Excess is part of a flood or an overload.
	Excess
)

// Reply is the end of one delivery of an effect.
type Reply struct {
	Request
	// Receipt, Root and Outcome are the receipt's, with Confirmed. Without, Root
	// is the root that the worker took itself to run under.
	Receipt ReceiptID
	Root    RootID
	Answer  Answer
	Outcome ident.Outcome
	// Cause is why the last refused attempt of a live effect was.
	Cause Cause
}

// Effect is one identity, and its first delivery.
type Effect struct {
	Reply
	Due     Time
	Carrier CarrierID
	// shape packs the rest, which keeps an effect at 48 bytes.
	shape uint32
}

// exactSizes is where sizes begin to be kept as multiples of four, which leaves ten bits for the service.
const exactSizes = 1 << 18

// Describe sets what the effect is. Size is at most 2^20, and service below 2^10.
// A size above 2^18 is rounded down to a multiple of four.
func (e *Effect) Describe(class Class, service, size int) {
	if size > exactSizes {
		size = exactSizes + (size-exactSizes)/4
	}
	e.shape = uint32(size)<<13 | uint32(service)<<3 | uint32(class)
}

// Class returns why the effect was sent.
func (e *Effect) Class() Class { return Class(e.shape & 7) }

// Service returns a position in Record.Services.
func (e *Effect) Service() int { return int(e.shape >> 3 & 1023) }

// Size returns the length of the payload.
func (e *Effect) Size() int {
	size := int(e.shape >> 13)
	return size + 3*max(size-exactSizes, 0)
}

// Replay is a further delivery of an effect.
type Replay struct {
	Reply
	Of EffectID
}

// Rebind is the re-authorization of one carrier under another root.
type Rebind struct {
	Request
	Carrier CarrierID
	To      RootID
	Answer  Answer
}

// UpstreamCall is one call, as an external service's upstream recorded it.
type UpstreamCall struct {
	// The effect becomes real, if it does, at Ended.
	Began, Ended    Time
	Effect          EffectID
	Real, LostReply bool
}

// Fault is a fault as it was carried out.
type Fault struct {
	Description string
	Start, End  Time
	// Product is set when it hit every process. Otherwise Sinks lists the partitions that its victims led.
	Product bool
	Sinks   []SlotRange
}

// SlotRange is the part of a service that one partition owns.
type SlotRange struct {
	Service     int
	First, Last ident.Slot
	// Added is the N of a partition "SERVICE.N" that was added to its service, or 0.
	Added int
}

// Isolation is a stretch of time in which a service's sink could not reach the authority.
type Isolation struct {
	Service int
	// Node is the sink that was cut off, and Probes the effects that were sent to
	// that very node. It is empty if every sink of the service was cut off.
	Node   string
	Probes []EffectID
	// From is a lease after the cut began. It did not end before Until.
	From, Until Time
}

// Now returns the time.
func (r *Record) Now() Time { return time.Since(r.Origin) }

// SleepUntil waits for the time to come. It returns false if ctx ends first.
func (r *Record) SleepUntil(ctx context.Context, t Time) bool {
	return pause.For(ctx, t-r.Now())
}

// RootName returns a root's id in the product.
func (r *Record) RootName(id RootID) string { return r.Prefix + strconv.FormatUint(uint64(id), 10) }

// RootNamed is the inverse of RootName. It returns NoRoot for any other name or epoch.
func (r *Record) RootNamed(name string, epoch uint32) RootID {
	digits, ours := strings.CutPrefix(name, r.Prefix)
	id, err := strconv.ParseUint(digits, 10, 32)
	if !ours || err != nil || epoch != Epoch || RootID(id) >= r.Roots.Len() {
		return NoRoot
	}
	return RootID(id)
}

// CarrierName returns the name that a carrier is spawned with.
func CarrierName(id CarrierID) string { return strconv.FormatUint(uint64(id), 36) }

// CarrierNamed is the inverse of CarrierName. It returns NoCarrier for any other name.
func (r *Record) CarrierNamed(name string) CarrierID {
	id, err := strconv.ParseUint(name, 36, 32)
	if err != nil || CarrierID(id) >= r.Carriers.Len() {
		return NoCarrier
	}
	return CarrierID(id)
}

// Address returns the id that the product gave to a confirmed carrier.
func (r *Record) Address(id CarrierID) string {
	c := r.Carriers.At(id)
	return r.RootName(c.Root) + "/" + strconv.Itoa(Epoch) + "/" + strconv.FormatUint(uint64(c.Ordinal), 10)
}

// ParseAddress splits the id of a carrier. The root is NoRoot unless it is the run's.
func (r *Record) ParseAddress(address string) (birth RootID, ordinal uint32) {
	name, rest, _ := strings.Cut(address, "/")
	epoch, last, _ := strings.Cut(rest, "/")
	number, err := strconv.ParseUint(last, 10, 32)
	if err != nil || epoch != strconv.Itoa(Epoch) {
		return NoRoot, 0
	}
	return r.RootNamed(name, Epoch), uint32(number)
}

// HasAddress reports whether the product gave this id to the carrier.
func (r *Record) HasAddress(id CarrierID, address string) bool {
	c := r.Carriers.At(id)
	birth, ordinal := r.ParseAddress(address)
	return c.Answer == Confirmed && birth == c.Root && ordinal == c.Ordinal
}

// RevokeSent returns when any operator first asked for the root's revoke, or Never.
func (r *Record) RevokeSent(id RootID) Time {
	return r.earliest(id, func(v *Revoke) Time { return v.Sent })
}

// Acked returns when any operator first had the root's acknowledgement, or Never.
func (r *Record) Acked(id RootID) Time {
	return r.earliest(id, func(v *Revoke) Time { return v.Acked })
}

func (r *Record) earliest(id RootID, of func(*Revoke) Time) Time {
	first := Never
	if id == NoRoot {
		return first
	}
	root := r.Roots.At(id)
	for _, revoke := range [...]*Revoke{root.Revoke, root.Repeat} {
		if revoke != nil {
			first = min(first, OrNever(of(revoke)))
		}
	}
	return first
}

// Aftermath is how long after its end a fault still counts as disturbing live traffic.
const Aftermath = 5 * time.Second

// Disturbed reports whether the stretch of time touches a fault or its aftermath.
func (r *Record) Disturbed(from, to Time) bool {
	for i := range r.Faults {
		if f := &r.Faults[i]; to >= f.Start && from < f.End+Aftermath {
			return true
		}
	}
	return false
}
