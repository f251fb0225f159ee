//go:build linux && amd64

package main

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"hash/maphash"
	"math/bits"
	"unsafe"

	"github.com/rootfence/rootfence/experiments/roofline/sys"
)

type name = [16]byte

// These are the kinds of row, and the statuses of answers.
const (
	kEffect = iota
	kAdmit
	kSettle
	kFence
	kOpaque
	kReplayed
	kRevoked
	kRefused
)

// row is a record of the log and of the ledger. Its first 36 bytes are the duplicate key.
type row struct {
	Root, Key name
	Carrier   uint32
	// Link is the entry's index in the log, and the root's previous row in the ledger.
	Link   uint32
	Digest [32]byte
	// Result is the account's new balance. A settlement has the number of its permit's row here.
	Result, TimeMs      int64
	Kind, Lane, Account uint8
	_                   [5]byte
}

// request is followed by the payload.
type request struct {
	ID      uint32
	Service uint32
	Key     name
	Token   [tokenBytes]byte
}

type answer struct {
	ID, Row              uint32
	Result               int64
	Digest               [32]byte
	Client, Status, Lane uint16
}

// call goes to the upstream with the payload, and comes back without it.
type call struct {
	Root                name
	ID, Row             uint32
	Client, Group, Lane uint16
}

type leaf struct {
	Root      name
	Rows      uint32
	Counts    [carriers]uint16
	Digest    [32]byte
	Signature [64]byte
}

// A token is text: claims, a MAC and a checksum. The claims are a cluster, a root and a carrier.
const claimsBytes, tokenBytes = 39, (claimsBytes + 16 + 5) / 3 * 4

type signer struct {
	mac hash.Hash
	raw [tokenBytes / 4 * 3]byte
	sum [32]byte
}

func newSigner(service int) *signer { return &signer{mac: hmac.New(sha256.New, []byte{byte(service)})} }

func (s *signer) macOfClaims() []byte {
	s.mac.Reset()
	s.mac.Write(s.raw[:claimsBytes])
	return s.mac.Sum(s.sum[:0])[:16]
}

func (s *signer) mint(token []byte, root name, carrier uint32) {
	copy(s.raw[12:], root[:])
	le.PutUint32(s.raw[28:], carrier)
	copy(s.raw[claimsBytes:], s.macOfClaims())
	le.PutUint32(s.raw[claimsBytes+16:], crc32.ChecksumIEEE(s.raw[:claimsBytes+16]))
	base64.RawURLEncoding.Encode(token, s.raw[:])
}

func (s *signer) verify(token []byte) (root name, carrier uint32, ok bool) {
	_, err := base64.RawURLEncoding.Decode(s.raw[:], token)
	ok = err == nil && le.Uint32(s.raw[claimsBytes+16:]) == crc32.ChecksumIEEE(s.raw[:claimsBytes+16]) &&
		hmac.Equal(s.macOfClaims(), s.raw[claimsBytes:claimsBytes+16])
	return name(s.raw[12:]), le.Uint32(s.raw[28:]), ok
}

// op is a request on its way through the stages.
type op struct {
	row
	body           []byte
	id             uint32
	client         uint16
	service, cents uint8
}

func (o *op) request() *request { return &sys.Cast[request](o.body)[0] }
func (o *op) payload() []byte   { return o.body[unsafe.Sizeof(request{}):] }

func laneOf(root *name) uint8 { return uint8(crc32.Checksum(root[:], castagnoli) % uint32(*lanes)) }

// check is the stage that needs no state.
func (o *op) check(s *signer, timeMs int64) {
	r, ok := o.request(), false
	o.row = row{Key: r.Key, Digest: sha256.Sum256(o.payload()), TimeMs: timeMs, Account: o.payload()[0] % 4}
	if o.Root, o.Carrier, ok = s.verify(r.Token[:]); !ok {
		o.Kind = kRefused
	}
	o.Lane, o.id, o.service, o.cents = laneOf(&o.Root), r.ID, uint8(r.Service), o.payload()[1]
}

type rootSlot struct {
	Name       name
	Last, Open uint32
	Fenced     uint64
}

type accountSlot struct {
	Root    name
	Account uint64
	Balance int64
}

// output is what a lane releases when an entry is committed.
type output struct {
	answers []answer
	calls   []byte
	drained []name
}

// lane has all the state of the roots that hash to it, in flat tables without pointers.
type lane struct {
	signer   *signer
	roots    []rootSlot
	accounts []accountSlot
	// index has 32 bits of a key's hash, and the number of its row.
	index []uint64
	rows  []row
	// log has a leader's rows for the next entry, or those that a follower has not applied.
	log []row
	output
	sum uint64
	_   [64]byte
}

func newLane(service int) *lane {
	power := func(n int) int { return 1 << bits.Len(uint(n / *lanes)) }
	rows := int(*rate*share(service)*(*seconds+1)*(1+0.1*float64(*lanes))) + 1<<14
	return &lane{
		signer: newSigner(service), roots: sys.Table[rootSlot](power(2*roots), *huge),
		accounts: sys.Table[accountSlot](power(6*roots), *huge), index: sys.Table[uint64](power(rows*3/2), *huge),
		rows: sys.Table[row](rows / *lanes, *huge)[:1],
	}
}

var seed = maphash.MakeSeed()

type hashes struct{ root, account, key uint64 }

const window = 32

