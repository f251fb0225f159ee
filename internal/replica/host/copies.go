package host

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/internal/base/lockfile"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// These name empty files.
const (
	// birthPrefix is followed by the file's own time of birth, which no copy of the file keeps. Each start makes
	// another, so that a backup also shows if it is written over the files that are there.
	birthPrefix = "born-"
	unbornFile  = "unborn"
	copyFormat  = "copy-of-group-%d"
)

// findCopies is called as the directory is opened.
func (k *marks) findCopies() (err error) {
	k.found, err = k.root.List()
	k.filesAreNew = slices.ContainsFunc(k.found, func(name string) bool {
		noted, isBirth := strings.CutPrefix(name, birthPrefix)
		return isBirth && noted != k.birthOf(name)
	})
	return err
}

// birthOf is empty if the file system keeps no such time.
func (k *marks) birthOf(name string) string {
	file, err := os.Open(filepath.Join(string(k.root), name))
	if err != nil {
		return ""
	}
	defer file.Close()
	return lockfile.BirthTime(int(file.Fd()))
}

// noteBirth makes the files that are there the originals. It is called once the replicas have recorded a copy.
func (k *marks) noteBirth() error {
	for _, name := range k.found {
		if strings.HasPrefix(name, birthPrefix) {
			if err := k.remove(name); err != nil {
				return err
			}
		}
	}
	if err := k.create(unbornFile); err != nil {
		return err
	}
	if born := k.birthOf(unbornFile); born != "" {
		return k.root.Rename(unbornFile, birthPrefix+born)
	}
	return k.remove(unbornFile)
}

func (k *marks) FilesAreNew() bool { return k.filesAreNew }

func (k *marks) IsCopy(group topology.GroupID) bool {
	return slices.Contains(k.found, fmt.Sprintf(copyFormat, group))
}

func (k *marks) SetCopy(group topology.GroupID, isCopy bool) error {
	if isCopy {
		return k.create(fmt.Sprintf(copyFormat, group))
	}
	return k.remove(fmt.Sprintf(copyFormat, group))
}
