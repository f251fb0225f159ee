package ident

// Layout names a set of one service's partitions that own every slot between them. Layout 0 is the partitions
// that the service began with. Each partition that was added later is a layout of its own, numbered by its group's id.
//
// A root's id gets one layout for each of its services when it is created, and keeps it in every epoch.
type Layout uint32

// Layouts has a root id's layouts by service. It leaves out those that are 0.
type Layouts map[string]uint32

// Of returns the layout at one service.
func (l Layouts) Of(service string) Layout { return Layout(l[service]) }

// Only returns the layouts at these services, or nil if all of them are 0.
func (l Layouts) Only(services []string) Layouts {
	var some Layouts
	for _, service := range services {
		if layout := l[service]; layout != 0 {
			if some == nil {
				some = Layouts{}
			}
			some[service] = layout
		}
	}
	return some
}
