# A Resume that had ended nothing got OVERRULED

Status: fixed.

**Found by** a tester of keys and access, who resumed a suspension that 260 later ones had replaced. `OVERRULED` says that the call has taken effect.

**Cause.** An epoch's record kept the last 256 replaced numbers, and an older number counted as resumed.

**Fix.** From version 7 older numbers move to the pins, as older request ids do. Numbers that an earlier release has dropped cannot be recovered.

**Test.** The case `access/idle-resume-is-overruled`.
