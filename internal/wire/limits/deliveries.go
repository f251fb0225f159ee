package limits

import "time"

// DeliveryTimeout is how long a shard waits for a partition to apply a part of its feed, before it sends that again.
const DeliveryTimeout = 10 * time.Second
