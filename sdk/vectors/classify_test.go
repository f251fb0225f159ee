package vectors

import (
	"net/http"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

type classifyVectors struct {
	Statuses                  map[guard.Kind][]int
	ReadMethods, OtherMethods []string
	Cases                     []struct {
		Name string
		Seen struct {
			guard.Observation
			Headers map[string]string
		}
		Declarations struct {
			FinalStatuses, NotProcessedStatuses []int32
			NotSentHeaders                      []string
			ReadsHaveNoEffects                  bool
			FinishedWithinMs                    uint32
		}
		Want struct {
			Outcome            string
			Holds              bool
			SameKey            guard.SameKey
			ReliesOn, WouldEnd string
		}
	}
	UpstreamKeys []struct {
		Scope              guard.KeyScope
		Service, Key, Want string
		Carriers           []string
		PayloadDigest      []byte
	}
}

func TestClassification(t *testing.T) {
	var vectors classifyVectors
	load(t, "classify.json", &vectors)
	for want, statuses := range vectors.Statuses {
		for _, status := range statuses {
			if got := guard.KindOfStatus(status); got != want {
				t.Errorf("status %d is %s, want %s", status, got, want)
			}
		}
	}
	for want, methods := range map[bool][]string{true: vectors.ReadMethods, false: vectors.OtherMethods} {
		for _, method := range methods {
			if guard.IsReadMethod(method) != want {
				t.Errorf("%q only reads: %v, want %v", method, !want, want)
			}
		}
	}
	for _, c := range vectors.Cases {
		c.Seen.Header = http.Header{}
		for name, value := range c.Seen.Headers {
			c.Seen.Header.Set(name, value)
		}
		got := guard.Classify(c.Seen.Observation, &apiv1.Declarations{
			FinalStatuses: c.Declarations.FinalStatuses, ReadsHaveNoEffects: c.Declarations.ReadsHaveNoEffects,
			FinishedWithinMs:     c.Declarations.FinishedWithinMs,
			NotProcessedStatuses: c.Declarations.NotProcessedStatuses, NotSentHeaders: c.Declarations.NotSentHeaders,
		})
		want := guard.Verdict{
			Outcome: ident.ParseOutcome(c.Want.Outcome), Holds: c.Want.Holds, SameKey: c.Want.SameKey,
			ReliesOn: c.Want.ReliesOn, WouldEnd: c.Want.WouldEnd,
		}
		if got != want {
			t.Errorf("%s: got %+v, want %+v", c.Name, got, want)
		}
	}
}

func TestUpstreamKeyHoldsAcrossSiblingsAndEpochs(t *testing.T) {
	var vectors classifyVectors
	load(t, "classify.json", &vectors)
	for _, v := range vectors.UpstreamKeys {
		for _, id := range v.Carriers {
			carrier := must.Get(ident.ParseCarrier(id))
			attempt := guard.Attempt{
				Service: v.Service, Carrier: carrier, Key: v.Key, PayloadDigest: v.PayloadDigest, KeyScope: v.Scope,
			}
			if got := attempt.UpstreamKey(); got != v.Want {
				t.Errorf("%s, key %s: got %s, want %s", carrier, v.Key, got, v.Want)
			}
		}
	}
}
