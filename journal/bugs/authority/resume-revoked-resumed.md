# A resume that had worked was reported as REVOKED

Status: fixed.

**Found by** a tester who ran load with faults. The client's own retry came after a revoke, and said that nothing was resumed.

Its cause, fix and test are in [invalid-resume-resumes](invalid-resume-resumes.md).
