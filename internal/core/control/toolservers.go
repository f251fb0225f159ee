package control

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// A gateway is a client, so no operator's command tells the cluster that it has another tool server. It says so itself.
// The service's first server has the place "", as a proxy's first upstream does, and so keeps the declarations
// that were made before any gateway ran.

func (r *role) noteToolServer(note *pb.NoteToolServer, reply replica.Answer[*apiv1.NoteToolServerResponse]) {
	d := &draft{ControlState: proto.CloneOf(r.proposed)}
	service := d.service(note.Service)
	// On old disks, the first server may be forgotten.
	if service == nil || r.leader.Suspect() {
		reply(nil, reason.Unavailable.Errorf("the control group cannot note a tool server yet; try again"))
		return
	}
	if !service.External || !declared.IsPlace(note.Place) {
		reply(nil, reason.Invalid.Errorf(`give an external service a place of "@" and 16 hexadecimal digits`))
		return
	}
	entry := &pb.ControlEntry{Event: d.noteToolServer(service, note.Place)}
	if entry.Event != nil {
		entry.Event.Actor, entry.Event.TimeMs = "gateway", r.leader.WallTime().UnixMilli()
		d.Map.Version++
	}
	if !proto.Equal(d.ControlState, r.proposed) {
		d.Version++
		entry.State, r.proposed = d.ControlState, d.ControlState
	}
	first := d.toolServers(service.Name).First == note.Place
	r.propose(entry, func() {
		reply(&apiv1.NoteToolServerResponse{First: first, Declarations: service.Declarations}, nil)
	})
}

// noteToolServer returns an event if the declarations have moved to another server.
func (d *draft) noteToolServer(service *apiv1.Service, place string) *apiv1.AuditEvent {
	servers := d.toolServers(service.Name)
	if servers == nil {
		d.ToolServers = append(d.ToolServers, &pb.ToolServers{Service: service.Name, First: place, Last: place})
		return nil
	}
	from, before := d.toolServersPlace(service.Name), declared.Spell(service.Declarations)
	servers.Last = place
	to := d.toolServersPlace(service.Name)
	if from == to {
		return nil
	}
	service.Declarations = declared.Move(service.Declarations, from, to)
	detail := fmt.Sprintf("%s; declared: %s (before: %s)", place, declared.Spell(service.Declarations), before)
	return &apiv1.AuditEvent{Action: "tool-server", Target: service.Name, Detail: detail}
}

func (d *draft) toolServers(service string) *pb.ToolServers {
	return find(d.ToolServers, func(s *pb.ToolServers) bool { return s.Service == service })
}

// toolServersPlace returns the place that a new declaration is about. A service with a proxy declares for that.
func (d *draft) toolServersPlace(service string) string {
	hasProxy := FindFirstUpstream(d.ControlState, service)+FindSettings(d.ControlState, service).GetUpstream() != ""
	if servers := d.toolServers(service); !hasProxy && servers.GetLast() != servers.GetFirst() {
		return servers.Last
	}
	return ""
}
