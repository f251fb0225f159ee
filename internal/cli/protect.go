package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/hosting"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// registerProxyFlags adds the proxy's settings to a command that is about one service.
func registerProxyFlags(command *cobra.Command, settings *config.Proxy) {
	flags := command.Flags()
	flags.Var(namesOf(&settings.AllowHeaders), "allow-headers", "more `HEADERS` that agents may send to a proxy")
	flags.Var(namesOf(&settings.VaryingHeaders), "varying-headers",
		"more `HEADERS` that agents may send to a proxy, and change between retries")
	flags.Var(namesOf(&settings.AllowParameters), "allow-parameters",
		"the override `PARAMETERS`, such as _method, that agents may send to a proxy")
	flags.StringVar(&settings.PublicURL, "public-url", "", "the upstream's base `URL` as its own links spell it")
}

// protectFlags are dev's flags for reverse proxies. Each value is NAME=VALUE.
type protectFlags struct {
	upstreams, credentialFiles, resolvers                     []string
	allowHeaders, varyingHeaders, allowParameters, publicURLs []string
}

func (f *protectFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&f.upstreams, "protect", nil,
		"`NAME=URL` adds a service that is a reverse proxy to that HTTP API (repeatable)")
	flags.StringArrayVar(&f.credentialFiles, "credential-file", nil,
		"`NAME=FILE` has the headers that a protected API trusts, one to a line")
	flags.StringArrayVar(&f.resolvers, "resolver", nil, "`NAME=URL` finds or voids an attempt at a protected API")
	flags.StringArrayVar(&f.allowHeaders, "allow-headers", nil,
		"`NAME=HEADER,...` lets agents send more headers to a protected API")
	flags.StringArrayVar(&f.varyingHeaders, "varying-headers", nil,
		"`NAME=HEADER,...` lets agents send more headers to a protected API, and change them between retries")
	flags.StringArrayVar(&f.allowParameters, "allow-parameters", nil,
		"`NAME=PARAMETER,...` lets agents send overrides, such as _method, to a protected API")
	flags.StringArrayVar(&f.publicURLs, "public-url", nil,
		"`NAME=URL` is a protected API's base URL as its own links spell it")
}

// addTo adds the protected services, in place of stand-ins with their names.
// It finds mistakes before a directory is made with them.
func (f *protectFlags) addTo(spec *local.Spec) error {
	var services []local.Service
	err := eachPair("--protect", f.upstreams, func(name, upstream string) error {
		services = append(services, local.Protected(name, upstream))
		return nil
	})
	set := func(change func(*local.Service, string) error) func(name, value string) error {
		return func(name, value string) error {
			if at := slices.IndexFunc(services, func(s local.Service) bool { return s.Name == name }); at >= 0 {
				return change(&services[at], value)
			}
			return fmt.Errorf("%s is not protected; add --protect %[1]s=URL", name)
		}
	}
	setProxy := func(flag func(*config.Proxy) pflag.Value) func(name, value string) error {
		return set(func(s *local.Service, value string) error {
			s.Proxy = cmp.Or(s.Proxy, &config.Proxy{})
			return flag(s.Proxy).Set(value)
		})
	}
	err = errors.Join(err,
		eachPair("--allow-headers", f.allowHeaders,
			setProxy(func(p *config.Proxy) pflag.Value { return namesOf(&p.AllowHeaders) })),
		eachPair("--varying-headers", f.varyingHeaders,
			setProxy(func(p *config.Proxy) pflag.Value { return namesOf(&p.VaryingHeaders) })),
		eachPair("--allow-parameters", f.allowParameters,
			setProxy(func(p *config.Proxy) pflag.Value { return namesOf(&p.AllowParameters) })),
		eachPair("--public-url", f.publicURLs,
			setProxy(func(p *config.Proxy) pflag.Value { return (*onceFlag)(&p.PublicURL) })),
		eachPair("--credential-file", f.credentialFiles, set(func(s *local.Service, path string) (err error) {
			s.CredentialFile, err = filepath.Abs(path)
			return err
		})),
		eachPair("--resolver", f.resolvers, set(func(s *local.Service, resolver string) error {
			s.Resolver = resolver
			return nil
		})))
	if err != nil {
		return err
	}
	for _, s := range services {
		_, err := hosting.Proxy(hosting.Service{
			External: true,
			Upstream: s.Upstream, CredentialFile: s.CredentialFile, Resolver: s.Resolver, Proxy: s.Proxy,
		})
		if err != nil {
			return fmt.Errorf("protecting %s: %w", s.Name, err)
		}
		isStandIn := func(other local.Service) bool { return other.Name == s.Name }
		spec.Services = append(slices.DeleteFunc(spec.Services, isStandIn), s)
	}
	return nil
}

// eachPair never quotes a value in an error, since a URL may hold a password.
func eachPair(flag string, pairs []string, use func(name, value string) error) error {
	var seen []string
	for _, pair := range pairs {
		name, value, _ := strings.Cut(pair, "=")
		if value == "" || strings.Contains(name, "/") {
			return fmt.Errorf("%s lacks a name or a value; write NAME=VALUE", flag)
		}
		if slices.Contains(seen, name) {
			return fmt.Errorf("%s names %s twice; remove one", flag, name)
		}
		seen = append(seen, name)
		if err := errors.Join(limits.NewService(name), use(name, value)); err != nil {
			return fmt.Errorf("%s: %w", flag, err)
		}
	}
	return nil
}
