package config_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/must"
)

func TestAnArchivesDefaults(t *testing.T) {
	a := must.Get(config.NewArchive("old runs", 0))
	if !filepath.IsAbs(a.Location) || a.After() != time.Hour {
		t.Errorf("got %+v", a)
	}
	must.Get(config.NewArchive("s3://acme-fence/a/b/?endpoint=http://127.0.0.1:9000&region=eu", time.Second))
}

func TestABadArchiveIsNamedWithoutItsSecrets(t *testing.T) {
	for _, c := range []struct {
		location string
		after    time.Duration
		want     string
	}{
		{"", 0, "give an s3:// URL"},
		{"/mnt/fence", time.Microsecond, "from 100ms to a year"},
		{"/mnt/fence", -time.Hour, "from 100ms to a year"},
		{"/mnt/fence", 10_000 * time.Hour, "from 100ms to a year"},
		{"gs://fence", 0, "neither a directory nor"},
		{"s3://", 0, "names no bucket"},
		{"s3://me:hunter2@fence", 0, "AWS_SECRET_ACCESS_KEY"},
		{"s3://fence?secret=hunter2", 0, "only endpoint and region"},
		{"s3://fence?endpoint=127.0.0.1:9000", 0, "endpoint is malformed"},
		{"s3://fence?endpoint=http://me:hunter2@127.0.0.1", 0, "endpoint is malformed"},
	} {
		_, err := config.NewArchive(c.location, c.after)
		if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q after %v: got %v, want %q", c.location, c.after, err, c.want)
		}
	}
}
