# Installing from a git URL

Nothing is published to a registry, so users install from the repository. Two of the five parts could not be installed that way.

**npm reads only the manifest at the repository's root.** With `#path:sdk/temporal` and a local URL, npm 11 installed the root's package under
the other name. So the root has a small manifest that builds both packages, and offers the second as `rootfence/temporal`. It compiles that one
without checking types, which spares every user the 146 packages of Temporal's SDK. A first try that built into each package's own
folder installed no code at all: a `.gitignore` in a subfolder overrides a manifest's `files`.

**temporalguard required the release's tag of the main module,** which does not exist before the release, nor in a fork. It now requires a commit.
The price is that someone must raise it when the module needs newer code. A test installs it from a clone without tags, and fails then.

**A release archive has the whole source,** 3.4 MB compressed. The manual links to examples, schemas, models and the journal, which links to
everything. Rewriting the links to a web address would have made the archive depend on that address, and the guides run those examples.
