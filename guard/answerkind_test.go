package guard_test

import (
	"net/http"
	"testing"

	"github.com/rootfence/rootfence/guard"
)

func TestAResultThatAsksForARetryIsNoRefusal(t *testing.T) {
	result := guard.Result{Status: http.StatusForbidden, Header: http.Header{"Retry-After": {"1"}}}
	if kind := result.AnswerKind(); kind != guard.SendAgain {
		t.Errorf("got %s, want %s", kind, guard.SendAgain)
	}
}
