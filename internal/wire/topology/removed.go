package topology

import "github.com/rootfence/rootfence/reason"

// WasRemoved reports that the service has been retired.
func (m *Map) WasRemoved(service string) bool { return m.services[service].GetRemoved() }

// ErrRemoved refuses the name of a removed service. A new service would get its token keys, which derive from the name.
func ErrRemoved(service string) error {
	return reason.Invalid.Errorf("the service %q was removed, and its name is never used again; name another", service)
}
