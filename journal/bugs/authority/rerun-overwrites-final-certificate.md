# After a restore, the same `revoke --out` destroyed the saved certificate

Status: fixed.

**Found by** a tester of the operator's tools. A quiescent certificate was saved with `--out`, and the cluster was lost before the archive had it. After the restore, the same command replaced that only copy with an incomplete one.

**Cause.** `Folder.save` wrote over whatever had the file's name, which has no cluster in it. It also removed another cluster's provisional certificate.

**Fix.** It first copies the old file to `NAME.kept-DIGEST.json`, and says so. It makes no copy of the same bytes, of the revision that the new one follows, or of the same cluster's provisional certificate.
The new one keeps the usual name, so that `*.dsse.json` is still one file for each epoch, and is what the cluster says now.

`bundle --out` and `ledger export --out` still replace the one file that the operator names.

**Cost.** A read of each file that is already there. If the copy fails, the command exits 1 and leaves the file; the revoke has happened by then.

**Test.** `TestAnAnswerIsTrueOfWhatHappened/anotherClustersCertificateInTheFolder`.
