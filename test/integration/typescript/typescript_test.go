//go:build integration

// Package typescript tests the TypeScript client, as installed from its package. setup.sh installs its tools.
package typescript

import (
	"path/filepath"
	"testing"

	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
)

func sdk(t testing.TB) string { return filepath.Join(guides.Root(t), "sdk", "typescript") }

// install packs the client, installs it in an empty project, and compiles the driver against its types.
func install(t testing.TB) sdksuite.Driver {
	dir := t.TempDir()
	sdksuite.Shell(t, dir, `
		npm pack "$1"
		echo {} >package.json
		npm install --offline --no-audit ./rootfence-*.tgz
		cp "$1/../../test/integration/typescript/driver.mts" .
		"$1/node_modules/.bin/tsc" --strict --module nodenext \
			--typeRoots "$1/node_modules/@types" --types node driver.mts`, sdk(t))
	return sdksuite.Driver{"node", filepath.Join(dir, "driver.mjs")}
}

func TestLintTypesAndUnits(t *testing.T) { sdksuite.Shell(t, sdk(t), "./check.sh") }

func TestOnACluster(t *testing.T) { sdksuite.Run(t, install(t)) }

func TestGuide(t *testing.T) { guides.Run(t, "docs/guides/typescript.md") }

func BenchmarkCost(b *testing.B) { sdksuite.Cost(b, install(b)) }
