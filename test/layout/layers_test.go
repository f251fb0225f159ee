package layout

import (
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

// top is the repository's root.
const top = "../.."

var code = regexp.MustCompile("`([^`]+)`")

// layers maps each folder in the architecture's table to its row, counted from the top.
type layers map[string]int

func readLayers(t *testing.T) layers {
	page := string(must.Get(os.ReadFile(filepath.Join(top, "docs/development/architecture.md"))))
	_, table, _ := strings.Cut(page, "| folder | job |\n|---|---|\n")
	table, _, _ = strings.Cut(table, "\n\n")
	found, layer := layers{}, 0
	for row := range strings.Lines(table) {
		cells := strings.Split(row, "|")
		layer++
		for _, folder := range code.FindAllStringSubmatch(cells[1], -1) {
			if _, err := os.Stat(filepath.Join(top, folder[1])); err != nil {
				t.Errorf("the table names a folder that is gone: %v", err)
			}
			found[folder[1]] = layer
		}
	}
	return found
}

// of returns the layer of the nearest folder around the package, or 0.
func (l layers) of(pkg string) int {
	for pkg != "." && l[pkg] == 0 {
		pkg = path.Dir(pkg)
	}
	return l[pkg]
}

func TestImportsFollowTheArchitecturesTable(t *testing.T) {
	table := readLayers(t)
	for line := range strings.Lines(goList(t, `{{.ImportPath}} {{join .Imports " "}}`, "...")) {
		fields := strings.Fields(line)
		pkg := strings.TrimPrefix(fields[0], module)
		if table.of(pkg) == 0 {
			t.Errorf("%s is not in the table of docs/development/architecture.md", pkg)
		}
		for _, imported := range fields[1:] {
			if imported, ours := strings.CutPrefix(imported, module); ours && table.of(imported) < table.of(pkg) {
				t.Errorf("%s imports %s, which is above it", pkg, imported)
			}
		}
	}
}
