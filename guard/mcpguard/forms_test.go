package mcpguard_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/rootfence/rootfence/guard/mcpguard/internal/mcpwire"
	"github.com/rootfence/rootfence/test/must"
)

func TestUncommonForms(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	forEach(t, cluster, "a progress token that is null is left out", stdioSetups, func(t *testing.T, r *rig) {
		r.agent(t, r.version).ask("tools/call", `{"name":"do","_meta":{"progressToken":null}}`).expect(t, "")
		if sent := r.received("tools/call")[0].Object("params"); sent.Object("_meta")["progressToken"] != nil {
			t.Errorf("the server got %s", mcpwire.Encode(sent))
		}
	})
	forEach(t, cluster, "an empty cursor leads to more tools", []setup{httpStateless}, func(t *testing.T, r *rig) {
		must.Do(t, os.WriteFile(filepath.Join(r.server.dir, "third-page"), nil, 0o600))
		r.restart(t)
		a := r.agent(t, r.version)
		next := a.ask("tools/list", `{"cursor":"second"}`).result().Text("nextCursor")
		last := a.ask("tools/list", fmt.Sprintf(`{"cursor":%q}`, next)).says(t, `"last"`)
		if last.result().Has("nextCursor") {
			t.Errorf("the list goes on after %s", last)
		}
	})
}
