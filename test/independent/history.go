package main

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// instant is in Unix nanoseconds, like the upstream's record. A call's interval
// is read before it is sent and after it is answered, so it is never too narrow.
type instant = int64

const never instant = math.MaxInt64

func now() instant { return time.Now().UnixNano() }

// The services. Tickets and payments answer with a running count.
const (
	tickets  = "tickets"
	payments = "payments"
	storage  = "storage"
	// mail acts on an upstream process.
	mail = "mail"
	// vault is this program's own external service.
	vault = "vault"
	// refunds counts as tickets does, and is added shortly before a cluster is lost.
	refunds = "refunds"
)

var services = []string{tickets, payments, storage, mail, vault}

func isExternal(service string) bool { return service == mail || service == vault }

const (
	committed    = "committed"
	declined     = "declined"
	refused      = "refused"
	read         = "read"
	notProcessed = "not_processed"
	open         = "open"
	failed       = "failed"
	unknown      = "unknown"
	abandoned    = "abandoned"
)

// history is all that the clients of one story sent and got back. Stories share
// no root or carrier, so each is judged by itself.
type history struct {
	epochs []*epoch
	// stops are kept like epochs, since each has an id, a certificate and a ledger.
	stops []*epoch
	// seals has the stops that nobody asked for, as certificates have named them.
	seals    []*epoch
	carriers []*carrier
	// spawns and holders are by name and nonce, which are unique in a story.
	spawns  map[string]*spawn
	holders map[string]*holder
	// archived says that the cluster has an archive, where upstreams' answers expire.
	archived bool
	// stopAnswers has the final answers to RevokeCarrier, in their order.
	stopAnswers []stopAnswer
	// absences has the times in which a fault may have kept one of a service's nodes from all others.
	absences []outage
}

type epoch struct {
	root   string
	number uint32
	token  string
	// cutSent is the start of the first revoke that may have taken effect.
	cutSent   instant
	sightings []sighting
	// wholeSightings has what was said of the whole stop. The sightings of a part say only how that part stood.
	wholeSightings []sighting
	// issuer is the name of the key that created it.
	issuer string
	// shown has the answers that called its revoke final, and lastShown the one that came after the newest certificate.
	shown     []*apiv1.Revocation
	lastShown *apiv1.Revocation
	// certificates has those without amendments, and revisions the others.
	certificates, revisions []*statement
	ledger                  []*apiv1.Receipt
	// events has the webhooks about it.
	events []event
	pauses []*pause
	// reports has the stop reports about it.
	reports []stopReport
	// reason is empty unless it finishes or expires.
	reason string
	// exports has each export that was read after its end.
	exports []export
	// leaves says that it was due in the archive before its cluster was lost.
	leaves bool
	// stop is set if this is no root's epoch, but the stop of a carrier or a seal.
	stop stop
}

func (e *epoch) String() string { return fmt.Sprintf("%s/%d", e.root, e.number) }

func (e *epoch) ref() *apiv1.RootEpoch { return &apiv1.RootEpoch{Root: e.root, Epoch: e.number} }

// ended returns when the epoch was first seen to be acknowledged or forced.
func (e *epoch) ended() instant {
	first := never
	for _, s := range e.sightings {
		if s.stage >= stageAcknowledged {
			first = min(first, s.got)
		}
	}
	return first
}

type stage int

const (
	stageLive stage = iota
	stageCut
	stageAcknowledged
	stageForced
)

// sighting is one answer that showed how far an epoch's revoke had come.
type sighting struct {
	sent, got instant
	stage     stage
}

type carrier struct {
	id, token string
	birth     *epoch
	origin    *spawn
	routes    []*route
	// holds has the epochs of rebinds that were confirmed.
	holds []*epoch
	// mayHold has the start of the first rebind to each epoch that may have taken effect, and refused the end of the
	// first that was REVOKED.
	mayHold, refused firstTimes
	// heldSince has the end of the first rebind to each epoch that was confirmed.
	heldSince firstTimes
	// minted is a time by which its token existed.
	minted instant
	// finishes has the calls that said that it had ended.
	finishes []interval
}

func (c *carrier) mayBeUnder(e *epoch) bool {
	return e == c.birth || c.mayHold.of(e) != never && c.refused.of(e) == never
}

// firstTimes keeps the earliest time noted for each epoch.
type firstTimes map[*epoch]instant

func (f firstTimes) of(e *epoch) instant {
	if at, noted := f[e]; noted {
		return at
	}
	return never
}

func (f *firstTimes) note(e *epoch, at instant) {
	if *f == nil {
		*f = firstTimes{}
	}
	(*f)[e] = min(f.of(e), at)
}

// noteRebind records one call's answer. An error lists the carriers that are rebound, and its reason speaks for the
// others.
func (c *carrier) noteRebind(to *epoch, sent, got instant, err error) {
	failure, _ := errors.AsType[*reason.Error](err)
	switch a := answerTo(err); {
	case err == nil, failure != nil && slices.Contains(failure.Rebound, c.id):
		addOnce(&c.holds, to)
		c.heldSince.note(to, got)
		c.mayHold.note(to, sent)
	case a == gotMaybe:
		c.mayHold.note(to, sent)
	case a == gotRevoked:
		c.refused.note(to, got)
	}
}

