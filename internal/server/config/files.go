package config

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/rootfence/rootfence/internal/base/atomicfile"
	"github.com/rootfence/rootfence/internal/base/textfile"
)

// Version is the version of every format in this package.
const Version = 1

const maxFileSize = 16 << 20

// ReadJSON reads a file that has a "version". It refuses another version, and
// a name that is unknown or repeated, and its errors give the line.
func ReadJSON(path string, into any) error {
	text, err := textfile.Read(path, maxFileSize)
	if err != nil {
		return err
	}
	// The version comes first, because a newer file is expected to have unknown names.
	var head struct {
		Version int `json:"version"`
	}
	if err := json.Unmarshal(text, &head); err != nil {
		return explain(path, text, err)
	}
	if head.Version == 0 {
		return fmt.Errorf(`%s has no version; check that it is the right file, and add "version": %d`, path, Version)
	}
	if head.Version != Version {
		return fmt.Errorf("%s has version %d, and this program reads version %d; use the release that wrote it", path,
			head.Version, Version)
	}
	return explain(path, text, json.Unmarshal(text, into, json.RejectUnknownMembers(true)))
}

// explain never quotes a value, which may be a secret.
func explain(path string, text []byte, err error) error {
	line := func(offset int64) int { return 1 + bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n")) }
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("%s:%d: this is not valid JSON: %w", path, line(syntax.ByteOffset), syntax.Err)
	}
	meaning, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return err
	}
	if errors.Is(err, json.ErrUnknownName) {
		return fmt.Errorf("%s:%d: %q is unknown; check its spelling against docs/configuration.md", path,
			line(meaning.ByteOffset), meaning.JSONPointer)
	}
	return fmt.Errorf("%s:%d: %q has the wrong kind of value; it takes %v", path, line(meaning.ByteOffset),
		meaning.JSONPointer, meaning.GoType)
}

// readSecretJSON is ReadJSON for a file that other users must not be able to read.
func readSecretJSON(path string, into any) error {
	if err := checkPrivate(path); err != nil {
		return err
	}
	return ReadJSON(path, into)
}

// ReadSecretLines returns the lines of a file of secrets, without blank ones and # comments. There is at least one.
func ReadSecretLines(path string) ([]string, error) {
	const maxSize = 64 << 10
	if err := checkPrivate(path); err != nil {
		return nil, err
	}
	text, err := textfile.Read(path, maxSize)
	lines := slices.DeleteFunc(textfile.Lines(textfile.TrimLines(text)), func(line string) bool {
		return line == "" || line[0] == '#'
	})
	if err == nil && len(lines) == 0 {
		err = fmt.Errorf("%s is empty; write the secret in it", path)
	}
	return lines, err
}

func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 {
		return fmt.Errorf("%s holds secrets, and its mode %04o lets every user at them; run chmod 600 on it", path,
			mode)
	}
	return nil
}

// ReadKeyPair reads a TLS identity from two PEM files.
func ReadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	chain, chainErr := textfile.Read(certificateFile, maxFileSize)
	key, keyErr := textfile.Read(keyFile, maxFileSize)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	if bytes.Contains(key, []byte("ENCRYPTED")) {
		return tls.Certificate{}, fmt.Errorf("%s needs a passphrase; save it without one, as `openssl pkey` does",
			keyFile)
	}
	identity, err := tls.X509KeyPair(textfile.TrimLines(chain), textfile.TrimLines(key))
	if err != nil {
		return identity, fmt.Errorf("%s and %s are not a PEM certificate and its key: %w", certificateFile, keyFile,
			err)
	}
	return identity, nil
}

// WriteJSON replaces a file, with mode 0600. Readers and crashes see the old content or the new.
func WriteJSON(path string, value any) error {
	text, err := json.Marshal(value, json.Deterministic(true), jsontext.WithIndent("  "))
	if err != nil {
		return fmt.Errorf("encoding %s: %w", path, err)
	}
	return writeFile(path, append(text, '\n'))
}

func writeFile(path string, content []byte) error { return atomicfile.Write(path, content, 0o600) }
