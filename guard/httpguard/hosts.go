package httpguard

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
)

// hosts returns those that get the credential: the upstream's and the resolver's.
func (c Config) hosts() (hosts []string) {
	for _, address := range []string{c.Upstream, c.Resolver} {
		if u, err := url.Parse(address); err == nil && address != "" {
			hosts = append(hosts, strings.ToLower(u.Hostname()))
		}
	}
	return hosts
}

// checkHosts refuses settings that would send a credential to a host that the nodes' owner has not named, in the
// configuration or in the credential file. Whoever has an operator's key may not be allowed to read that file.
func (l *liveRules) checkHosts(next Config, inFile []string) error {
	if u, err := url.Parse(next.Upstream); err == nil && u.User == nil && next.CredentialFile == "" {
		return nil
	}
	named, present := slices.Concat(inFile, l.config.hosts()), l.settings()
	for _, settings := range append([]*apiv1.ProxySettings{present}, present.GetFormer()...) {
		// These hosts get the file's secrets already.
		if set, _ := l.config.with(settings, l.config.Edited()); set.CredentialFile == next.CredentialFile {
			named = append(named, set.hosts()...)
		}
	}
	for _, host := range next.hosts() {
		if !slices.Contains(named, host) {
			return fmt.Errorf(`%s would get the credential; if it should, add the line "send_to = %[1]s" `+
				"to the credential file", host)
		}
	}
	return nil
}
