package config

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// AddSharedService plans a new service on the shared sink nodes, and returns those. It gets no port. An interrupted
// command may plan the same service again.
func (p *Plan) AddSharedService(s ServiceDescription, m *topology.Map) ([]*Placement, error) {
	neighbor, isShared := p.Neighbor(m, s.Name), func(e *EdgePlacement) bool { return e.Only == "" }
	switch err := errors.Join(limits.NewService(s.Name), s.checkHandler(), s.hosted().checkSpelling()); {
	case err != nil:
		return nil, err
	case m.WasRemoved(s.Name):
		return nil, topology.ErrRemoved(s.Name)
	case s.ownCode():
		return nil, errors.New("a service with code of its own needs nodes of its own; leave out --shared")
	case neighbor == "":
		return nil, errors.New("the cluster has no shared sink nodes; leave out --shared")
	case s.hosted().isOnlyAtEdges() && !slices.ContainsFunc(p.Edges, isShared):
		return nil, errors.New("agents reach a shared proxy through an edge, and the cluster has none; " +
			"run `rootfence edge add` first, or leave out --shared")
	}
	services := &p.Description.Services
	s.Partitions = p.service(neighbor).Partitions
	if old := p.service(s.Name); old == nil && m.Partitions(s.Name) == nil {
		if err := errors.Join(checkRange("the number of services", len(*services)+1, 1, maxServices),
			limits.Count("groups", len(m.Groups)+s.Partitions, limits.Groups)); err != nil {
			return nil, err
		}
		if _, resumed := p.Secrets.Signing[s.Name]; !resumed {
			p.Secrets.Signing[s.Name] = newKeyList(random(secretSize))
		}
		*services = append(*services, s)
	} else if !reflect.DeepEqual(old, &s) {
		return nil, fmt.Errorf("the service %q exists with other settings; choose another name", s.Name)
	}
	var nodes []*Placement
	for _, node := range p.Nodes {
		if slices.Contains(node.ServiceNames(), neighbor) {
			node.addShared(s)
			nodes = append(nodes, node)
		}
	}
	for i := range p.Description.Machines {
		if machine := &p.Description.Machines[i]; machine.mayRun(neighbor) && !machine.mayRun(s.Name) {
			machine.Runs = append(machine.Runs, s.Name)
		}
	}
	return nodes, nil
}

func (s Service) isOnlyAtEdges() bool { return s.Handler == "http" && s.Listen == "" }

func (p *Plan) service(name string) *ServiceDescription {
	services := p.Description.Services
	if at := slices.IndexFunc(services, func(s ServiceDescription) bool { return s.Name == name }); at >= 0 {
		return &services[at]
	}
	return nil
}

// Neighbor returns the service on the shared sink nodes whose logs a new one joins, or "". In a cluster that 0.5.0
// made, only the services that were added since have logs that can be shared.
func (p *Plan) Neighbor(m *topology.Map, of string) (neighbor string) {
	for _, s := range p.Description.Services {
		switch partitions := m.Partitions(s.Name); {
		case !s.Shared() || s.Name == of || partitions == nil:
		case partitions[0].SharesLog():
			return s.Name
		case neighbor == "":
			neighbor = s.Name
		}
	}
	return neighbor
}

func (s *Settings) addShared(service ServiceDescription) {
	if hosted := service.hosted(); !slices.Contains(s.ServiceNames(), service.Name) {
		hosted.Added = true
		s.Services = append(s.Services, hosted)
	}
}

// SaveSharedService saves the plan, and adds the service to the files of its nodes. All else in a node.json stays.
func (p *Plan) SaveSharedService(dir, name string, nodes []*Placement) error {
	edited := make([]Settings, len(nodes))
	for i, node := range nodes {
		if err := ReadJSON(SettingsPath(dir, node.Name), &edited[i]); err != nil {
			return err
		}
		edited[i].addShared(*p.service(name))
	}
	if err := p.Save(dir); err != nil {
		return err
	}
	for i, node := range nodes {
		// The keys go first, since a node does not start with a service whose keys it lacks.
		if err := p.WriteKeys(dir, node); err != nil {
			return err
		}
		if err := WriteJSON(SettingsPath(dir, node.Name), &edited[i]); err != nil {
			return err
		}
	}
	return nil
}
