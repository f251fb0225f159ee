package certificate

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/test/must"
)

// FuzzEnvelope holds that without a key, nothing verifies but what was signed.
func FuzzEnvelope(f *testing.F) {
	sealed := quiescent().issue(f)
	f.Add(sealed)
	f.Add([]byte(`{"payloadType":"application/vnd.in-toto+json","payload":"e30=","signatures":[null]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := Verify(data, trust); err == nil && !bytes.Equal(payloadOf(data), payloadOf(sealed)) {
			t.Fatal("a payload that nobody signed verified")
		}
	})
}

// FuzzStatement holds that with the authority's key, a carrier that is settled is still
// one of the real manifest with its real tally. It cannot vouch for releases.
func FuzzStatement(f *testing.F) {
	for _, h := range []*history{quiescent(), forced(), pending(), quiescent().packed()} {
		f.Add(payloadOf(h.issue(f)))
	}
	truth := quiescent().verified(f).Carriers
	f.Fuzz(func(t *testing.T, payload []byte) {
		c, err := Verify(signPayload(signers[Authority], statementPayloadType, payload), trust)
		if err != nil {
			return
		}
		treeOf(t, c)
		for i, got := range c.Carriers {
			isTrue := len(c.Carriers) == len(truth) && got.ID == truth[i].ID && got.Accepted == truth[i].Accepted
			if got.Bucket != Indeterminate && !isTrue {
				t.Fatalf("it settles %+v", got)
			}
		}
	})
}

// FuzzLeaf holds that Issue signs nothing that Verify would refuse for more than a leaf's signature.
func FuzzLeaf(f *testing.F) {
	in := pending().input()
	for _, l := range slices.Concat(in.Leaves, forced().input().Leaves) {
		f.Add(l.Body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		in := *in
		in.Leaves = []*leafv1.SignedLeaf{{Body: body, Signature: []byte{1}}}
		issued, err := derive(&in)
		if err != nil {
			return
		}
		var claimed statement
		must.Get(0, trust.openEnvelope(must.Get(Issue(&in, signers[Authority])), statementPayloadType, &claimed,
			MaxSize))
		if err := compare(&claimed, must.Get(derive(must.Get(claimed.Predicate.input(SecondFormat))))); err != nil {
			t.Fatal(err)
		}
		treeOf(t, &issued.Predicate)
	})
}

func FuzzLedger(f *testing.F) {
	h := forced()
	c := h.verified(f)
	f.Add(export(h.rows))
	f.Add(export(h.rows[1:], fleet(otherRoot, 1, 1).rows))
	f.Fuzz(func(t *testing.T, text []byte) {
		report, err := CheckLedger(bytes.NewReader(text), c)
		if err == nil && (report.Matched != uint64(len(h.rows)) || report.Unsettled != 0) {
			t.Fatalf("it passed with %+v", report)
		}
	})
}

func FuzzBundle(f *testing.F) {
	file := incident(f)
	want := must.Get(verifyBundle(file))
	f.Add(file)
	f.Add([]byte("PK\x05\x06" + string(make([]byte, 18))))
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, err := verifyBundle(data); err == nil && (!reflect.DeepEqual(b.Index,
			want.Index) || !slices.Equal(b.Summaries, want.Summaries)) {
			t.Fatalf("it passed with %+v", b)
		}
	})
}
