package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A command that runs while the cluster is down cannot tell that its directory is an old copy. So each node notes the
// fingerprints of the keys that it runs with, and never goes back.

// notedKeysPath names the cluster, so that another cluster's disk is refused as that.
func notedKeysPath(c *config.Node) string {
	return filepath.Join(c.DataDir, "keys-"+c.Map.Proto.ClusterId+".fingerprints")
}

const keysAdvice = "give it the keys.json from the directory in which the cluster's keys were last changed"

// checkKeys refuses keys that are older than those that the node has run with, or from another copy of the secrets.
// To be behind the registered keys is normal during a rotation.
func checkKeys(c *config.Node, state *pb.ControlState, log *slog.Logger) error {
	keys, noted := c.Keys.Fingerprints(), &apiv1.KeyFingerprints{}
	if purpose := control.Disagreement(keys, state.Fingerprints); purpose != "" {
		return fmt.Errorf("the keys.json in %s has other keys for %s than the cluster's; %s",
			c.Dir, purpose, keysAdvice)
	}
	switch err := control.Load(notedKeysPath(c), noted); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, control.ErrCorrupt):
		log.Warn("cannot tell which keys this node has run with", "error", err)
		return nil
	case err != nil:
		return err
	case control.Disagreement(noted, state.Fingerprints) != "":
		return nil // It is the last keys that were wrong.
	}
	if keys.Revision < noted.Revision {
		return fmt.Errorf("the keys.json in %s has revision %d of the secrets, and this node has run with revision "+
			"%d, so it would refuse live tokens or honour old ones; %s",
			c.Dir, keys.Revision, noted.Revision, keysAdvice)
	}
	if purpose := control.Disagreement(keys, noted); purpose != "" {
		return fmt.Errorf("the keys.json in %s has other keys for %s than this node has run with; %s",
			c.Dir, purpose, keysAdvice)
	}
	return nil
}

// noteKeys needs the lock on the data directory. A failure stops nothing, since a node must start on a full disk.
func noteKeys(c *config.Node, log *slog.Logger) {
	keys, noted := c.Keys.Fingerprints(), &apiv1.KeyFingerprints{}
	if control.Load(notedKeysPath(c), noted) == nil && proto.Equal(keys, noted) {
		return
	}
	if err := control.Save(notedKeysPath(c), keys); err != nil {
		log.Warn("cannot note which keys this node runs with, so it may not refuse older ones", "error", err)
	}
}
