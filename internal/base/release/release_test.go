package release

import (
	"os"
	"regexp"
	"testing"
)

func TestTheSDKsHaveTheProgramsVersion(t *testing.T) {
	stated := regexp.MustCompile(`name"?(?::| =) "rootfence",?\s+"?version"?(?::| =) "(.*)"`)
	manifests := []string{"python/pyproject.toml", "typescript/package.json", "typescript/package-lock.json"}
	for _, manifest := range manifests {
		text, err := os.ReadFile("../../../sdk/" + manifest)
		found := stated.FindAllSubmatch(text, -1)
		if len(found) == 0 {
			t.Errorf("%s states no version: %v", manifest, err)
		}
		for _, match := range found {
			if string(match[1]) != Version {
				t.Errorf("%s has the version %s, and the program %s", manifest, match[1], Version)
			}
		}
	}
}
