package edge

import "testing"

func TestAnEdgeTakesItsShareOfTheCores(t *testing.T) {
	for _, c := range []struct{ cores, nodes, threads int }{
		{32, 0, 32}, {32, 1, 32}, {32, 2, 22}, {32, 6, 8}, {8, 2, 6}, {8, 6, 4}, {2, 6, 2},
	} {
		if got := threadsFor(c.cores, c.nodes); got != c.threads {
			t.Errorf("%+v: got %d", c, got)
		}
	}
	urls := map[string]string{"a": "https://127.0.0.1:1", "b": "https://[::1]:2", "c": "https://203.0.113.77:3"}
	if got := nodesHere(t.Context(), urls); got != 2 {
		t.Errorf("%d of the nodes are here, want 2", got)
	}
}
