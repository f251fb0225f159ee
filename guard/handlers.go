package guard

import "strings"

// IsHandlers reports whether a permit's holder is a guard from NewInNode.
func IsHandlers(holder string) bool { return strings.Contains(holder, handlerMark) }
