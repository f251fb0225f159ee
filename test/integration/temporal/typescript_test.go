//go:build integration

package temporal

import (
	"testing"

	"github.com/rootfence/rootfence/test/integration/sdksuite"
)

// TestTypeScript starts most of its workflows from Go, which shows that both languages read the same header.
func TestTypeScript(t *testing.T) {
	t.Parallel()
	const sdk = "../../../sdk/temporal"
	sdksuite.Shell(t, sdk, "./check.sh")
	start(t, "node", sdk+"/dist/test/worker.js").runScenarios("typescript", func(r *rig) {
		r.queue = "plugged" // Its worker has its activities from a plugin that is listed after the fence.
		r.startWorker()
		if output, err := r.command("client", r.queue, r.createRoot("client")).CombinedOutput(); err != nil {
			r.Fatalf("%v\n%s", err, output)
		}
		r.wantTree("client", "/plain 0", "/plain/act 1", "/plain 0", "/plain/act 1",
			"/started 0", "/started/act 1", "/again 0", "/again 0")
	})
}
