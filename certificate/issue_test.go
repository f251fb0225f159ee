package certificate

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

// golden never rewrites a file: certificates are issued anew on each request, so
// a change of bytes would break every index that has listed one.
func golden(t *testing.T, name string, got []byte) {
	t.Helper()
	path := filepath.Join("testdata", name)
	want, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		t.Errorf("%s was missing; review it and run again (writing it: %v)", path, os.WriteFile(path, got, 0o644))
	} else if !bytes.Equal(got, want) {
		t.Errorf("%s differs (%v); got\n%s", path, err, got)
	}
}

func TestGolden(t *testing.T) {
	if runRoot.Slot()>>15 == otherRoot.Slot()>>15 {
		t.Fatal("the adopted carrier must reach a partition of its own")
	}
	golden(t, "trust.json", must.Get(json.Marshal(trust, jsontext.WithIndent("  "))))
	for name, h := range map[string]*history{
		"quiescent": quiescent(), "forced": forced(), "pending": pending(),
		"mixed": mixed(), "amended": amended(t),
		"format-1/quiescent": quiescent().firstFormat(), "format-1/forced": forced().firstFormat(),
		"format-1/pending": pending().firstFormat(),
	} {
		golden(t, name+".dsse.json", h.issue(t))
		golden(t, name+".jsonl", export(h.rows))
		var tree bytes.Buffer
		if err := h.verified(t).WriteTree(&tree); err != nil {
			t.Fatal(err)
		}
		golden(t, name+".tree.txt", tree.Bytes())
	}
	for name, h := range map[string]*history{
		"quiescent": quiescent(), "forced": forced(), "pending": pending(), "mixed": mixed(),
	} {
		golden(t, name+".packed.dsse.json", h.packed().issue(t))
	}
	golden(t, "index.dsse.json", indexOf(quiescent().issue(t)))
	golden(t, "format-1/index.dsse.json", indexOf(quiescent().firstFormat().issue(t)))
}

func TestOrderOfEvidenceChangesNoByte(t *testing.T) {
	in := quiescent().input()
	slices.Reverse(in.Leaves)
	slices.Reverse(in.Releases)
	if !bytes.Equal(must.Get(Issue(in, signers[Authority])), quiescent().issue(t)) {
		t.Fatal("the same evidence gave two certificates")
	}
}

func TestBucketRule(t *testing.T) {
	holder := ident.NewRoot("heir", 4)
	committed, both := []ident.Outcome{ident.Committed}, []ident.Outcome{ident.Committed, ident.Unknown}
	for name, tc := range map[string]struct {
		outcomes             []ident.Outcome
		silent, open, shared bool
		release              *Release
		bucket               Bucket
		why                  string
		verdict              Verdict
		forced               bool
	}{
		"never acted": {bucket: Rejected, verdict: VerdictQuiescent},
		"acted":       {outcomes: committed, bucket: AcceptedBeforeCut, verdict: VerdictQuiescent},
		"only refused": {
			outcomes: []ident.Outcome{ident.Refused}, bucket: AcceptedBeforeCut, verdict: VerdictQuiescent,
		},
		"only read": {
			outcomes: []ident.Outcome{ident.Read}, bucket: AcceptedBeforeCut, verdict: VerdictQuiescent,
		},
		"not processed": {
			outcomes: []ident.Outcome{ident.NotProcessed}, bucket: AcceptedBeforeCut, verdict: VerdictQuiescent,
		},
		"no leaf": {
			silent: true, bucket: Indeterminate, why: "no leaf yet from mail", verdict: VerdictPending,
		},
		"open permit": {
			outcomes: committed, open: true, bucket: Indeterminate, why: "open permit at mail", verdict: VerdictPending,
		},
		"unknown": {
			outcomes: both, bucket: Indeterminate, why: "unknown outcome at mail", verdict: VerdictIndeterminate,
		},
		"abandoned": {
			outcomes: []ident.Outcome{ident.Abandoned}, bucket: Indeterminate, why: "abandoned permit at mail",
			verdict: VerdictIndeterminate, forced: true,
		},
		"not released": {
			shared: true, bucket: Indeterminate, why: "shared and not yet released", verdict: VerdictPending,
		},
		"last holder": {shared: true, release: &Release{}, bucket: Rejected, verdict: VerdictQuiescent},
		"last holder, acted": {
			outcomes: committed, shared: true, release: &Release{}, bucket: AcceptedBeforeCut,
			verdict: VerdictQuiescent,
		},
		"held": {
			outcomes: committed, shared: true, release: &Release{HeldBy: holder}, bucket: Rebound,
			verdict: VerdictQuiescent,
		},
		"held, but unknown": {
			outcomes: both, shared: true, release: &Release{HeldBy: holder}, bucket: Indeterminate,
			why: "unknown outcome at mail", verdict: VerdictIndeterminate,
		},
		"held, but no leaf": {
			silent: true, shared: true, release: &Release{HeldBy: holder}, bucket: Indeterminate,
			why: "no leaf yet from mail", verdict: VerdictPending,
		},
		"abandoned earlier": {
			shared: true, release: &Release{HeldBy: holder, Abandoned: true}, bucket: Indeterminate,
			why: "abandoned permit under another root", verdict: VerdictIndeterminate,
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(runRoot)
			c := h.spawn(ident.Carrier{}, "only", "task", "mail", "payments")
			want := Carrier{
				ID: "run-42/2/1", Name: "only", Kind: "task", Shared: tc.shared, Bucket: tc.bucket, Why: tc.why,
			}
			for _, outcome := range tc.outcomes {
				h.act(c, "mail", outcome)
				*map[ident.Outcome]*uint64{
					ident.Committed: &want.Accepted, ident.Unknown: &want.Unknown, ident.Abandoned: &want.Abandoned,
					ident.Refused: &want.Refused, ident.Read: &want.Read, ident.NotProcessed: &want.NotProcessed,
				}[outcome]++
			}
			if tc.open {
				h.admit(c, "mail", "attempt-1")
			}
			if tc.release != nil {
				tc.release.Carrier = c
				h.Releases = []Release{*tc.release}
			}
			if tc.bucket == Rebound {
				want.ReboundTo, want.ReboundToEpoch = "heir", 4
			}
			h.silent[partitionOf("mail", c)], h.Manifest[0].Shared = tc.silent, tc.shared
			if tc.verdict == VerdictPending {
				_, err := Issue(h.input(), signers[Authority])
				wantError(t, err, "called final, but still waits")
				h.Final = false
			}
			got := h.verified(t)
			if got.Carriers[0] != want || got.Verdict != tc.verdict || got.Forced != tc.forced {
				t.Fatalf("got %+v, %s, forced %v; want %+v", got.Carriers[0], got.Verdict, got.Forced, want)
			}
		})
	}
}

