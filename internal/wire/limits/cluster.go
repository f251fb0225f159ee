package limits

import (
	"strings"

	"github.com/rootfence/rootfence/reason"
)

// Bounds on the cluster itself. Removed nodes and revoked keys count.
const (
	Nodes                = 4_096
	Groups               = 4_096
	PartitionsPerService = 256
	APIKeys              = 10_000
	RolesPerKey          = 64
	Webhooks             = 8
	Providers            = 32
	// NameSize and Address are in bytes.
	NameSize = 63
	Address  = 300
)

// Name checks the name of a node or an API key. It may become a file's name or a command's argument.
func Name(field, name string) error {
	if err := Text(field, name, NameSize); err != nil {
		return err
	}
	const alphanumeric = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	if !strings.Contains(alphanumeric, name[:1]) || strings.Trim(name, alphanumeric+"-_.@") != "" {
		return reason.Invalid.Errorf(
			"%s %q is not allowed; start with a letter or digit, and use only those and - _ . @", field, name)
	}
	return nil
}
