package host

import (
	"fmt"
	"hash/crc32"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// userFormat names an empty file, which says which node last ran on a directory, and of what kind that is.
const userFormat = "node-%d-kind-%08x"

// user is a node that runs on a data directory.
type user struct {
	node topology.NodeID
	kind uint32
}

func userOf(config *Config) user { return user{config.Self, crc32.ChecksumIEEE([]byte(config.Kind))} }

func (u user) file() string { return fmt.Sprintf(userFormat, u.node, u.kind) }

func (d *dataDir) users() (users []user, err error) {
	names, err := d.root.List()
	for _, name := range names {
		var u user
		if _, err := fmt.Sscanf(name, userFormat, &u.node, &u.kind); err == nil && name == u.file() {
			users = append(users, u)
		}
	}
	return users, err
}

// checkUser refuses the directory of another kind of node that has no replica. It would pass for an empty one, and
// that node would refuse it once this one had added stores. A directory with stores is judged by those.
func (d *dataDir) checkUser(self user, m *topology.Map) error {
	if stores, err := d.volume.List(); err != nil || len(stores) > 0 {
		return err
	}
	users, err := d.users()
	for _, u := range users {
		if u.node != self.node && u.kind != self.kind {
			return fmt.Errorf("it belongs to %s, which is another kind of node and has no replica; "+
				"give this node its own data directory, or a new one", m.NodeName(u.node))
		}
	}
	return err
}

// noteUser is called once the directory has been accepted.
func (d *dataDir) noteUser(self user) error {
	users, err := d.users()
	noted := false
	for _, u := range users {
		if u == self {
			noted = true
		} else if err == nil {
			err = d.remove(u.file())
		}
	}
	if err != nil || noted {
		return err
	}
	return d.create(self.file())
}
