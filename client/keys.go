package client

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/rootfence/rootfence/reason"
)

// StampedKey returns the key of a job's effect: a UUIDv7 of the job's creation time, and of a hash of its id.
// A cluster with an archive keeps nothing of such a key on its nodes, once the effect is some hours old.
//
// Pass the time that is stored with the job, and never the present. Another millisecond gives another key,
// so a job that is delivered again would act again. Give each effect of one job an id of its own.
func StampedKey(created time.Time, id string) (string, error) {
	const stampBits = 48
	ms := created.UnixMilli()
	if ms <= 0 || ms>>stampBits != 0 || id == "" {
		return "", reason.Invalid.Errorf("a stamped key needs a job's id and its stored creation time, after 1970")
	}
	sum := sha256.Sum256([]byte(id))
	sum[0], sum[2] = 0x70|sum[0]&0x0f, 0x80|sum[2]&0x3f // The UUID's version and variant.
	return fmt.Sprintf("%08x-%04x-%x-%x-%x", ms>>16, ms&0xffff, sum[:2], sum[2:4], sum[4:10]), nil
}
