package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/cli"
)

func TestMistakesInProtectingAreNamedBeforeAnythingIsMade(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "fence")
	const protect = "--protect crm=http://me:sesame@127.0.0.1:1 "
	for flags, want := range map[string]string{
		"dev " + protect + "--allow-headers crm=Rootfence-Attempt": "the proxy sets",
		"dev " + protect + "--allow-headers crm=X-A:b":             "a header's name",
		"dev " + protect + "--allow-parameters crm=method":         "check its spelling",
		"dev " + protect + "--public-url crm=api.example":          "the public URL",
		"dev --protect http://me:sesame@127.0.0.1:1/?a=b":          "NAME=VALUE",
		"dev --protect crm=me:sesame@127.0.0.1:1":                  "http[s]://HOST",
		"dev --protect crm=http://127.0.0.1:1/?key=sesame":         "has a query",
		"dev --protect CRM=http://127.0.0.1:1":                     "use only a-z",
		"dev " + protect + protect:                                 "twice",
		"dev " + protect + "--resolver cmr=http://127.0.0.1:1":     "cmr is not protected",
		"dev " + protect + "--resolver crm=/resolve":               "the resolver",
		"dev " + protect + "--credential-file crm=missing":         "no such file",
		"dev " + protect + "--final-status cmr=500":                "cmr is not one of the services",
		"dev " + protect + "--final-status crm=404":                "404 is not a status that",
		"dev " + protect + "--final-status crm=5xx":                "write numbers",
		"dev " + protect + "--finished-within crm=30":              "with its unit",
		"dev --reads-have-no-effects payments":                     "an atomic service",
		"mcp --service crm --listen 0.0.0.0:0":                     "plain text",
		"mcp --service crm --timeout 0":                            "at least 1s",
	} {
		args := strings.Fields(flags)
		if args[0] == "dev" {
			args = append(args, "--dir", dir)
		}
		var output strings.Builder
		status := cli.Main(args, nil, &output, &output)
		if status != 1 || !strings.Contains(output.String(), want) || strings.Contains(output.String(), "sesame") {
			t.Errorf("%s: exit status %d with %q, want %q", flags, status, &output, want)
		}
	}
	if _, err := os.Stat(dir); err == nil {
		t.Error("the directory was made")
	}
}