func TestProvisionalNamesWhatItWaitsFor(t *testing.T) {
	c := pending().verified(t)
	want := []Wait{
		{Step: "fence", Service: "payments"},
		{Step: "permit", Service: "mail", Carrier: "run-42/2/3", AttemptID: "attempt-9"},
		{Step: "release", Carrier: "run-42/2/4"},
		{Step: "release", Carrier: "nightly/1/7"},
	}
	if !slices.Equal(c.WaitingOn, want) {
		t.Errorf("it waits for %v, want %v", c.WaitingOn, want)
	}
	// The silent partition of payments is not the one that these carriers reach.
	final := quiescent().verified(t)
	if !slices.Equal(c.Carriers[:idle], final.Carriers[:idle]) {
		t.Errorf("settled carriers changed from %+v to %+v", c.Carriers[:idle], final.Carriers[:idle])
	}

	h := forced()
	h.Final = false
	if c := h.verified(t); c.Verdict != VerdictPending || c.Forced || !slices.Equal(c.WaitingOn,
		[]Wait{{Step: "acknowledge"}}) {
		t.Errorf("with all evidence in: %s, forced %v, waits for %v", c.Verdict, c.Forced, c.WaitingOn)
	}
}

func TestOutageNamesEveryServiceOnce(t *testing.T) {
	in := fleet(runRoot, 3, 0).Input
	in.Final = false
	c := must.Get(Verify(must.Get(Issue(&in, signers[Authority])), trust))
	want := "no leaf yet from billing, calendar, crm, deploys and 8 more"
	if c.Carriers[2].Why != want || len(c.WaitingOn) != len(testServices) {
		t.Fatalf("why is %q, and it waits for %v", c.Carriers[2].Why, c.WaitingOn)
	}
}

func TestEmptyManifestIsQuiescent(t *testing.T) {
	h := newHistory(runRoot)
	h.Labels = nil
	if c := h.verified(t); c.Verdict != VerdictQuiescent || len(c.Carriers) != 0 {
		t.Fatalf("got %+v", c)
	}
}

func TestIssueRefusesMalformedInput(t *testing.T) {
	for name, tc := range map[string]struct {
		edit func(*Input)
		want string
	}{
		"no root":       {func(in *Input) { in.Root = "" }, "not named"},
		"no cluster":    {func(in *Input) { in.Cluster = "" }, "not named"},
		"zero carrier":  {func(in *Input) { in.Manifest[0].Carrier = ident.Carrier{} }, "malformed id"},
		"zero parent":   {func(in *Input) { in.Manifest[1].Parent.Birth = "" }, "malformed id"},
		"nil leaf":      {func(in *Input) { in.Leaves = []*leafv1.SignedLeaf{nil} }, "leaf 0 is malformed"},
		"zero release":  {func(in *Input) { in.Releases = []Release{{}} }, "malformed carrier"},
		"invalid UTF-8": {func(in *Input) { in.Reason = "\xff" }, "invalid UTF-8"},
	} {
		t.Run(name, func(t *testing.T) {
			in := quiescent().input()
			tc.edit(in)
			_, err := Issue(in, signers[Authority])
			wantError(t, err, tc.want)
		})
	}
	_, err := Issue(quiescent().input(), Signer{})
	wantError(t, err, "lacks an id")
	_, err = signers[Authority].envelopeOf("content", 100)
	wantError(t, err, "the limit is 100")
}

func TestManifestDigestAllocatesNothingForEachEntry(t *testing.T) {
	allocations := func(carriers int) float64 {
		manifest := fleet(runRoot, carriers, 0).Manifest
		return testing.AllocsPerRun(10, func() { digestOf(runRoot, manifest) })
	}
	if few, many := allocations(1), allocations(1000); many > few {
		t.Fatalf("%v allocations for one entry, %v for 1,000", few, many)
	}
}

func TestSizeFollowsTheManifest(t *testing.T) {
	if size := len(fleet(runRoot, 300, 0).issue(t)); size > 70<<10 {
		t.Errorf("300 carriers with 12 services take %d bytes", size)
	}
	busy := fleet(numberedRoot(1), 300, 20*3600)
	busy.batch = 32
	if size := len(busy.issue(t)); size > 100_000 {
		t.Errorf("300 carriers that each acted 20 times at 12 services take %d bytes", size)
	}
	h := quiescent()
	before := len(h.issue(t))
	for range 10_000 {
		h.act(h.Manifest[refund].Carrier, "payments", ident.Committed)
	}
	if after := len(h.issue(t)); after > before+32 {
		t.Errorf("10,000 effects took it from %d to %d bytes", before, after)
	}
}
