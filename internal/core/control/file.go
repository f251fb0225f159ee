package control

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
)

// ErrCorrupt means that a file is not as Save wrote it.
var ErrCorrupt = errors.New("the file is corrupt")

// Save replaces a file with a message and its checksum. It is durable on return.
func Save(path string, message proto.Message) error {
	data, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	sum := sha256.Sum256(data)
	return atomicfile.Write(path, append(data, sum[:]...), 0o600)
}

// Load reads what Save wrote.
func Load(path string, message proto.Message) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	end := max(len(data)-sha256.Size, 0)
	sum := sha256.Sum256(data[:end])
	if !bytes.Equal(sum[:], data[end:]) || proto.Unmarshal(data[:end], message) != nil {
		return fmt.Errorf("%s: %w", path, ErrCorrupt)
	}
	return nil
}
