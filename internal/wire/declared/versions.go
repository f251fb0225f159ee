package declared

import (
	"cmp"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// CheckVersion refuses a request about a service that has a field which a cluster of this version may not know.
// Whoever sends or relays one must call it. A control leader of an earlier release stores settings as they come,
// and each of its members then stops for good at the entry that it cannot read. Any other request passes.
func CheckVersion(v topology.Version, request any) error {
	needs := func(version topology.Version, what string, given bool) error {
		if !given {
			return nil
		}
		return v.Require(version, what)
	}
	var declarations *apiv1.Declarations
	switch r := request.(type) {
	case *apiv1.SetServiceRequest:
		s := r.GetSettings()
		return cmp.Or(
			needs(topology.SeventhVersion, "--job-allow", len(s.GetJobs().GetAllow()) > 0),
			needs(topology.FifthVersion, "--job-never", len(s.GetJobs().GetNever()) > 0),
			needs(topology.FifthVersion, "former_headers", len(s.GetFormerHeaders()) > 0),
			needs(topology.FifthVersion, "configured_headers", len(s.GetConfiguredHeaders()) > 0),
			needs(topology.FourthVersion, "--allow", len(s.GetAllow()) > 0),
			needs(topology.FourthVersion, "former", len(s.GetFormer()) > 0),
		)
	case *apiv1.DeclareRequest:
		declarations = r.GetDeclarations()
	case *apiv1.AddServiceRequest:
		declarations = r.GetService().GetDeclarations()
	}
	return cmp.Or(
		needs(topology.SixthVersion, "--not-sent-header", len(declarations.GetNotSentHeaders()) > 0),
		needs(topology.FourthVersion, "--not-processed-status or --no-effects", NeedsFourthVersion(declarations)),
	)
}
