package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
)

// New keys are registered with the cluster before they take the place of the old ones in the directory, so a copy that
// loses the race stays as it was. They are staged in a file of their own before that, or a command that is interrupted
// would leave the cluster with the fingerprint of a key that nobody has.

// leftovers matches the staged files, and the temporary ones in which an interrupted write has left keys.
var leftovers = []string{
	SecretsDir + "/staged-*.json", SecretsDir + "/.staged-*.json.[0-9]*", SecretsDir + "/.secrets.json.[0-9]*",
	nodesDir + "/*/." + keysFile + ".[0-9]*",
}

// stagedPath differs for each set of keys, since an earlier command's registration may yet arrive.
func stagedPath(dir string, keys *apiv1.KeyFingerprints) (string, error) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(keys)
	return filepath.Join(dir, SecretsDir, fmt.Sprintf("staged-%x.json", fingerprint(encoded))), err
}

// Stage saves the plan's secrets beside those in force.
func (p *Plan) Stage(dir string) error {
	path, err := stagedPath(dir, p.Secrets.Fingerprints())
	if err != nil {
		return err
	}
	return WriteJSON(path, p.Secrets)
}

// ResumeStaged gives the plan the registered keys, if an interrupted command in dir has staged them.
func (p *Plan) ResumeStaged(dir string, registered *apiv1.KeyFingerprints) error {
	path, err := stagedPath(dir, registered)
	if err != nil || registered.GetRevision() < p.Secrets.Revision {
		return err
	}
	staged := new(Secrets)
	if err := readSecretJSON(path, staged); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	staged.OperatorKey = p.Secrets.OperatorKey
	p.Secrets = staged
	if err := p.SaveKeys(dir); err != nil {
		return err
	}
	return DiscardStaged(dir)
}

// DiscardStaged deletes the staged secrets. Call it only once no registration of them can succeed or stand.
func DiscardStaged(dir string) (err error) {
	for _, pattern := range leftovers {
		names, globErr := fs.Glob(os.DirFS(dir), pattern)
		err = errors.Join(err, globErr)
		for _, name := range names {
			err = errors.Join(err, os.Remove(filepath.Join(dir, name)))
		}
	}
	return err
}
