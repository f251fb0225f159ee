package outbound

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

func TestAProxyWithoutWitnessesPassesAnswersUntilAnySecretIsSent(t *testing.T) {
	for _, first := range []string{"X-Key: a-secret-that-is-long", "X-Key: short1"} {
		var record [][]byte
		note := func(_ context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
			record = append(record, r.InUse...)
			answer := &apiv1.NoteSecretsResponse{Salt: []byte("the salt"), Recorded: r.InUse, ClusterVersion: 7}
			for _, f := range record {
				if !bytes.Contains(bytes.Join(slices.Concat(r.InUse, r.Former, r.Public), nil), f) {
					answer.Missing++
				}
			}
			return answer, nil
		}
		cutOff, other := keeperOf(t, "Accept: text/plain"), keeperOf(t, first)
		cutOff.Subscribe(func(context.Context, []byte) ([][]byte, error) { return nil, context.DeadlineExceeded })
		cutOff.NoteWith(note)
		c := must.Get(cutOff.Current().credential(nil))
		must.Do(t, c.MaskSecrets([]byte("an answer")))
		other.NoteWith(note)
		must.Do(t, other.Current().CheckMasksAll())
		if err := c.MaskSecrets([]byte(first)); !LacksNews(err) {
			t.Errorf("after %q was sent, got %v", first, err)
		}
	}
}
