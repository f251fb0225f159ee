package limits

import "time"

// UnfencedPass is how long a node's yes lets a request without a token be sent, from when it was asked for.
// The end of observe mode waits it out.
const UnfencedPass = time.Second
