package edge_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

func TestAClientIsServedByWhicheverOfItsEdgesLives(t *testing.T) {
	t.Parallel()
	s := start(t, local.Spec{Colocate: true, Edges: 2})
	c, token := s.through("", s.EdgeURLs("")...), localtest.Carrier(t, s.operator, "run", "payments")
	for _, dead := range []string{"edge-0", "edge-1"} {
		check(s.Kill(dead))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := c.Commit(ctx, "payments", &apiv1.CommitRequest{Token: token, Key: dead, Payload: []byte("{}")})
		cancel()
		if err := errors.Join(err, s.Restart(dead)); err != nil {
			t.Fatalf("without %s: %v", dead, err)
		}
	}
}