// spawn is every attempt to spawn one name.
type spawn struct {
	name string
	// parent is nil for a child of under itself.
	parent   *carrier
	under    *epoch
	services []string
	// allow is the scope that it asks for.
	allow []string
	// sloppy says that its holders at the vault lose every outcome.
	sloppy bool
	// firstSent is the start of the first attempt that may have taken effect, and revokedAt the end of the first that
	// was REVOKED.
	firstSent, revokedAt instant
	ids                  []string
	// given has the calls that were answered with the child's token.
	given []interval
	// refusal is the last answer that said that the call did nothing.
	refusal error
}

type interval struct{ from, to instant }

// route is the calls of one carrier at one service. Every route numbers its keys from 0, so all use the same ones.
type route struct {
	carrier *carrier
	service string
	keys    uint32
	calls   []call
	// acts is what the upstream says really happened.
	acts []act
	// suspended has the calls that got SUSPENDED.
	suspended []interval
	stale     []staleCall

	sending
}

func (l *route) noteCall(c call, err error) {
	l.calls = append(l.calls, c)
	if errors.Is(err, reason.Suspended) {
		l.suspended = append(l.suspended, interval{c.sent, c.got})
	}
	if !c.altered && blamesOnlyTheView(err) {
		l.stale = append(l.stale, staleCall{interval{c.sent, c.got}, c.key, err})
	}
}

func (l *route) String() string { return l.carrier.id + " at " + l.service }

type act struct {
	key     uint32
	attempt string
	at      instant
}

type answer uint8

const (
	gotFirst answer = iota
	gotReplay
	// gotEither is a receipt from a call that made several attempts, or from a settlement.
	gotEither
	gotMaybe
	gotNothing
	gotRevoked
	gotKeyReused
	gotBlamed
	answerCount
)

var answerNames = [answerCount]string{"first receipt", "replay", "receipt after retries or settling",
	"may have happened", "did nothing", "REVOKED", "KEY_REUSED", "caller's mistake"}

// answerTo sorts an error by the table in docs/api.md.
func answerTo(err error) answer {
	switch reason.Of(err) {
	case "":
		return gotFirst
	case "OUTCOME_UNKNOWN", "IN_PROGRESS", "PENDING", "FORCED":
		return gotMaybe
	case "STALE_VIEW", "OVERLOADED", "UNAVAILABLE", "SUSPENDED":
		return gotNothing
	case "REVOKED":
		return gotRevoked
	case "KEY_REUSED":
		return gotKeyReused
	}
	return gotBlamed
}

func (a answer) isReceipt() bool { return a <= gotEither }

func (a answer) isFinal() bool { return a != gotMaybe && a != gotNothing }

// call is 32 bytes, since there are a hundred million.
type call struct {
	sent, got instant
	receipt   uint64
	key       uint32
	answer    answer
	declined  bool
	// altered calls carry another payload, under a key that already has its receipt.
	altered bool
	// bare says that the receipt is an external effect's, and has no answer of the upstream.
	bare bool
}

var receiptSeed = maphash.MakeSeed()

// fingerprint covers each field of a receipt that all ways of asking return. Its high half leaves out the result.
func fingerprint(r *apiv1.Receipt) uint64 {
	type fields struct {
		id, root, outcome, attempt, ref string
		epoch                           uint32
		timeMs                          int64
	}
	named := fields{r.Id, r.Root, r.Outcome, r.AttemptId, r.ExternalRef, r.Epoch, r.TimeMs}
	return maphash.Comparable(receiptSeed, named) ^ maphash.Bytes(receiptSeed, r.Result)>>32
}

func (c call) with(r *apiv1.Receipt) call {
	c.receipt, c.declined, c.bare = fingerprint(r), r.Outcome == declined, r.AttemptId != "" && len(r.Result) == 0
	return c
}

// isRowOf holds an exported row against a receipt's fingerprint. An external effect's must lack the upstream's answer.
func isRowOf(row *apiv1.Receipt, receipt uint64) bool {
	if row.AttemptId == "" {
		return fingerprint(row) == receipt
	}
	return len(row.Result) == 0 && fingerprint(row)>>32 == receipt>>32
}

func keyText(key uint32) string { return strconv.FormatUint(uint64(key), 10) }

func parseKey(text string) (uint32, bool) {
	key, err := strconv.ParseUint(text, 10, 32)
	return uint32(key), err == nil
}

// appendPayload appends a deposit of one cent or, now and then, an overdraft for payments to decline.
func appendPayload(b []byte, key uint32, altered bool) []byte {
	side := `{"to":"a"`
	if key%64 == 9 {
		side = `{"from":"b"`
	}
	b = strconv.AppendUint(append(append(b, side...), `,"cents":1,"memo":"`...), uint64(key), 10)
	if altered {
		b = append(b, '!')
	}
	return append(b, `"}`...)
}

// holder is one nonce's dealings with the vault.
type holder struct {
	route *route
	key   uint32
	// attempts has each distinct attempt that was shown as this holder's and open.
	attempts []string
	// lastOpen is the start of the last call that showed it open.
	lastOpen instant
	// closing is the start of the first call that asked to end it, and closed the end of the first that did.
	closing, closed instant
	proposed        []string
	settlements     []*apiv1.Receipt
	// acted and void are the vault's own truth.
	acted, void bool
}

// outage is a time in which no node of a service could exchange a byte with the authority.
type outage struct {
	service  string
	from, to instant
}

func addOnce[T comparable](list *[]T, item T) {
	if !slices.Contains(*list, item) {
		*list = append(*list, item)
	}
}
