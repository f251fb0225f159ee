package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/server/objectstore"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// DefaultArchiveAfter is how long an ended root stays on the nodes, and so how long its upstreams' answers are kept.
const DefaultArchiveAfter = time.Hour

// The least and the most that Archive.AfterMs may be.
const (
	minArchiveAfter = 100 * time.Millisecond
	maxArchiveAfter = 366 * 24 * time.Hour
)

// Archive says where a cluster's history goes.
type Archive struct {
	// Location is an s3:// URL, or the absolute path of a directory that every node shares.
	Location string `json:"location"`
	AfterMs  int64  `json:"afterMs,omitzero"`
	// MovedFrom is the location before this one. A node that starts copies its groups' last packs from there.
	MovedFrom string `json:"movedFrom,omitempty"`
}

// NewArchive returns the setting for a location as a person typed it, which may be a relative path.
// The location may be empty, which Check refuses. Zero is the default time.
func NewArchive(location string, after time.Duration) (a *Archive, err error) {
	if location != "" && objectstore.IsDirectory(location) {
		location, err = filepath.Abs(location)
	}
	if after != 0 && after < minArchiveAfter {
		after = -time.Millisecond // Rounded down, it could pass for the default.
	}
	a = &Archive{Location: location, AfterMs: after.Milliseconds()}
	return a, cmp.Or(err, a.check())
}

// After returns how long an ended root stays on the nodes, and at least how long the rows of a live one do.
func (a *Archive) After() time.Duration {
	return cmp.Or(time.Duration(a.AfterMs)*time.Millisecond, DefaultArchiveAfter)
}

func (a *Archive) check() error {
	switch {
	case a == nil:
		return nil
	case a.AfterMs != 0 && (a.AfterMs < minArchiveAfter.Milliseconds() || a.AfterMs > maxArchiveAfter.Milliseconds()):
		return fmt.Errorf("the time after which roots are archived must be from %v to a year", minArchiveAfter)
	case objectstore.IsDirectory(a.Location) && !filepath.IsAbs(a.Location):
		return fmt.Errorf("the archive's location is %q; give an s3:// URL, or a directory's absolute path", a.Location)
	}
	return errors.Join(checkEdges("the archive's location", a.Location), objectstore.Check(a.Location))
}

// checkApart refuses an archive that would be lost or rolled back with a node's data.
func (a *Archive) checkApart(dataDir string) error {
	if a == nil {
		return nil
	}
	if inside, err := filepath.Rel(dataDir, a.Location); err == nil && filepath.IsLocal(inside) {
		return fmt.Errorf("the archive is inside the data directory %s, which it must outlive; choose another place",
			dataDir)
	}
	return nil
}

// Trust returns the public keys of the cluster, and of those that it was restored from.
func (p *Plan) Trust() *certificate.Trust { return p.Secrets.trust(p.Map.ClusterId) }

// SetArchive gives a cluster an archive, or changes its settings, and rewrites the files in dir that say so.
func (p *Plan) SetArchive(dir string, a *Archive) error {
	p.Description.Archive = a
	for _, node := range p.Nodes {
		// An operator may have edited the node's file, so all else in it stays.
		var settings Settings
		path := SettingsPath(dir, node.Name)
		if err := ReadJSON(path, &settings); err != nil {
			return err
		}
		node.Archive, settings.Archive = a, a
		if err := errors.Join(p.WriteKeys(dir, node), WriteJSON(path, &settings)); err != nil {
			return err
		}
	}
	return p.Save(dir)
}

// Setup returns what a restore point says of the service, before its URLs lose their secrets.
func (s Service) Setup() *pb.ServiceSetup {
	settings := &apiv1.ProxySettings{Upstream: s.Upstream, Resolver: s.Resolver, CredentialFile: s.CredentialFile}
	if p := s.Proxy; p != nil {
		settings.AllowHeaders, settings.VaryingHeaders = p.AllowHeaders, p.VaryingHeaders
		settings.AllowParameters, settings.PublicUrl = p.AllowParameters, p.PublicURL
	}
	return &pb.ServiceSetup{
		Service: s.Name, Handler: s.Handler, Listener: s.Listen != "", Settings: settings,
		UpstreamDigest: declared.Digest(s.Upstream),
	}
}

// Setup is that of the service's nodes.
func (s ServiceDescription) Setup() *pb.ServiceSetup {
	setup := s.hosted().Setup()
	setup.Listener = s.Listener
	return setup
}

// Predecessor is a lost cluster, as its archive describes it.
type Predecessor struct {
	Map            *topology.Map
	Trust          *certificate.Trust
	NextGeneration uint32
	Gaps           *apiv1.Restored
	// Origin is as in Keys.
	Origin []byte
	// Setups has what the nodes were configured with, and Changes what operators had set, without their URLs' secrets.
	Setups, Changes []*pb.ServiceSetup
	// Webhooks and Providers are those that the new cluster begins with.
	Webhooks  []*apiv1.Webhook
	Providers []*apiv1.Provider
	// UpstreamSecrets has the fingerprints of what upstreams may still quote. No new node has a note of those.
	UpstreamSecrets []*pb.UpstreamSecrets
	// Suspensions has those of whole services that stood.
	Suspensions []*apiv1.ServiceSuspension
}

