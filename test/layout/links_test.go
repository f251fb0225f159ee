package layout

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

var (
	fenced      = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	link        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func pages(patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		paths = append(paths, must.Get(filepath.Glob(filepath.Join(top, pattern)))...)
	}
	return paths
}

// prose returns a page without its blocks of code.
func prose(page string) string {
	return fenced.ReplaceAllString(string(must.Get(os.ReadFile(page))), "")
}

// anchors spells a page's headings as GitHub does.
func anchors(page string) (names []string) {
	for _, title := range heading.FindAllStringSubmatch(prose(page), -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-"))
	}
	return names
}

func TestRelativeLinksLeadSomewhere(t *testing.T) {
	checked := 0
	for _, page := range pages("*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/bugs/*.md",
		"journal/bugs/*/*.md", "experiments/*.md", "test/cases/*.md") {
		for _, found := range link.FindAllStringSubmatch(prose(page), -1) {
			checked++
			file, anchor, _ := strings.Cut(found[1], "#")
			target := page
			if file != "" {
				target = filepath.Join(filepath.Dir(page), file)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s: %v", page, found[1], err)
			} else if anchor != "" && !slices.Contains(anchors(target), anchor) {
				t.Errorf("%s links to %s, and there is no such heading", page, found[1])
			}
		}
	}
	if checked == 0 {
		t.Error("no link was found")
	}
}

func TestTheJournalListsEveryEntry(t *testing.T) {
	list := prose(filepath.Join(top, "journal/README.md"))
	for _, entry := range pages("journal/*.md") {
		if name := filepath.Base(entry); name != "README.md" && !strings.Contains(list, "("+name+")") {
			t.Errorf("journal/README.md does not list %s", name)
		}
	}
}
