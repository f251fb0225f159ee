package objectstore

import (
	"os"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

func TestOnePlaceMayBeSpelledInSeveralWays(t *testing.T) {
	dir, link := t.TempDir(), t.TempDir()+"/link"
	must.Do(t, os.Symlink(dir, link))
	for pair, want := range map[[2]string]bool{
		{dir, link}: true, {dir + "/gone", dir + "//gone/"}: true, {dir, dir + "/gone"}: false, {dir, ""}: false,
		{"s3://acme/a", "s3://acme/a/?region=r"}: true, {"s3://acme/a", "s3://acme/b"}: false,
		{"s3://acme/a", "s3://other/a"}: false, {"s3://acme/a", dir}: false,
		{"s3://acme/a?endpoint=http://127.0.0.1:1", "s3://acme/a?endpoint=http://127.0.0.1:1/"}: true,
		{"s3://acme/a?endpoint=http://127.0.0.1:1", "s3://acme/a?endpoint=http://127.0.0.1:2"}:  false,
	} {
		if Same(pair[0], pair[1]) != want {
			t.Errorf("%q are the same: %t", pair, !want)
		}
	}
}
