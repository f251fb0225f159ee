package admin

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/replica/replicatest"
)

func TestAMoveIsLoggedFromTheMapsAlone(t *testing.T) {
	var logged strings.Builder
	s := New(Config{Log: slog.New(slog.NewTextHandler(&logged, nil))})
	before, after := replicatest.Map(1, 4, 1, 2, 3), replicatest.Map(2, 4, 1, 2, 4)
	after.Node(3).Name, after.Node(4).Name = "lost", "heir"
	s.logMoves(before, after)
	s.logMoves(after, after)
	if text := logged.String(); strings.Count(text, "lost") != 1 || strings.Count(text, "heir") != 1 {
		t.Errorf("the log has %q", text)
	}
}
