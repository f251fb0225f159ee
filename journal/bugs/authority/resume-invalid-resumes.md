# A resume of two roots answered INVALID, and one ran again

Status: fixed.

**Found by** a tester who ran load with faults. The root committed after the call.

Its cause, fix and test are in [invalid-resume-resumes](invalid-resume-resumes.md).
