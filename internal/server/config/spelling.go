package config

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// The checks in this file refuse values that are valid, and yet surely not what the writer meant.

func isUnseen(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }

func checkEdges(field, value string) error {
	if strings.TrimFunc(value, isUnseen) != value {
		return fmt.Errorf("%s is %q, with a space or an invisible character at one end; delete it", field, value)
	}
	return nil
}

// checkPath refuses what would be taken for a relative path, or for another file.
func checkPath(field, path string) error {
	if strings.HasPrefix(path, "~") || strings.HasPrefix(path, "$") {
		return fmt.Errorf("%s is %q, which no shell expands here; write the whole path", field, path)
	}
	return checkEdges(field, path)
}

func (s Service) checkSpelling() error {
	of := func(field string) string { return fmt.Sprintf("%s of %q", field, s.Name) }
	return errors.Join(checkPath(of("credentialFile"), s.CredentialFile), checkEdges(of("handler"), s.Handler))
}

// checkHandler refuses a near miss of a stock handler's name. It would be taken for a program of the user's own, and
// give the service a kind that is fixed for its life. Only a new service is checked, since an old one may have such
// code.
func (s ServiceDescription) checkHandler() error {
	plain := punctuation.ReplaceAllString(strings.ToLower(norm.NFKC.String(s.Handler)), "")
	if plain == "https" {
		plain = "http"
	}
	if plain != s.Handler && slices.Contains(StockHandlers, plain) {
		return fmt.Errorf("handler of %q is %+q; write %q, or give your own code a name that is less like it",
			s.Name, s.Handler, plain)
	}
	return nil
}

// numericHost matches what cannot be a name, since no top-level domain is a number.
var numericHost = regexp.MustCompile(`(^|\.)\d+$`)

func checkNumericHost(host string) error {
	if _, err := netip.ParseAddr(host); err != nil && numericHost.MatchString(host) {
		return fmt.Errorf("the host %q is no IP address; write four numbers from 0 to 255, without leading zeros", host)
	}
	return nil
}

// checkSpelling refuses a machine whose host or zone is another's, written differently.
// Taken for distinct, they would get replicas that fail together.
func checkSpelling(m Machine, others []Machine) error {
	host, zone := plainHost(m.Host), plainZone(m.Zone)
	compared := map[string]bool{m.Zone: true}
	for _, other := range others {
		if other.Host != m.Host && plainHost(other.Host) == host {
			return fmt.Errorf("the hosts %q and %q are one machine; list it once", other.Host, m.Host)
		}
		// A machine that is a zone by itself has been compared by its host.
		if compared[other.Zone] || other.Zone == other.Host {
			continue
		}
		compared[other.Zone] = true
		if plainZone(other.Zone) == zone {
			return fmt.Errorf("the zones %+q and %+q differ only in case, spaces, punctuation or encoding; "+
				"spell them alike, or give them distinct names", other.Zone, m.Zone)
		}
	}
	if m.Zone != m.Host {
		if err := checkEdges("the zone of "+m.Host, m.Zone); err != nil {
			return err
		}
	}
	return checkNumericHost(m.Host)
}

func plainHost(host string) string {
	if strings.Contains(host, ":") {
		if ip, err := netip.ParseAddr(host); err == nil {
			return ip.Unmap().String()
		}
	}
	return strings.ToLower(host)
}

var (
	betweenDigits = regexp.MustCompile(`(\d)[\pP\pZ]+(\d)`)
	punctuation   = regexp.MustCompile(`[\pP\pZ\p{Cf}]`)
)

// plainZone keeps a gap between numbers, since "rack 1-11" is not "rack 11-1".
func plainZone(zone string) string {
	zone = betweenDigits.ReplaceAllString(strings.ToLower(norm.NFKC.String(zone)), "$1+$2")
	return punctuation.ReplaceAllString(zone, "")
}
