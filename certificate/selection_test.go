package certificate

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func TestWhatAnIndexSaysOfItsCompleteness(t *testing.T) {
	shards := []ShardPosition{{"authority.0", 7}}
	period := Period{"2027-01-15T07:00:00.000Z", "2027-01-15T08:00:00.000Z"}
	chosen := &Selection{Kind: SelectionChosen}
	ofIncident := &Selection{Kind: SelectionIncident, IncidentID: "i", Shards: shards}
	one, other := []IndexEntry{NewIndexEntry(runRoot, []byte("{}"))}, []PendingEntry{{"other", 1}}
	for name, c := range map[string]struct {
		index       Index
		payloadType string
		want        Completeness
		refusal     string
	}{
		"first version": {index: Index{Certificates: one}, want: CompletenessNotStated},
		"chosen":        {index: Index{Certificates: one, Selection: chosen}, want: CompletenessChosen},
		"incident":      {index: Index{Certificates: one, Selection: ofIncident}, want: CompletenessWhole},
		"all pending":   {index: Index{Pending: other, Selection: ofIncident}, want: CompletenessPending},
		"restored": {want: CompletenessGaps, index: Index{
			Selection: &Selection{Kind: SelectionPeriod, Period: &period, Shards: shards, Gaps: []Period{period}},
		}},
		"empty list":     {index: Index{Selection: chosen}, refusal: "no certificate"},
		"chosen pending": {index: Index{Certificates: one, Pending: other, Selection: chosen}, refusal: "pending"},
		"both": {refusal: "twice", index: Index{
			Certificates: one, Pending: []PendingEntry{{one[0].Root, one[0].Epoch}}, Selection: ofIncident,
		}},
		"unknown kind": {index: Index{Selection: &Selection{Kind: "label", Shards: shards}}, refusal: "newer verifier"},
		"no period":    {index: Index{Selection: &Selection{Kind: SelectionPeriod, Shards: shards}}, refusal: "lacks"},
		"no selection": {index: Index{Certificates: one}, payloadType: indexPayloadType, refusal: "another version"},
		"old type": {
			index: Index{Certificates: one, Selection: chosen}, payloadType: firstIndexPayloadType,
			refusal: "another version",
		},
	} {
		signer := signers[Authority]
		if c.index.Cluster = testCluster; c.payloadType == "" {
			c.payloadType = c.index.payloadType()
		}
		index, err := VerifyIndex(
			must.Get(encodeEnvelope(c.payloadType, &c.index, maxIndexSize, signer.KeyID, signer.sign)), trust)
		switch {
		case c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)):
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		case c.refusal == "" && (err != nil || index.Completeness() != c.want):
			t.Errorf("%s: got %+v (%v), want %s", name, index, err, c.want)
		}
	}
}
