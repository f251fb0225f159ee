package providers

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestAProvidersWordsKeepNoKey(t *testing.T) {
	key := "rfk_" + strings.Repeat("0", 64)
	s := &signal{kind: "credential-compromise", note: "found " + key, labels: []*pb.SubjectLabel{{Value: "ada"}}}
	if got := s.reason(); !strings.HasSuffix(got, "found rfk_…") {
		t.Errorf("the reason is %q", got)
	}
}
