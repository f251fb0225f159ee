package certificate

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

const testCluster = "c0ffee"

var (
	// The slots of these two ids lie in different halves, which TestGolden's leaves show.
	runRoot   = ident.NewRoot("run-42", 2)
	otherRoot = ident.NewRoot("nightly", 1)

	testServices = []string{
		"billing", "calendar", "crm", "deploys", "files", "jobs", "mail", "orders", "payments", "search", "sms",
		"tickets",
	}
	signers = makeSigners()
	trust   = makeTrust()
)

func makeSigners() map[string]Signer {
	all := map[string]Signer{}
	for _, name := range append([]string{Authority}, testServices...) {
		seed := sha256.Sum256([]byte("test key of " + name))
		all[name] = Signer{KeyID: name + "-1", Key: ed25519.NewKeyFromSeed(seed[:])}
	}
	return all
}

func makeTrust() *Trust {
	t := &Trust{Version: TrustVersion, Cluster: testCluster}
	for _, name := range append([]string{Authority}, testServices...) {
		t.Keys = append(t.Keys, signers[name].Trusted(name))
	}
	return t
}

// history plays the cluster's part for one epoch. Each service has two partitions.
type history struct {
	Input
	rows []Row
	// chained is how many of the rows version 1 recorded.
	chained int
	// signsAlone signs leaves as version 1 did. Otherwise they are in batches of at least three, or of batch.
	signsAlone bool
	batch      int
	open       map[string][]*leafv1.OpenPermit
	silent     map[string]bool
	editLeaf   func(*leafv1.Leaf)
}

func newHistory(root ident.Root) *history {
	return &history{open: map[string][]*leafv1.OpenPermit{}, silent: map[string]bool{}, Input: Input{
		Cluster: testCluster, Root: root, Issuer: "scheduler",
		Labels:    map[string]string{"team": "growth", "env": "prod"},
		RevokedBy: "oncall", Reason: `key "k1" leaked <é>`, RevokedAtMs: 1_800_000_000_000,
		CertifiedAtMs: 1_800_000_000_012,
		Shard:         "authority-0", CutIndex: 907, CutTerm: 3, Final: true,
	}}
}

func (h *history) spawn(parent ident.Carrier, name, kind string, services ...string) ident.Carrier {
	c := ident.Carrier{Birth: h.Root, Ordinal: uint32(len(h.Manifest) + 1)}
	h.Manifest = append(h.Manifest, Entry{Carrier: c, Parent: parent, Name: name, Kind: kind, Services: services})
	return c
}

func partitionOf(service string, c ident.Carrier) string {
	return fmt.Sprintf("%s-%d", service, c.Home()>>15)
}

// firstFormat makes the history one of version 1 alone.
func (h *history) firstFormat() *history {
	h.Format, h.chained = FirstFormat, len(h.rows)
	return h
}

// attempt is act for an external effect. The row that it returns is valid until the next.
func (h *history) attempt(c ident.Carrier, service string, outcome ident.Outcome) *Row {
	h.act(c, service, outcome)
	row := &h.rows[len(h.rows)-1]
	row.AttemptID = ident.AcceptanceID(testCluster+"-"+partitionOf(service, c), uint64(100+len(h.rows)))
	row.Operation, row.ExternalRef = "POST /v1/send", "msg_"+row.Key
	return row
}

// amend signs an amendment of a row, and makes the history's certificate the next revision.
func (h *history) amend(t testing.TB, row Row, outcome ident.Outcome, edits ...func(*leafv1.Amendments)) {
	partition, sequence, _ := ident.ParseAcceptanceID(row.ID)
	body := &leafv1.Amendments{
		ClusterId: h.Cluster, Partition: partition, Root: row.Root, Epoch: row.Epoch,
		Amendments: []*leafv1.Amendment{{
			Sequence: sequence, Carrier: row.Carrier, AttemptId: row.AttemptID, Outcome: outcome.String(),
			AmendedBy: "ann", Note: "the provider's log has it", TimeMs: h.CertifiedAtMs + 1000,
		}},
	}
	for _, edit := range edits {
		edit(body)
	}
	h.Follows, h.Revision, h.Format = EnvelopeDigest(h.issue(t)), h.Revision+1, SecondFormat
	h.Amendments = append(h.Amendments, signers[row.Service].SignAmendments(body))
}

func (h *history) act(c ident.Carrier, service string, outcome ident.Outcome) {
	sequence := uint64(len(h.rows) + 1)
	key := fmt.Sprintf("key-%d", sequence)
	payload := sha256.Sum256([]byte(key))
	h.rows = append(h.rows, Row{
		ID: ident.AcceptanceID(partitionOf(service, c), sequence), Root: h.Root.Name(), Epoch: h.Root.Epoch(),
		Outcome: outcome.String(), Carrier: c.String(), Service: service, Key: key, PayloadDigest: payload[:],
		TimeMs: h.RevokedAtMs - 5,
	})
}

func (h *history) admit(c ident.Carrier, service, attemptID string) {
	partition := partitionOf(service, c)
	h.open[partition] = append(h.open[partition], &leafv1.OpenPermit{Carrier: c.String(), AttemptId: attemptID})
}

