package httpguard_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

const upstreamsTime = 300 * time.Millisecond

func slowAPI(w http.ResponseWriter, _ *http.Request) {
	time.Sleep(upstreamsTime)
	w.Header().Set("Server-Timing", "db;dur=7")
	fmt.Fprint(w, "done")
}

func TestAnAnswerAndTheStatusShowASlowUpstream(t *testing.T) {
	t.Parallel()
	r := newRigOn(t, local.Spec{Edges: 1, Colocate: true}, http.HandlerFunc(slowAPI), false)
	root := r.root(t)
	call := request{line: "POST /orders", token: root.Token}
	var first reply
	var took float64
	for first.status == 0 || first.replayed() { // A crowded machine may lose the first answer.
		began := time.Now()
		call.key = rand.Text()
		first = call.send(t, r.edges[0], "")
		took = time.Since(began).Seconds() * 1000
	}
	var admit, upstream, settle float64
	told := strings.Join(first.header["Server-Timing"], "; ")
	_, err := fmt.Sscanf(told, "db;dur=7; admit;dur=%f, upstream;dur=%f, settle;dur=%f", &admit, &upstream, &settle)
	if err != nil || upstream < upstreamsTime.Seconds()*1000 || admit+upstream+settle > took+1 {
		t.Errorf("a call of %.1f ms has %q (%v)", took, told, err)
	}
	again := call.send(t, r.edges[0], "").header["Server-Timing"]
	if len(again) != 2 || !strings.HasPrefix(again[1], "admit;dur=") || strings.Contains(again[1], ",") {
		t.Errorf("its replay has %q", again)
	}
	call.body = "another"
	if refused := call.send(t, r.edges[0], reason.KeyReused); refused.header["Server-Timing"] != nil {
		t.Errorf("a refusal has %v", refused.header)
	}

	operator := localtest.Connect(t, r.File)
	localtest.Eventually(t, func() error {
		for range 6 { // Fewer calls give no figure.
			call.key = rand.Text()
			call.send(t, r.edges[0], "")
		}
		health, err := operator.Cluster(client.Options{}).GetHealth(t.Context(), &apiv1.GetHealthRequest{})
		namesIt := func(line string) bool {
			return strings.HasPrefix(line, "the upstream of "+service+" takes") && strings.Contains(line, "from edge")
		}
		if !slices.ContainsFunc(health.GetSlow(), namesIt) {
			return fmt.Errorf("the status has %q (%w)", health.GetSlow(), err)
		}
		return nil
	})
}
