//go:build integration

// Package python tests the Python client, as installed from its wheel. setup.sh installs its tools.
package python

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rootfence/rootfence/test/guides"
	"github.com/rootfence/rootfence/test/integration/sdksuite"
)

// useTools puts Python and its tools on PATH, and returns the client's directory.
func useTools(t testing.TB) string {
	sdk := filepath.Join(guides.Root(t), "sdk", "python")
	t.Setenv("PATH", filepath.Join(sdk, ".venv", "bin")+string(os.PathListSeparator)+os.Getenv("PATH"))
	return sdk
}

// install builds the wheel from a source archive, and installs it beside its dependencies.
func install(t testing.TB) sdksuite.Driver {
	dir := t.TempDir()
	sdksuite.Shell(t, dir, `
		mkdir source
		cp -R "$1/pyproject.toml" "$1/src" source
		python3 -m build --no-isolation --outdir dist source
		python3 -m venv --system-site-packages --without-pip env
		python3 -m pip --python env/bin/python install --no-index dist/*.whl
		cp "$1/../../test/integration/python/driver.py" .
		mypy --strict --python-executable env/bin/python driver.py`, useTools(t))
	return sdksuite.Driver{filepath.Join(dir, "env", "bin", "python"), filepath.Join(dir, "driver.py")}
}

func TestLintTypesAndUnits(t *testing.T) { sdksuite.Shell(t, useTools(t), "./check.sh") }

func TestOnACluster(t *testing.T) { sdksuite.Run(t, install(t)) }

func TestGuide(t *testing.T) {
	useTools(t)
	guides.Run(t, "docs/guides/python.md")
}

func BenchmarkCost(b *testing.B) { sdksuite.Cost(b, install(b)) }
