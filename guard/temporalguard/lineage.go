package temporalguard

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	commonpb "go.temporal.io/api/common/v1"
	"go.temporal.io/sdk/converter"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

const (
	headerName = "rootfence"

	workflowKind = "task"
	activityKind = "step"
	probeKind    = "call"
	// untiedKind is that of an activity whose carrier was spawned before release 0.6.0, or cluster version 6.
	untiedKind = "job"

	// maxDepth bounds the spawns that one header can ask for.
	maxDepth = 64
	// callTimeout ends a call to the cluster whose context has no earlier deadline.
	callTimeout = 30 * time.Second
)

var errTokenEnded = errors.New("the token will never work again, as after a restore or once its key is retired")

// lineage is the header. It is stored in histories, and the TypeScript package reads and writes it too.
type lineage struct {
	// Sealed is the token of the first workflow: a nonce, then AES-256-GCM's output.
	Sealed []byte `json:"sealed"`
	// Workflows has that workflow's id, and then the names of the carriers from it down to this workflow, whose id is
	// the last. There are several only for a child that was refused a carrier, or that a release before 0.4.0 started.
	Workflows []string `json:"workflows"`
	// Activity names an activity's carrier under the last workflow's.
	Activity string `json:"activity,omitempty"`
	// Child, in a watch, says that Activity names the carrier of a child workflow.
	Child bool `json:"child,omitempty"`
	// Wait, if not 0, asks the worker not to run the activity, but to succeed once its root is no longer suspended.
	// It counts the activity's waits.
	Wait int `json:"wait,omitempty"`
	// Note is the result of the activity's last wait.
	Note string `json:"note,omitempty"`
}

type header = map[string]*commonpb.Payload

// readLineage returns nil if there is no such header.
func readLineage(h header) (*lineage, error) {
	payload, ok := h[headerName]
	if !ok {
		return nil, nil
	}
	var l lineage
	if json.Unmarshal(payload.GetData(), &l) != nil || len(l.Workflows) == 0 {
		return nil, reason.Invalid.Errorf("the %q header is damaged; start the workflow with WithParent", headerName)
	}
	return &l, nil
}

func (l lineage) write(h header) {
	data, _ := json.Marshal(l) // Its fields are all of types that cannot fail.
	h[headerName] = &commonpb.Payload{
		Metadata: map[string][]byte{converter.MetadataEncoding: []byte(converter.MetadataEncodingJSON)}, Data: data,
	}
}

func (l lineage) workflowID() string { return l.Workflows[len(l.Workflows)-1] }

// at returns the lineage of the workflow that was started with l. A child that is given its parent's adds itself.
// A run that continues or retries another has the same id, and so the same carrier.
func (l lineage) at(workflowID string) lineage {
	if l.workflowID() != workflowID {
		l.Workflows = slices.Concat(l.Workflows, []string{workflowID})
	}
	return l
}

// workflowToken returns the token of the last workflow's carrier, and spawns those on the way that do not exist yet.
func (f *Fence) workflowToken(ctx context.Context, l lineage) (string, error) {
	if len(l.Workflows) > maxDepth {
		return "", reason.TooLarge.Errorf("workflows are nested %d deep; nest at most %d", len(l.Workflows), maxDepth)
	}
	text, err := f.open(l)
	for _, id := range l.Workflows[1:] {
		if err == nil {
			text, err = f.spawn(ctx, text, id, workflowKind)
		}
	}
	return text, err
}

// spawnActivity returns an activity's token. Its carrier is a step, which a rebind of the workflow takes along.
func (f *Fence) spawnActivity(ctx context.Context, workflow, name string) (string, error) {
	text, err := f.spawn(ctx, workflow, name, activityKind)
	if errors.Is(err, reason.KeyReused) || errors.Is(err, reason.Invalid) {
		text, err = f.spawn(ctx, workflow, name, untiedKind)
	}
	return text, err
}

// spawn returns the token of the parent's child of that name. By default it has all of the parent's services.
func (f *Fence) spawn(ctx context.Context, parent, name, kind string, services ...string) (string, error) {
	parsed, err := token.Parse(parent)
	if err != nil {
		return "", err
	}
	if len(services) == 0 {
		services = servicesOf(parsed)
	}
	if len(services) == 0 {
		return "", reason.Invalid.Errorf("a root's own token names no services; give the workflow's to WithParent")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	spawned, err := f.client.Spawn(ctx, &apiv1.SpawnRequest{
		Token: parent, Carriers: []*apiv1.CarrierSpec{{Name: carrierName(name), Kind: kind, Services: services}},
	})
	if errors.Is(err, reason.Unauthenticated) {
		// A worker with a bad key, or at another cluster, cannot read the root.
		if _, unread := f.withdrawnBy(ctx, parsed.Carrier.Birth); unread == nil {
			return "", fmt.Errorf("%w: %w", errTokenEnded, err)
		}
	}
	if err != nil {
		return "", err
	}
	return spawned.Carriers[0].Token, nil
}

func servicesOf(t token.Token) (services []string) {
	for audience := range t.Audiences() {
		if audience != token.Authority {
			services = append(services, audience)
		}
	}
	return services
}

var plainName = regexp.MustCompile(`^[ -~]{1,128}$`)

// carrierName replaces a name that is too long, or not printable ASCII, with its digest.
func carrierName(name string) string {
	if plainName.MatchString(name) {
		return name
	}
	digest := sha256.Sum256([]byte(name))
	return "sha256:" + hex.EncodeToString(digest[:])
}