func (l *lane) locate(r *row) hashes {
	h := hashes{root: maphash.Bytes(seed, r.Root[:]), key: maphash.Bytes(seed, sys.BytesOf(r)[:36])}
	h.account = h.root>>20 + uint64(r.Account)
	if *prefetch {
		sys.Prefetch(unsafe.Pointer(&l.roots[h.root&uint64(len(l.roots)-1)]))
		sys.Prefetch(unsafe.Pointer(&l.accounts[h.account&uint64(len(l.accounts)-1)]))
		sys.Prefetch(unsafe.Pointer(&l.index[h.key&uint64(len(l.index)-1)]))
	}
	return h
}

func (l *lane) root(root *name, h uint64) *rootSlot {
	for ; ; h++ {
		if s := &l.roots[h&uint64(len(l.roots)-1)]; s.Name == *root || s.Name[0] == 0 {
			s.Name = *root
			return s
		}
	}
}

func (l *lane) rootOf(root *name) *rootSlot { return l.root(root, maphash.Bytes(seed, root[:])) }

func (l *lane) balance(r *row, h uint64) *int64 {
	for ; ; h++ {
		s := &l.accounts[h&uint64(len(l.accounts)-1)]
		if s.Root == r.Root && s.Account == uint64(r.Account) || s.Root[0] == 0 {
			s.Root, s.Account = r.Root, uint64(r.Account)
			return &s.Balance
		}
	}
}

// find returns the slot that has the row's key, or the empty one where it belongs.
func (l *lane) find(r *row, h uint64) *uint64 {
	for i := h; ; i++ {
		s := &l.index[i&uint64(len(l.index)-1)]
		if *s == 0 {
			return s
		}
		if *s>>32 == h>>32 {
			if old := &l.rows[uint32(*s)]; old.Root == r.Root && old.Key == r.Key && old.Carrier == r.Carrier {
				return s
			}
		}
	}
}

// file changes the state by one row of the log. A leader calls it when it decides, and a follower after the commit.
func (l *lane) file(r *row, h hashes) {
	root := l.root(&r.Root, h.root)
	l.sum = l.sum*31 + le.Uint64(r.Digest[:]) + uint64(r.Result) + uint64(r.Kind)
	switch r.Kind {
	case kFence:
		root.Fenced = 1
		return
	case kSettle:
		root.Open--
		l.rows[r.Result].Kind = kEffect
		return
	case kAdmit:
		root.Open++
	default:
		*l.balance(r, h.account) = r.Result
	}
	if root.Fenced != 0 {
		panic("a row follows its root's fence")
	}
	n := len(l.rows)
	*l.find(r, h.key) = h.key>>32<<32 | uint64(n)
	l.rows = l.rows[:n+1]
	l.rows[n] = *r
	l.rows[n].Link, root.Last = root.Last, uint32(n)
}

func (l *lane) propose(r *row, h hashes) {
	l.file(r, h)
	l.log = append(l.log, *r)
}

func (l *lane) answer(id uint32, client, status uint16, number uint32) {
	r := &l.rows[number]
	l.answers = append(l.answers, answer{id, number, r.Result, r.Digest, client, status, uint16(r.Lane)})
}

// decide takes the operations at those positions.
func (l *lane) decide(group int, ops []op, positions []int32) {
	var h [window]hashes
	for ; len(positions) > 0; positions = positions[min(window, len(positions)):] {
		part := positions[:min(window, len(positions))]
		for i, p := range part {
			h[i] = l.locate(&ops[p].row)
		}
		for i, p := range part {
			o, number := &ops[p], uint32(len(l.rows))
			switch id, old := o.id, uint32(*l.find(&o.row, h[i].key)); {
			case o.Kind == kRefused || old != 0 && (l.rows[old].Kind == kAdmit || l.rows[old].Digest != o.Digest):
				l.answer(id, o.client, kRefused, 0)
			case old != 0:
				l.answer(id, o.client, kReplayed, old)
			case l.root(&o.Root, h[i].root).Fenced != 0:
				l.answer(id, o.client, kRevoked, 0)
			case *external>>group&1 == 1:
				o.Kind = kAdmit
				l.propose(&o.row, h[i])
				c := call{o.Root, id, number, o.client, uint16(group), uint16(o.Lane)}
				l.calls = appendFrame(l.calls, fCall, sys.BytesOf(&c), o.payload())
			default:
				o.Result = *l.balance(&o.row, h[i].account) + int64(o.cents)
				l.propose(&o.row, h[i])
				l.answer(id, o.client, kEffect, number)
			}
		}
	}
}

// end proposes a fence or a settlement, and reports whether that has left the root fenced with no open permit.
func (l *lane) end(r row) bool {
	h := hashes{root: maphash.Bytes(seed, r.Root[:])}
	l.propose(&r, h)
	root := l.root(&r.Root, h.root)
	if root.Fenced == 0 || root.Open > 0 {
		return false
	}
	l.drained = append(l.drained, r.Root)
	return true
}

// apply files a follower's rows up to an entry.
func (l *lane) apply(through uint32) {
	var h [window]hashes
	rest := l.log
	for n := window; n == window; rest = rest[n:] {
		for n = 0; n < min(window, len(rest)) && rest[n].Link <= through; n++ {
			h[n] = l.locate(&rest[n])
		}
		for i := range n {
			l.file(&rest[i], h[i])
		}
	}
	l.log = l.log[:copy(l.log, rest)]
}

// leaf counts, digests and signs a root's rows.
func (l *lane) leaf(root name) *leaf {
	f, digest := &leaf{Root: root}, sha256.New()
	for n := l.rootOf(&root).Last; n != 0; n = l.rows[n].Link {
		f.Rows++
		f.Counts[l.rows[n].Carrier]++
		digest.Write(sys.BytesOf(&l.rows[n]))
	}
	digest.Sum(f.Digest[:0])
	copy(f.Signature[:], ed25519.Sign(sys.TestKey, sys.BytesOf(f)))
	return f
}
