# Marking a header as secret stranded every open job

Status: fixed.

**Found by** a tester of the proxy. The revoke was still pending 20 s after the job's end.

**Cause.** A permit's fingerprint of its tenant counts an unmarked header and not a secret one.

**Fix.** If the credential's identity is the same, the fingerprint may be that of any marking of the file's first 12 headers. The fingerprint itself cannot change, since stored permits have it.

**Cost.** None.

**Tests.** test/cases/proxy/marking-a-secret-strands-jobs.py.