// withoutWithdrawn leaves out what ends permits, and may have proved untrue since the service was described.
func (old *Predecessor) withoutWithdrawn(s *ServiceDescription) {
	s.Declarations = Declarations{}
	for _, change := range old.Changes {
		if set := change.Settings.GetResolver(); change.Service == s.Name && set != "" && set != s.Resolver {
			s.Resolver = ""
		}
	}
}

// listsOfHeaders returns each list that a proxy has had, as an earlier one. They allow nothing,
// and keep the keys that its upstream gets as they were, so that a repeat does not act twice.
func (old *Predecessor) listsOfHeaders() (all []*pb.ServiceSettings) {
	for _, setup := range old.Setups {
		had := &apiv1.ProxySettings{}
		for _, change := range old.Changes {
			if change.Service == setup.Service {
				proto.Merge(had, change.Settings)
			}
		}
		if had.ConfiguredHeaders == nil && setup.Handler == "http" {
			// Before cluster version 5, only the last were known.
			had.ConfiguredHeaders = []*apiv1.ProxySettings{declared.LastHeaders(setup.Settings)}
		}
		if had.ConfiguredHeaders != nil {
			all = append(all, &pb.ServiceSettings{Service: setup.Service, Settings: &apiv1.ProxySettings{
				ConfiguredHeaders: had.ConfiguredHeaders,
				FormerHeaders:     append(had.FormerHeaders, declared.LastHeaders(had)),
			}})
		}
	}
	return all
}

// passOn gives the new cluster what only restricts.
func (old *Predecessor) passOn(p *Plan) {
	for _, s := range p.Map.Services {
		at := slices.IndexFunc(old.Map.Proto.Services, func(o *apiv1.Service) bool { return o.Name == s.Name })
		s.Allow, s.Removed = old.Map.Proto.Services[at].Allow, old.Map.WasRemoved(s.Name)
	}
	p.inherited = &pb.ControlState{Webhooks: old.Webhooks, Providers: old.Providers, Settings: old.listsOfHeaders()}
	p.inherited.UpstreamSecrets = old.UpstreamSecrets
	if len(old.Suspensions) > 0 {
		p.inherited.Suspensions = &pb.ServiceSuspensionsRecord{Standing: old.Suspensions}
		p.Map.Suspended = topology.Suspended(1, old.Suspensions)
	}
	for _, hook := range old.Webhooks {
		p.inherited.WebhooksRevision = max(p.inherited.WebhooksRevision, hook.Id)
	}
}

// Succeed plans the cluster that takes a lost one's place. It has the old services and groups, since the archive
// files everything by group. Its settings are the description's, since a forged one would do harm.
func Succeed(d Description, old Predecessor) (*Plan, error) {
	if old.NextGeneration > math.MaxInt16 {
		return nil, errors.New("the archive has had as many generations as a token can name")
	}
	d.Shards, d.Services = len(old.Map.Shards), slices.Clone(d.Services)
	for i := range d.Services {
		s := &d.Services[i]
		partitions := old.Map.Partitions(s.Name)
		if len(partitions) == 0 || partitions[0].External != s.External {
			return nil, fmt.Errorf("the archive has no service %q with external set to %t; "+
				"restore the same services, and add others afterwards", s.Name, s.External)
		}
		old.withoutWithdrawn(s)
		added := func(g *topology.Group) bool { return g.Layout != 0 }
		s.Partitions = len(slices.DeleteFunc(slices.Clone(partitions), added))
	}
	for _, s := range old.Map.Proto.Services {
		if !slices.ContainsFunc(d.Services, func(ours ServiceDescription) bool { return ours.Name == s.Name }) {
			return nil, fmt.Errorf("the archive has the service %q, which is not described; add it", s.Name)
		}
	}
	p, err := Generate(d)
	if err != nil {
		return nil, err
	}
	p.Map.Generation, p.Map.Restored = old.NextGeneration, append(slices.Clip(old.Map.Proto.Restored), old.Gaps)
	p.Secrets.Earlier, p.Secrets.Origin = old.Trust, old.Origin
	old.passOn(p)
	planned, err := topology.New(p.Map)
	if err != nil {
		return nil, err
	}
	p.Map.Groups = nil
	for _, g := range old.Map.Proto.Groups {
		group := proto.CloneOf(g)
		// Founders would begin it empty, in place of what the archive has.
		group.Members, group.FormerMembers, group.Founders = membersLike(planned, g), nil, nil
		group.Standbys, group.Leaving = nil, nil // The first start would wait for these nodes of the old cluster.
		p.Map.Groups = append(p.Map.Groups, group)
	}
	p.shareLogs()
	_, err = topology.New(p.Map)
	return p, err
}

// membersLike returns those of the planned group that has the old one's name. A partition that was
// added later gets those of another, led by each in turn.
func membersLike(planned *topology.Map, old *apiv1.Group) (members []uint64) {
	like, turn := planned.Groups[0], 0
	if at := slices.IndexFunc(planned.Groups, func(g *topology.Group) bool { return g.Name == old.Name }); at >= 0 {
		like = planned.Groups[at]
	} else if others := planned.Partitions(old.Service); len(others) > 0 {
		like, turn = others[int(old.Id)%len(others)], int(old.Id)
	}
	for i := range like.Members {
		members = append(members, uint64(like.Members[(i+turn)%len(like.Members)]))
	}
	return members
}

// Place returns the location, or "" if there is no archive.
func (a *Archive) Place() string {
	if a == nil {
		return ""
	}
	return a.Location
}