// input fences every partition that the manifest reaches, and collects the leaves of those that are not silent.
func (h *history) input() *Input {
	in := h.Input
	digest := must.Get(digestManifest(&in))
	var leaves []*leafv1.Leaf
	fenced := map[string]bool{}
	for _, e := range h.Manifest {
		for _, service := range e.Services {
			partition, first := partitionOf(service, e.Carrier), uint32(e.Carrier.Home())&(1<<15)
			if fenced[partition] || h.silent[partition] {
				continue
			}
			fenced[partition] = true
			leaves = append(leaves, &leafv1.Leaf{
				ClusterId: h.Cluster, Service: service, Partition: partition, FirstSlot: first,
				LastSlot: first + 1<<15 - 1,
				Root:     h.Root.Name(), Epoch: h.Root.Epoch(), ManifestDigest: digest[:],
				FenceIndex: 5000 + uint64(len(leaves)), FenceTerm: 2,
				Tallies: h.tallies(partition), Open: h.open[partition],
			})
			h.addLaterRows(leaves[len(leaves)-1])
		}
	}
	for _, l := range leaves {
		signer := signers[l.Service]
		if h.editLeaf != nil {
			h.editLeaf(l)
		}
		if h.Format == FirstFormat || h.signsAlone {
			in.Leaves = append(in.Leaves, signer.SignLeaf(l))
		} else {
			in.Leaves = append(in.Leaves, signInBatch(signer, l, max(h.batch, 3)))
		}
	}
	return &in
}

// signInBatch signs the leaf as the second of a batch.
func signInBatch(signer Signer, l *leafv1.Leaf, size int) *leafv1.SignedLeaf {
	var batch []*leafv1.SignedLeaf
	for i := range size {
		batch = append(batch, &leafv1.SignedLeaf{Body: fmt.Append(nil, "leaf ", i)})
	}
	batch[1].Body = EncodeLeaf(l)
	signer.SignBatch(batch)
	return batch[1]
}

func (h *history) addLaterRows(l *leafv1.Leaf) {
	byKey, digest := map[string]*Tally{}, sha256.New()
	for _, row := range h.rows[h.chained:] {
		at, sequence, _ := ident.ParseAcceptanceID(row.ID)
		if at != l.Partition {
			continue
		}
		carrier := must.Get(ident.ParseCarrier(row.Carrier))
		key := string(carrier.Key())
		if byKey[key] == nil {
			byKey[key] = &Tally{Carrier: carrier}
		}
		*byKey[key].Of(ident.ParseOutcome(row.Outcome))++
		_, attempt, _ := ident.ParseAcceptanceID(row.AttemptID)
		hashed := HashedRow{
			(*[32]byte)(row.PayloadDigest), []byte(row.Key), sequence, row.TimeMs, ident.ParseOutcome(row.Outcome),
			carrier, row.Result, attempt, []byte(row.Operation), []byte(row.ExternalRef),
			[]byte(row.Declaration), []byte(row.SettledBy), []byte(row.Note),
		}
		digest.Write(hashed.Append(nil, h.Root))
		if g := groundOf(&row); g != nil {
			l.Grounds = append(l.Grounds, &leafv1.Ground{
				Outcome: g.Outcome, Count: 1, Declaration: g.Declaration,
				Carrier: g.Carrier, SettledBy: g.SettledBy, Note: g.Note,
			})
		}
	}
	var tallies []Tally
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		tallies = append(tallies, *byKey[key])
	}
	if len(tallies) > 0 {
		l.Counts, l.RowsDigest = PackCounts(h.Root, tallies), digest.Sum(nil)
	}
}

func (h *history) tallies(partition string) (tallies []*leafv1.Tally) {
	byCarrier := map[string]*leafv1.Tally{}
	for _, row := range h.rows[:h.chained] {
		at, sequence, _ := ident.ParseAcceptanceID(row.ID)
		if at != partition {
			continue
		}
		t := byCarrier[row.Carrier]
		if t == nil {
			t = &leafv1.Tally{Carrier: row.Carrier, Digest: make([]byte, 32)}
			byCarrier[row.Carrier], tallies = t, append(tallies, t)
		}
		*map[string]*uint64{"committed": &t.Committed, "unknown": &t.Unknown, "abandoned": &t.Abandoned}[row.Outcome]++
		Chain((*[32]byte)(t.Digest), sequence, ident.ParseOutcome(row.Outcome), (*[32]byte)(row.PayloadDigest),
			[]byte(row.Key))
	}
	return tallies
}

func (h *history) issue(t testing.TB) []byte {
	t.Helper()
	return must.Get(Issue(h.input(), signers[Authority]))
}

