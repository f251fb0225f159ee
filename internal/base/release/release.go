// Package release has the number of this release, which the program and the SDKs share.
package release

// Version must rise with each release, since pip and npm do not install a package again under the same number.
// scripts/release.sh reads it here, and a test holds the SDKs' manifests to it.
const Version = "0.8.0"
