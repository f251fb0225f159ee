package limits

import "time"

// UnfencedPass is how long a node's yes lets a request without a token be sent, from when it was asked for.
// The end of observe mode waits it out.
const UnfencedPass = time.Second

// UnfencedSilence is how long a suspension waits for such requests at a proxy that has stopped reporting on them.
const UnfencedSilence = time.Minute
