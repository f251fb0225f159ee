package authority

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestACertificateKeepsTheFormatOfTheVersionThatMadeItFinal(t *testing.T) {
	for version, want := range map[topology.Version]certificate.Format{
		topology.FifthVersion: certificate.SecondFormat, topology.SixthVersion: certificate.PackedFormat,
	} {
		g := newRig(t)
		g.version = version
		root := g.root(issuer, "run", 0)
		g.want(g.cut(root), "")
		g.version = topology.HighestVersion
		epoch := &apiv1.RootEpoch{Root: root.Name(), Epoch: 1}
		detail, err := g.ask(root, &pb.Inspect{Root: epoch, Manifest: true, Evidence: true})
		g.want(err, "")
		if in := (Certifier{}).input(detail.(*pb.RootDetail), nil); !in.Final || in.Format != want {
			t.Errorf("version %d gave format %d; final: %t", version, in.Format, in.Final)
		}
	}
}
