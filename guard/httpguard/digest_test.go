package httpguard

import (
	"bytes"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func TestARelatedUploadHasOneDigestBeforeAnyListOfHeadersIsNoted(t *testing.T) {
	rules, parts := must.Get(newHeaderRules(Config{}, nil)), partsDigest{sum: []byte("parts"), isLate: true}
	first, retry := rules.digests(nil, []byte("one boundary"), parts), rules.digests(nil, []byte("another"), parts)
	if !bytes.Equal(first.present, retry.present) {
		t.Error("a retry with a new boundary is taken for another request")
	}
	isOfBytes := func(e earlierDigest) bool { return string(e.digest) == "one boundary" && e.isOfItsTime == nil }
	if !slices.ContainsFunc(rules.earlierDigests(nil, first), isOfBytes) || string(first.lasting) != "one boundary" {
		t.Error("an earlier release's row or upstream key is not found")
	}
}
