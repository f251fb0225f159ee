package httpguard

import (
	"bytes"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func TestARelatedUploadHasOneDigestBeforeAnyListOfHeadersIsNoted(t *testing.T) {
	rules, parts := must.Get(newHeaderRules(Config{}, nil)), partsDigest{sum: []byte("parts"), isLate: true}
	first, retry := rules.digests(nil, []byte("one boundary"), parts), rules.digests(nil, []byte("another"), parts)
	if !bytes.Equal(first.present, retry.present) {
		t.Error("a retry with a new boundary is taken for another request")
	}
}
