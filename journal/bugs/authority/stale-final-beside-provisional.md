# `--out` left a lost cluster's certificate as the proof of a pending epoch

Status: fixed.

**Found by** a tester of the command line. After a restore a root's name was used again, and the same revoke stayed pending. It rightly exited 3, but the lost cluster's quiescent certificate kept its name, so `verify DIR/*.dsse.json` exited 0.

**Cause.** For a provisional certificate, `Folder.save` looked only at the provisional name. [The earlier fix](rerun-overwrites-final-certificate.md) protected files from being overwritten, and this one was not.

**Fix.** It looks at both names. A file at the final name is copied to `*.kept-*.json` and then removed, unless it verifies as this cluster's, which another command may just have written.
A command that fails before it has fetched the epoch's certificate still leaves the directory as it was.

**Cost.** One more read for each pending epoch.

**Test.** `TestAnAnswerIsTrueOfWhatHappened/anotherClustersCertificateBesideAPendingEpoch`.
