package declared

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
)

// Digest stands for the upstream in a node's configuration, and is "" for none. Nodes' files hold it.
func Digest(upstream string) string {
	if upstream == "" {
		return ""
	}
	if u, err := url.Parse(upstream); err == nil {
		u.User = nil // A new password is no new upstream.
		upstream = strings.TrimSuffix(u.String(), "/")
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(upstream)))
}

// InForce returns a proxy's settings, from those of its node's configuration and those that an operator has set.
// Either may be nil. edited says that the configuration's upstream is not the one that the service began with.
//
// A resolver and a job's final statuses are one upstream's word, and no other inherits them: a resolver
// would call an attempt that it has never seen failed.
func InForce(configured, set *apiv1.ProxySettings, edited bool) *apiv1.ProxySettings {
	all := &apiv1.ProxySettings{}
	proto.Merge(all, configured)
	if edited || set.GetUpstream() != "" && set.GetUpstream() != all.Upstream {
		all.Resolver = ""
	}
	proto.Merge(all, set)
	if edited && set.GetUpstream() == "" {
		all.Resolver, all.Jobs = "", WithoutStatuses(all.Jobs)
	}
	return all
}

// WithoutStatuses returns what another upstream inherits of the jobs, which may be nil. It may be the same API at a new
// address, so an answer that looks like a job still holds its permit open. No status ends one.
func WithoutStatuses(jobs *apiv1.Jobs) *apiv1.Jobs {
	if jobs == nil {
		return nil
	}
	return &apiv1.Jobs{Url: jobs.Url, Field: jobs.Field}
}

// LastHeaders returns the lists of headers that are set, with the newest that a node's configuration is known to have.
func LastHeaders(set *apiv1.ProxySettings) *apiv1.ProxySettings {
	configured := set.GetConfiguredHeaders()
	return &apiv1.ProxySettings{
		AllowHeaders: set.GetAllowHeaders(), VaryingHeaders: set.GetVaryingHeaders(),
		ConfiguredHeaders: configured[max(len(configured)-1, 0):],
	}
}
