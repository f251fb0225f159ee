package certificate

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/test/must"
)

func (h *history) packed() *history {
	h.Format, h.Services = PackedFormat, testServices
	return h
}

func TestAPackedCertificateSaysWhatASpelledOneDoes(t *testing.T) {
	foreignParent := quiescent()
	foreignParent.Manifest[idle].Parent = foreignParent.Manifest[adopted].Carrier
	for name, h := range map[string]*history{
		"quiescent": quiescent(), "forced": forced(), "pending": pending(), "amended": amended(t),
		"empty": newHistory(runRoot), "large": fleet(runRoot, 300, 900), "foreign parent": foreignParent,
	} {
		spell := func(c *Certificate) string { return string(must.Get(json.Marshal(c, json.Deterministic(true)))) }
		h.Services = testServices
		want := spell(h.verified(t))
		verified, read := h.packed().verified(t), must.Get(ReadUnverified(h.issue(t)))
		if spell(verified) != want || spell(read) != want {
			t.Errorf("%s: got %s and %s, want %s", name, spell(verified), spell(read), want)
		}
		if bytes.Contains(payloadOf(h.issue(t)), []byte(`"carriers"`)) {
			t.Errorf("%s has carriers beside its manifest", name)
		}
	}
}

func TestAPackedManifestThatIsWrongButSignedByTheAuthority(t *testing.T) {
	born := func(edit func([]byte) []byte) func(*Certificate) {
		return func(c *Certificate) { c.Manifest.Born = edit(c.Manifest.Born) }
	}
	for name, edit := range map[string]func(*Certificate){
		"no manifest": func(c *Certificate) { c.Manifest = nil },
		"no services": func(c *Certificate) { c.Services = nil },
		"no carriers": born(func([]byte) []byte { return nil }),
		"one more": born(func(b []byte) []byte {
			return AppendBorn(b, runRoot, ident.Carrier{}, "late", "task", 1)
		}),
		"cut short":           born(func(b []byte) []byte { return b[:len(b)-1] }),
		"an overlong number":  born(func(b []byte) []byte { return slices.Insert(b, 0, 0x80) }),
		"nobody is shared":    func(c *Certificate) { c.Manifest.Shared = nil },
		"shared twice":        func(c *Certificate) { c.Manifest.Shared = slices.Repeat(c.Manifest.Shared, 2) },
		"carrier 0 is shared": func(c *Certificate) { c.Manifest.Shared = []uint32{0} },
		"a stranger shared":   func(c *Certificate) { c.Manifest.Shared = []uint32{99} },
		"no adopted carrier":  func(c *Certificate) { c.Manifest.Adopted = nil },
		"a malformed id":      func(c *Certificate) { c.Manifest.Adopted[0].ID = "x" },
		"another count":       func(c *Certificate) { c.Counts.Effects-- },
		"another verdict":     func(c *Certificate) { c.Verdict = VerdictQuiescent },
	} {
		if _, err := Verify(forge(t, forced().packed(), func(s *statement) { edit(&s.Predicate) }), trust); err == nil {
			t.Errorf("%s: it verifies", name)
		}
	}

	h := forced().packed()
	for bit := range 8 * len(must.Get(pack(h.Root, h.Services, h.Manifest, (*Seals)(nil).set())).Born) {
		flip := func(s *statement) { s.Predicate.Manifest.Born[bit/8] ^= 1 << (bit % 8) }
		if _, err := Verify(forge(t, h, flip), trust); err == nil {
			t.Errorf("it verifies with bit %d flipped", bit)
		}
	}
}

// A reader that finds carriers in a payload would believe them.
func TestAPayloadHasItsCarriersInOneForm(t *testing.T) {
	for field, h := range map[string]*history{
		`"carriers":[],`: quiescent().packed(), `"scopes":[],`: quiescent().packed(),
		`"manifest":{"born":""},`: quiescent(),
	} {
		payload := bytes.Replace(payloadOf(h.issue(t)), []byte(`"releases"`), []byte(field+`"releases"`), 1)
		_, err := Verify(signPayload(signers[Authority], statementPayloadType, payload), trust)
		wantError(t, err, "manifest")
	}
}

// A few packed bytes stand for a carrier with all of its services' names.
func TestAPackedManifestThatNoRootCouldHaveIsRefusedBeforeItIsSpelledOut(t *testing.T) {
	for want, size := range map[string]struct{ carriers, name int }{
		"more than any root can": {13_000, limits.ServiceName},
		"name is too long":       {1, limits.ServiceName + 1},
	} {
		forged := forge(t, pending().packed(), func(s *statement) {
			c := &s.Predicate
			c.Services, c.Manifest = nil, &ManifestRecord{}
			for i := range maxRootServices {
				c.Services = append(c.Services, fmt.Sprintf("%0*d", size.name, i))
			}
			for range size.carriers {
				c.Manifest.Born = AppendBorn(c.Manifest.Born, runRoot, ident.Carrier{}, "", "task", math.MaxUint64)
			}
		})
		_, err := ReadUnverified(forged)
		wantError(t, err, want)
	}
}
