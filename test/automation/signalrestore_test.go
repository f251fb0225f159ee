package automation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/test/fleet"
)

func TestARestoreKeepsTheReportsOnSignals(t *testing.T) {
	archive := t.TempDir()
	p := providerOf(t, fleet.Start(t, local.Spec{
		Colocate: true, Shards: 2, Services: fleet.StandIns("tickets"), Archive: archive,
	}))
	p.root("run", "owner", "alice@example.com")
	p.deliver(0, "events", "", p.sign(eventType, about(email("alice@example.com"))), http.StatusAccepted, "")
	p.deliver(1, "events", "", p.sign(eventType, about(email(""))), http.StatusBadRequest, "cannot be matched")
	reports := func() []string { return append(p.audited("signal-revoked"), p.audited("signal-missed")...) }
	var before []string
	p.Until("the audit log has both", func() bool {
		before = reports()
		return len(before) == 2
	})
	nowMs := time.Now().UnixMilli()
	p.Until("the archive has the history until now", func() bool {
		source, err := generations.FindSource(p.Ctx, generations.Restore{Location: archive})
		return err == nil && source.KnownUntilMs() > nowMs
	})
	p.Must(p.Cluster.Stop())
	p.Fleet = fleet.Start(t, local.Spec{Dir: t.TempDir(), RestoreFrom: archive, RestoreTrust: p.Cluster.File.TrustFile})
	p.Until("the restored log has both", func() bool { return slices.Equal(before, reports()) })
	awaitProblem(p.Fleet, "provider corp was not acted on")
}