func (h *history) verified(t testing.TB) *Certificate {
	t.Helper()
	c, err := Verify(h.issue(t), trust)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// The positions of quiescent's carriers.
const (
	planner = iota
	refund
	idle
	report
	adopted
)

// quiescent has a carrier in each settled bucket, and one that was born under another root.
func quiescent() *history {
	h := newHistory(runRoot)
	p := h.spawn(ident.Carrier{Birth: runRoot}, "planner", "task", "mail", "payments")
	r := h.spawn(p, "refund", "call", "payments")
	h.spawn(p, "reminder", "callback", "mail")
	job := h.spawn(p, "report", "job", "mail", "payments")
	h.Manifest[report].Shared = true
	guest := ident.Carrier{Birth: otherRoot, Ordinal: 7}
	h.Manifest = append(h.Manifest, Entry{
		Carrier: guest, Parent: ident.Carrier{Birth: otherRoot, Ordinal: 3}, Name: "sync", Kind: "job",
		Services: []string{"payments"},
	})
	h.Releases = []Release{{Carrier: guest}, {Carrier: job, HeldBy: ident.NewRoot("run-43", 1)}}
	h.act(r, "payments", ident.Committed)
	h.act(p, "mail", ident.Committed)
	h.act(r, "payments", ident.Committed)
	h.act(p, "payments", ident.Committed)
	h.act(job, "mail", ident.Committed)
	h.act(guest, "payments", ident.Committed)
	return h
}

// forced is final, with an unknown outcome and an abandoned permit.
func forced() *history {
	h := quiescent()
	h.act(h.Manifest[planner].Carrier, "mail", ident.Unknown)
	h.act(h.Manifest[idle].Carrier, "mail", ident.Abandoned)
	return h
}

// mixed has rows from version 1, and then one of each kind that came later. Its last row is unknown.
func mixed() *history {
	h := quiescent()
	h.chained = 3
	h.rows[3].Result, h.rows[5].Result = []byte("balance 12"), bytes.Repeat([]byte("long "), 10)
	p := h.Manifest[planner].Carrier
	h.attempt(p, "mail", ident.Refused)
	h.attempt(p, "mail", ident.Read).Declaration = "reads-have-no-effects"
	h.attempt(p, "mail", ident.NotProcessed)
	settled := h.attempt(p, "mail", ident.Committed)
	settled.SettledBy, settled.Note = "oncall", "it is in the outbox"
	h.attempt(h.Manifest[idle].Carrier, "mail", ident.Unknown).Declaration = "final-status=500"
	return h
}

// amended follows mixed, and has found that its unknown effect happened.
func amended(t testing.TB) *history {
	h := mixed()
	h.amend(t, h.rows[len(h.rows)-1], ident.Committed)
	return h
}

// pending waits for a fence, a permit and two releases.
func pending() *history {
	h := quiescent()
	h.Final, h.CertifiedAtMs, h.Releases = false, 0, nil
	h.silent[partitionOf("payments", h.Manifest[adopted].Carrier)] = true
	h.admit(h.Manifest[idle].Carrier, "mail", "attempt-9")
	return h
}

// fleet has carriers that reach all twelve services, in a tree ten wide, and one effect for each
// of the first tallies pairs.
func fleet(root ident.Root, carriers, tallies int) *history {
	h := newHistory(root)
	h.Services = testServices
	for i := range carriers {
		h.spawn(ident.Carrier{Birth: root, Ordinal: uint32(i / 10)}, fmt.Sprintf("worker-%d", i), "task",
			testServices...)
	}
	for i := range tallies {
		h.act(h.Manifest[i%carriers].Carrier, testServices[(i/carriers+i%carriers)%len(testServices)], ident.Committed)
	}
	return h
}

func digestOf(root ident.Root, manifest []Entry) [32]byte {
	return ManifestDigest(root, func(yield func(*Entry) bool) {
		var reused Entry
		for _, reused = range manifest {
			if !yield(&reused) {
				return
			}
		}
	})
}

func export(rows ...[]Row) []byte {
	var b bytes.Buffer
	for _, row := range slices.Concat(rows...) {
		b.Write(append(must.Get(json.Marshal(&row)), '\n'))
	}
	return b.Bytes()
}

func payloadOf(sealed []byte) []byte {
	var e envelope
	if err := json.Unmarshal(sealed, &e); err != nil {
		panic(err)
	}
	return e.Payload
}

// signPayload signs any bytes at all, as one who has stolen the key would.
func signPayload(signer Signer, payloadType string, payload []byte) []byte {
	sig := signature{KeyID: signer.KeyID, Sig: ed25519.Sign(signer.Key, preAuth(payloadType, payload))}
	return must.Get(json.Marshal(envelope{PayloadType: payloadType, Payload: payload, Signatures: []signature{sig}}))
}

func (s Signer) envelopeOf(content any, limit int) ([]byte, error) {
	return encodeEnvelope(statementPayloadType, content, limit, s.KeyID, s.sign)
}

func wantError(t *testing.T, err error, part string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), part) {
		t.Fatalf("got the error %v, want one with %q", err, part)
	}
}

func digestManifest(in *Input) ([32]byte, error) {
	if s := in.Stop; s != nil {
		named, err := ident.ParseCarrier(s.Carrier)
		digest := StopManifestDigest(in.Root, ident.NewRoot(s.Root, s.Epoch), named, pointersTo(in.Manifest))
		return in.Endings.Bind(digest), err
	}
	var ev evidence
	err := ev.digestManifest(in)
	return ev.manifestDigest, err
}
