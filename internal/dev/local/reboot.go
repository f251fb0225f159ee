package local

import (
	"os"

	"github.com/rootfence/rootfence/internal/replica/host"
	"github.com/rootfence/rootfence/internal/server/config"
)

// Reboot is Restart for a node whose machine has also lost what it held in memory.
func (c *Cluster) Reboot(name string) error {
	node, err := config.Load(config.SettingsPath(c.path(), name))
	if err == nil {
		err = c.Kill(name)
	}
	if err == nil {
		err = os.RemoveAll(host.KeepsakesPath(node.Map.Proto.ClusterId, node.Map.Proto.Generation, node.ID))
	}
	if err != nil {
		return err
	}
	return c.Restart(name)
}
