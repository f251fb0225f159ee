package host

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// keepsakes is a replica.Keepsakes in a file that the kernel holds in memory.
// The file has the data directory's path, the content, and a checksum of both.
type keepsakes struct {
	file          *os.File
	dataDir       string
	found, buffer []byte
}

// KeepsakesPath returns a node's file. Removing it does to the node what a reboot does.
func KeepsakesPath(cluster string, generation uint32, node topology.NodeID) string {
	// systemd sets the variable, to a list if the unit has several directories.
	runtimeDir, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	return filepath.Join(cmp.Or(runtimeDir, "/dev/shm"), fmt.Sprint("rootfence-", os.Geteuid()),
		fmt.Sprintf("cluster-%s-generation-%d-node-%d", cluster, generation, node))
}

// openKeepsakes reads the file and makes it anew, so that no other process can still write to it.
func openKeepsakes(path, dataDir string) (k *keepsakes, err error) {
	k = &keepsakes{}
	if k.dataDir, err = filepath.Abs(dataDir); err != nil {
		return nil, err
	}
	if err := makePrivateMemoryDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	// Another directory's batches would make this one pass for an old copy.
	if keptFor, content := readKeepsakes(path); keptFor == k.dataDir {
		k.found = content
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	removeOrphans(filepath.Dir(path))
	if k.file, err = os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600); err != nil {
		return nil, err
	}
	return k, k.Keep(nil)
}

func makePrivateMemoryDir(dir string) error {
	if !isInMemory(filepath.Dir(dir)) {
		return fmt.Errorf("%s is not on a tmpfs; set RUNTIME_DIRECTORY to a directory that is", filepath.Dir(dir))
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if !info.IsDir() || info.Mode().Perm()&0o022 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return fmt.Errorf("%s is not a directory that only this user can change; remove it", dir)
	}
	return nil
}

// readKeepsakes returns nothing for a file that is missing or was left half written.
func readKeepsakes(path string) (dataDir string, content []byte) {
	b, _ := os.ReadFile(path)
	r := codec.Reader{Rest: b}
	dataDir, content = string(r.Bytes()), r.Bytes()
	if r.Failed || len(r.Rest) < crc32.Size ||
		binary.LittleEndian.Uint32(r.Rest) != crc32.ChecksumIEEE(b[:len(b)-len(r.Rest)]) {
		return "", nil
	}
	return dataDir, content
}

// removeOrphans frees the memory of the nodes whose data directories have been deleted.
func removeOrphans(dir string) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if dataDir, _ := readKeepsakes(path); dataDir != "" {
			if _, err := os.Stat(dataDir); errors.Is(err, fs.ErrNotExist) {
				_ = os.Remove(path) // Another node that starts may have come first.
			}
		}
	}
}

func (k *keepsakes) Take() (found []byte) {
	found, k.found = k.found, nil
	return found
}

func (k *keepsakes) Keep(content []byte) error {
	b := codec.AppendBytes(codec.AppendBytes(k.buffer[:0], []byte(k.dataDir)), content)
	k.buffer = binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
	if _, err := k.file.WriteAt(k.buffer, 0); err != nil {
		return k.file.Truncate(0) // A full tmpfs must not stop the node.
	}
	return nil
}

func (k *keepsakes) close() error {
	if k == nil {
		return nil
	}
	return k.file.Close()
}
