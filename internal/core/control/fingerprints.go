package control

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// registerKeys is a compare-and-set. Of two copies of the operator's directory that change the same keys, one loses.
func (d *draft) registerKeys(request *apiv1.RegisterKeysRequest) (*apiv1.AuditEvent, error) {
	switch after := request.GetAfter(); {
	case after.GetRevision() == 0 || len(after.Lists) == 0:
		return nil, reason.Invalid.Errorf("there are no fingerprints to register")
	case proto.Equal(d.Fingerprints, after):
		return nil, nil
	case !proto.Equal(d.Fingerprints, request.Before):
		return nil, reason.Invalid.Errorf("the cluster's keys have just been changed from another copy of its " +
			"directory; use that one")
	}
	d.Fingerprints = request.After
	return &apiv1.AuditEvent{Action: "register-keys", Target: fmt.Sprint("revision ", request.After.Revision)}, nil
}

// Disagreement returns the purpose of a list of keys that shows two sets of fingerprints to come from copies of the
// secrets that went separate ways, or "". Either set may be nil, may be older, and may lack some of the lists.
func Disagreement(a, b *apiv1.KeyFingerprints) (purpose string) {
	for _, purpose := range slices.Sorted(maps.Keys(a.GetLists())) {
		ours, theirs := a.Lists[purpose], b.GetLists()[purpose]
		if theirs != nil && a.Revision == b.Revision && !bytes.Equal(ours.GetWhole(), theirs.Whole) {
			return purpose
		}
		for id, key := range ours.GetKeys() {
			if other, both := theirs.GetKeys()[id]; both && !bytes.Equal(key, other) {
				return purpose
			}
		}
	}
	return ""
}
