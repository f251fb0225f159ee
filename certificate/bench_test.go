package certificate

import (
	"bytes"
	"crypto/sha256"
	stdjson "encoding/json"
	"fmt"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

func forEachSize(b *testing.B, run func(*testing.B, *history)) {
	for _, size := range [][2]int{{300, 0}, {300, 3600}, {10_000, 10_000}} {
		for _, format := range []Format{SecondFormat, PackedFormat} {
			name := fmt.Sprintf("carriers=%d/tallies=%d/packed=%t", size[0], size[1], format == PackedFormat)
			b.Run(name, func(b *testing.B) {
				b.ReportAllocs()
				h := fleet(numberedRoot(1), size[0], size[1])
				h.Format = format
				run(b, h)
			})
		}
	}
}

func BenchmarkManifestDigest(b *testing.B) {
	h := fleet(runRoot, 300, 0)
	packed := must.Get(pack(h.Root, h.Services, h.Manifest, (*Seals)(nil).set()))
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			digestOf(h.Root, h.Manifest)
		}
	})
	b.Run("packed", func(b *testing.B) {
		for b.Loop() {
			packed.Digest()
		}
	})
}

func BenchmarkIssue(b *testing.B) {
	forEachSize(b, func(b *testing.B, h *history) {
		in, size := h.input(), 0
		for b.Loop() {
			size = len(must.Get(Issue(in, signers[Authority])))
		}
		b.ReportMetric(float64(size), "bytes")
	})
}

func BenchmarkVerify(b *testing.B) {
	forEachSize(b, func(b *testing.B, h *history) {
		sealed := h.issue(b)
		for b.Loop() {
			must.Get(Verify(sealed, trust))
		}
	})
}

func BenchmarkLedgerOfAMillionRows(b *testing.B) {
	h := fleet(runRoot, 300, 1_000_000)
	c, text := h.verified(b), export(h.rows)
	for b.Loop() {
		must.Get(CheckLedger(bytes.NewReader(text), c))
	}
}

// BenchmarkBundle verifies 5,000 certificates of 300 carriers, with 1.5 million rows in all.
func BenchmarkBundle(b *testing.B) {
	file := bundleOf(b, 5000, func(i int) *history { return fleet(numberedRoot(i), 300, 300) })
	for b.Loop() {
		must.Get(verifyBundle(file))
	}
	b.ReportMetric(float64(len(file)), "bytes")
}

// BenchmarkRivalDigests hashes one row of an atomic effect, in the ways that journal/second-format.md weighs.
func BenchmarkRivalDigests(b *testing.B) {
	row := HashedRow{
		PayloadDigest: new([32]byte), Key: []byte("0123456789abcdef"), Sequence: 1 << 24, TimeMs: 1_800_000_000_000,
		Outcome: ident.Committed, Carrier: ident.Carrier{Birth: runRoot, Ordinal: 200},
	}
	var chain [32]byte
	var buffer []byte
	running := sha256.New()
	for name, add := range map[string]func(){
		"first format": func() { Chain(&chain, row.Sequence, row.Outcome, row.PayloadDigest, row.Key) },
		"chain": func() {
			buffer = row.Append(append(buffer[:0], chain[:]...), runRoot)
			chain = sha256.Sum256(buffer)
		},
		"running": func() {
			buffer = row.Append(buffer[:0], runRoot)
			running.Write(buffer)
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				add()
			}
		})
	}
}

// BenchmarkRivalFormats measures the options that journal/certificate-format.md weighs.
func BenchmarkRivalFormats(b *testing.B) {
	s := must.Get(derive(fleet(numberedRoot(1), 300, 0).input()))
	type spelledOut struct {
		Carrier
		Services []string `json:"services"`
	}
	var repeated []spelledOut
	for _, c := range s.Predicate.Carriers {
		repeated = append(repeated, spelledOut{c, s.Predicate.Scopes[c.Scope]})
	}
	for name, carriers := range map[string]any{"scopes": s.Predicate.Carriers, "repeated": repeated} {
		b.Run("seal/"+name, func(b *testing.B) {
			size := 0
			for b.Loop() {
				size = len(must.Get(signers[Authority].envelopeOf(carriers, MaxSize)))
			}
			b.ReportMetric(float64(size), "bytes")
		})
	}
	payload := must.Get(json.Marshal(s))
	for name, decode := range map[string]func([]byte, any) error{
		"strict":   func(data []byte, into any) error { return decodeJSON(data, MaxSize, into) },
		"standard": stdjson.Unmarshal,
	} {
		b.Run("decode/"+name, func(b *testing.B) {
			for b.Loop() {
				must.Get(0, decode(payload, new(statement)))
			}
		})
	}
}
