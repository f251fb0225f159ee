package limits

import (
	"net/netip"
	"net/url"

	"github.com/rootfence/rootfence/reason"
)

const urlSize = 2048

// URL checks an address that nodes will call. Its errors never quote it, since its path may be a secret.
func URL(field, address string) error {
	parsed, err := url.Parse(address)
	switch {
	case len(address) > urlSize:
		return reason.TooLarge.Errorf("%s has %d bytes; send at most %d", field, len(address), urlSize)
	case err != nil || parsed.Hostname() == "" || parsed.Scheme != "https" && parsed.Scheme != "http":
		return reason.Invalid.Errorf("%s is not a URL; write it like https://example.com/path", field)
	case parsed.User != nil:
		return reason.Invalid.Errorf("%s has a user or a password, which every node would store; leave it out", field)
	case parsed.Scheme == "http" && !IsLoopback(parsed.Hostname()):
		return reason.Invalid.Errorf("%s would cross the network in plain text; use https, or http on 127.0.0.1", field)
	}
	return nil
}

// IsLoopback reports whether only this machine can reach the host. It trusts no name but localhost, since a name may
// resolve to anything.
func IsLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}
