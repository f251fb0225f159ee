package revocation

import "regexp"

// secret needs a length below which nothing gives access, since a name may well have such a prefix in it.
var secret = regexp.MustCompile(`(rft1_|rfk_)[\w.~-]{31,}[\w-]`)

// Reason returns a reason as it is stored: with only the prefix of each token and API key. Auditors read it,
// and a pasted secret may still work.
func Reason(given string) string { return secret.ReplaceAllString(given, "${1}…") }
