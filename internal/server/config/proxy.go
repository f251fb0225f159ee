package config

import "slices"

// Proxy is the optional settings of a service that is a reverse proxy. They mean what they do in httpguard.Config.
type Proxy struct {
	AllowHeaders    []string `json:"allowHeaders,omitempty"`
	VaryingHeaders  []string `json:"varyingHeaders,omitempty"`
	AllowParameters []string `json:"allowParameters,omitempty"`
	PublicURL       string   `json:"publicUrl,omitempty"`
}

// OrNil returns nil for settings that set nothing, so that files leave them out.
func (p Proxy) OrNil() *Proxy {
	if p.Equal(&Proxy{}) {
		return nil
	}
	return &p
}

// Equal reports whether two settings are the same. Either may be nil.
func (p *Proxy) Equal(other *Proxy) bool {
	if p == nil || other == nil {
		return p == other
	}
	return slices.Equal(p.AllowHeaders, other.AllowHeaders) && slices.Equal(p.VaryingHeaders, other.VaryingHeaders) &&
		slices.Equal(p.AllowParameters, other.AllowParameters) && p.PublicURL == other.PublicURL
}
