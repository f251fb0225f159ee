package control

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A caller's request takes effect at most once, however late one of its attempts arrives. Its entry has an EventId,
// which the machine keeps for good, also if the request changed nothing. Apply stores an entry's state whatever its id,
// so the leader must look before it decides.

const changeDigestBytes = 16

// digestRequest is stored: never change it.
func digestRequest(encoded []byte) []byte {
	sum := sha256.Sum256(encoded)
	return sum[:changeDigestBytes]
}

// requestEventID starts with a line break, unlike the ids of the events that nodes send.
func requestEventID(digest []byte) string { return "\n" + hex.EncodeToString(digest) }

// changeEventID returns "" for a change without an id, or one whose key Decide will refuse.
// The same id from another key, or with other content, is another change.
func changeEventID(state *pb.ControlState, change *pb.ChangeControl) string {
	actor, err := operatorOf(state, change)
	if err != nil || change.ChangeId == "" {
		return ""
	}
	request := &pb.ChangeControl{Change: change.Change, ChangeId: change.ChangeId + "\n" + actor}
	return requestEventID(digestRequest(store.Encode(request)))
}

// hasTaken reports that an entry with this id is applied or proposed.
func (r *role) hasTaken(eventID string) bool {
	defer r.machine.recorded.Trim()
	return eventID != "" && (r.proposedIDs[eventID] || r.machine.recorded.Get(eventID) != nil)
}
