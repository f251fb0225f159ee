// Package limits states every bound on what a caller may send, and checks text against them.
package limits

import (
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// Sizes, in bytes.
const (
	RootName    = ident.MaxRootName
	CarrierName = 128
	ServiceName = 40
	Key         = 256
	Holder      = 128
	Operation   = 256
	Call        = 16 << 10
	ExternalRef = 1024
	VoidScope   = 1024
	RequestID   = 128
	Reason      = 1024
	Note        = 512
	Label       = 256
	Payload     = 1 << 20
	Result      = 66 << 10
	// StateWrites bounds the keys and values that an atomic service sets for one effect. They must fit in an entry.
	StateWrites = 32 << 20
	// Message bounds one request, or one batch in a stream.
	Message = 8 << 20
	// Evidence bounds what a manifest and a tally for each service of each of its carriers could come to.
	Evidence = 48 << 20
	// Blocks bounds the labels and reasons of all the blocks that stand.
	Blocks = 2 << 20
)

// Counts.
const (
	ServicesPerRoot = 64
	// SharedPerReport bounds the shared carriers that a stop report names.
	SharedPerReport = 10_000
	LabelsPerRoot   = 32
	// Manifest is the default cap on a manifest. It bounds the depth of delegation too.
	Manifest          = 10_000
	CarriersPerSpawn  = 1_000
	CarriersPerRebind = 1_000
	RebindsPerCarrier = 64
	// StepsLeftBehind bounds that list in a rebind's answer.
	StepsLeftBehind = 100
	// RebindsPerRoot is for all the carriers that were born under one epoch. The largest manifest has as many.
	RebindsPerRoot = 100_000
	RootsPerRevoke = 50_000
	CallsPerBatch  = 4_096
	// AncestorsPerRoot bounds the ancestors of an epoch's adopted carriers that are not in its manifest.
	AncestorsPerRoot = 50_000
)

// Kinds lists the kinds of carrier. Manifests store the position, so only append.
var Kinds = []string{"task", JobKind, "callback", "reservation", "call", StepKind}

// A step is a job that is part of its parent's work, and has its parent's roots.
// Certificates list it as a job, so that every verifier knows its kind.
const (
	JobKind  = "job"
	StepKind = "step"
)

// Text checks a required field: valid UTF-8 of at most limit bytes, with no control characters.
func Text(field, value string, limit int) error {
	if value == "" {
		return reason.Invalid.Errorf("%s is empty; set it", field)
	}
	return OptionalText(field, value, limit)
}

// OptionalText is Text for a field that may be empty.
func OptionalText(field, value string, limit int) error {
	if len(value) > limit {
		return reason.TooLarge.Errorf("%s has %d bytes; send at most %d", field, len(value), limit)
	}
	if !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
		return reason.Invalid.Errorf("%s %q has a control character or is not UTF-8; send plain text", field, value)
	}
	return nil
}

// Count checks the length of a list, or the size of binary data.
func Count(what string, n, limit int) error {
	if n > limit {
		return reason.TooLarge.Errorf("%d %s are too many; send at most %d", n, what, limit)
	}
	return nil
}

// Kind checks a carrier's kind.
func Kind(kind string) error {
	if !slices.Contains(Kinds, kind) {
		return reason.Invalid.Errorf("kind %.40q is unknown; use one of %s", kind, strings.Join(Kinds, ", "))
	}
	return nil
}

// NewService checks the name of a service that is being added.
func NewService(name string) error {
	if err := Text("the service name", name, ServiceName); err != nil {
		return err
	}
	if name == "authority" || name == "control" {
		return reason.Invalid.Errorf("the service name %q is reserved; choose another", name)
	}
	if strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789-_") != "" {
		return reason.Invalid.Errorf("the service name %q is not allowed; use only a-z, 0-9, - and _", name)
	}
	return nil
}

// SignalAge is the age past which an identity provider's event may be a replay that nobody remembers.
const SignalAge = 24 * time.Hour

// StreamHeartbeat is the longest that a stream of certificates sends nothing.
const StreamHeartbeat = 250 * time.Millisecond
