package archive

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/secreturl"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// The control group has no stream. From version 5, its leader copies each page of its audit log to a pack, and a
// restore point names them all. The group keeps its events, so each new leader uploads them again, as does one that
// cannot read a page back.

// copiedEvents is what one leader has uploaded of the log.
type copiedEvents struct {
	// full has the pages that will not grow, with that many events.
	full       []*pb.Location
	fullEvents uint64
	// last is the page after them, or nil.
	last       *pb.Location
	lastEvents int
	turn       int
	// padding gives a page another name after each failed upload, since an object of that name may be unreadable.
	padding uint8
}

func (c *copiedEvents) pages() []*pb.Location {
	if c.last == nil {
		return slices.Clone(c.full)
	}
	return append(slices.Clone(c.full), c.last)
}

func (p *Point) controlFolder() Folder {
	return Folder{Store: p.Store, Generation: p.Map.Generation, Group: topology.KindControl}
}

// copyEvents puts all that the log has into the point. It reads one of the earlier pages back each time.
func (m *pointMaker) copyEvents(p *Point, done func(error)) {
	pages, folder := m.copied.pages(), p.controlFolder()
	if len(pages) == 0 {
		m.copyNewEvents(p, done)
		return
	}
	m.copied.turn++
	at := pages[m.copied.turn%len(pages)]
	var err error
	m.start(uploadPoll, func() { _, err = folder.Read(at) }, func() {
		if err != nil {
			m.copied = copiedEvents{}
		}
		m.copyNewEvents(p, done)
	})
}

func (m *pointMaker) copyNewEvents(p *Point, done func(error)) {
	c, folder := &m.copied, p.controlFolder()
	m.Role.Request(&pb.ListAudit{After: c.fullEvents}, func(reply proto.Message, err error) {
		page, _ := reply.(*pb.AuditPage)
		if err != nil || !page.More && len(page.Events) == c.lastEvents {
			p.ControlEvents = c.pages()
			done(err)
			return
		}
		pack := &Pack{}
		at := pack.Add(store.Encode(&pb.AuditPage{Events: eventsWithoutSecrets(page.Events)}))
		pack.data = append(pack.data, make([]byte, c.padding)...)
		m.start(uploadPoll, func() { err = folder.upload(pack) }, func() {
			switch {
			case err != nil:
				c.padding++
				done(err)
			case page.More:
				c.full, c.fullEvents = append(c.full, at), c.fullEvents+uint64(len(page.Events))
				c.last, c.lastEvents = nil, 0
				m.copyNewEvents(p, done)
			default:
				c.last, c.lastEvents = at, len(page.Events)
				p.ControlEvents = c.pages()
				done(nil)
			}
		})
	})
}

var (
	urlInText = regexp.MustCompile(`\w+://\S*[^\s;)]`)
	// A job's URL is a path, which has no space. Release 0.3.0 logged it with its query.
	jobURLInText = regexp.MustCompile(`job-url=\S*[^\s)]`)
)

// eventsWithoutSecrets hides what describeCluster does.
func eventsWithoutSecrets(events []*apiv1.AuditEvent) (hidden []*apiv1.AuditEvent) {
	for _, event := range events {
		event = proto.CloneOf(event)
		if issuer, keys, found := strings.Cut(event.Detail, ", keys: "); found && event.Action == "set-provider" {
			event.Detail = issuer + ", keys: " + secreturl.Hide(keys)
		} else if event.Action == "set-service" {
			event.Detail = jobURLInText.ReplaceAllStringFunc(event.Detail, secreturl.HideQuery)
			event.Detail = urlInText.ReplaceAllStringFunc(event.Detail, secreturl.Hide)
		}
		hidden = append(hidden, event)
	}
	return hidden
}

// LostEvents is the action of an event that stands for missing ones.
const LostEvents = "lost"

// EachControlEvent visits the control group's audit log, oldest first.
func (p *Point) EachControlEvent(visit func(*apiv1.AuditEvent)) error {
	for _, at := range p.ControlEvents {
		page, err := p.readControlEvents(at)
		if err != nil {
			return err
		}
		for _, event := range page.Events {
			visit(event)
		}
	}
	return nil
}

func (p *Point) readControlEvents(at *pb.Location) (*pb.AuditPage, error) {
	if at.Length == 0 {
		return &pb.AuditPage{Events: []*apiv1.AuditEvent{{
			TimeMs: p.TimeMs, Actor: "restore", Action: LostEvents,
			Detail: "the archive has lost up to 1000 events about the cluster's setup",
		}}}, nil
	}
	page := &pb.AuditPage{}
	if err := p.controlFolder().ReadMessage(at, page); err != nil {
		return nil, fmt.Errorf("the audit log of the control group: %w", err)
	}
	return page, nil
}

// GiveUpLostEvents empties the location of each page that the store has lost, and returns the errors of those.
// A restore does so once, for all the replicas that it seeds.
func (p *Point) GiveUpLostEvents() (lost []string, _ error) {
	for i, at := range p.ControlEvents {
		if _, err := p.readControlEvents(at); IsLoss(err) {
			p.ControlEvents[i], lost = &pb.Location{}, append(lost, err.Error())
		} else if err != nil {
			return nil, err
		}
	}
	return lost, nil
}
