package ident

import (
	"regexp"
	"strings"
)

// ContainerVariable names the environment variable that tells a guard which container it runs in.
const ContainerVariable = "ROOTFENCE_CONTAINER"

// ContainerRule says in words what IsContainer checks.
const ContainerRule = "1 to 64 letters, digits, dots, hyphens and underscores"

// AttesterMark comes before the name of the key that attested an exit, at the end of a row's declaration.
const AttesterMark = "exit-attested-by="

var container = regexp.MustCompile(`^[\w.-]{1,64}$`)

// IsContainer reports whether the text can be a container's id.
func IsContainer(text string) bool { return container.MatchString(text) }

// ContainerMark is the part of a holder that names its container.
func ContainerMark(id string) string { return "(" + id + ")" }

// ContainerOf returns the container that a permit's holder names, or "".
func ContainerOf(holder string) string {
	_, rest, _ := strings.Cut(holder, "(")
	if id, _, closed := strings.Cut(rest, ")"); closed && IsContainer(id) {
		return id
	}
	return ""
}
