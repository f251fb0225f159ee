package audit

import (
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
)

// Restore is the action of the event with which a restored shard's log goes on.
const Restore = "restore"

// KnownUntilMs returns the time after which a restore lacks the lost cluster's events. Any other event gives 0.
// Stored events have that time only in their words.
func KnownUntilMs(event *apiv1.AuditEvent) int64 {
	_, text, _ := strings.Cut(event.Detail, ", known until ")
	known, err := time.Parse(time.RFC3339, text)
	if event.Action != Restore || err != nil {
		return 0
	}
	return known.UnixMilli()
}
