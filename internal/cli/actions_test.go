package cli

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

// recordedAction matches the ways in which the nodes' code names an audit event's action.
var recordedAction = regexp.MustCompile(`(?:[aA]ction(?::| :?=) |auditAttempt\(|\.note\([\w.]+, [\w.()]+, )"([a-z-]+)"`)

func TestAuditKnowsEveryActionThatIsRecorded(t *testing.T) {
	found := 0
	for _, tree := range []fs.FS{os.DirFS("../core"), os.DirFS("../server")} {
		must.Do(t, fs.WalkDir(tree, ".", func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			for _, match := range recordedAction.FindAllSubmatch(must.Get(fs.ReadFile(tree, path)), -1) {
				if found++; !slices.Contains(auditActions, string(match[1])) {
					t.Errorf("%s records the action %q; add it to auditActions", path, match[1])
				}
			}
			return nil
		}))
	}
	if found < 20 {
		t.Errorf("only %d actions were found", found)
	}
}
