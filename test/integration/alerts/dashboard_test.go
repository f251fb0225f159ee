//go:build integration

package alerts

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/test/fleet"
)

const dashboardFile = "../../../deploy/dashboard.json"

func TestEveryPanelOfTheDashboardHasData(t *testing.T) {
	f := fleet.Start(t, local.Spec{Services: fleet.StandIns("tickets", "mail"), Shards: 1, TLS: true, Edges: 1})
	p := startPrometheus(t, f.Cluster.File)
	traffic := f.TrafficThrough(f.EdgeClient(), 4, 10*time.Millisecond)
	traffic.Progress()
	traffic.Revoke(1)
	for _, metric := range found(t, dashboardFile, `\b((?:rootfence|process)_\w+)`) {
		p.awaitValue(metric)
	}
	text, err := os.ReadFile(dashboardFile)
	f.Must(err)
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr string }
		}
	}
	f.Must(json.Unmarshal(text, &dashboard))
	variables := strings.NewReplacer("$job", "rootfence.*", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		if len(panel.Targets) == 0 && panel.Type != "row" {
			t.Errorf("the panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			p.awaitValue(variables.Replace(target.Expr))
		}
	}
	traffic.Finish()
}
