package edgeproxy

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// apiPrefix begins the path of every call of rootfence's own. Those are never proxied, whatever their host.
const apiPrefix = "/rootfence.v1."

// Handler sends a request to the proxy that the first label of its host names, and any other request to next.
func (p *Proxies) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		service := p.labelOf(r)
		handler := p.find(service).handler
		switch {
		case handler != nil:
		case service == "" || !p.isExternal(service):
			handler = next
		default:
			handler = p.awaitOffer(service)
		}
		handler.ServeHTTP(w, r)
	})
}

// labelOf returns "" for a request that cannot be for a proxy.
func (p *Proxies) labelOf(r *http.Request) string {
	host, _, _ := strings.Cut(strings.ToLower(r.Host), ":")
	if strings.HasPrefix(r.URL.Path, apiPrefix) || slices.Contains(p.ownNames, host) {
		return ""
	}
	label, rest, _ := strings.Cut(host, ".")
	if isAddress := rest != "" && strings.Trim(host, "0123456789.") == ""; isAddress {
		return ""
	}
	return label
}

func (p *Proxies) isExternal(service string) bool {
	return slices.ContainsFunc(p.client.Map().Services, func(s *apiv1.Service) bool {
		return s.Name == service && s.External
	})
}

// awaitOffer returns the service's proxy if one is offered soon, and otherwise a handler that refuses.
func (p *Proxies) awaitOffer(service string) (handler http.Handler) {
	refusal := reason.Unavailable.Errorf("this edge has no proxy for %q; "+
		"if the service is one, try again, or see `rootfence edge status`", service)
	if !p.config.Serves(service) {
		refusal = reason.Forbidden.Errorf("this edge does not serve %q; use one of that service's edges", service)
	} else if p.await(func() bool {
		handler = p.find(service).handler
		return handler != nil
	}) {
		return handler
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { rpc.WriteProblem(w, refusal, "") })
}

// ownNames matter on a machine that is named after a service.
func ownNames(c *config.Edge) []string {
	block, _ := pem.Decode([]byte(c.Keys.Identity.Certificate))
	if block == nil {
		return nil
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil
	}
	return strings.Fields(strings.ToLower(strings.Join(certificate.DNSNames, " ")))
}
