"""Keys that carry their time."""

import hashlib
import uuid
from datetime import UTC, datetime, timedelta

from ._errors import Error

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def stamped_key(created: datetime, job_id: str) -> str:
    """Returns the key of a job's effect: a UUIDv7 of the job's creation time, and of a hash of its id.

    A cluster with an archive keeps nothing of such a key on its nodes, once the effect is some hours old.

    Pass the time that is stored with the job, and never the present. Another millisecond gives another key,
    so a job that is delivered again would act again. Give each effect of one job an id of its own.
    """
    if created.utcoffset() is None:
        raise Error("INVALID", "a stamped key needs a time with a zone, or each machine would make another key")
    ms = (created - _EPOCH) // timedelta(milliseconds=1)
    if ms <= 0 or not job_id:
        raise Error("INVALID", "a stamped key needs a job's id and its stored creation time, after 1970")
    tail = bytearray(hashlib.sha256(job_id.encode()).digest()[:10])
    tail[0], tail[2] = 0x70 | tail[0] & 0x0F, 0x80 | tail[2] & 0x3F  # The UUID's version and variant.
    return str(uuid.UUID(bytes=ms.to_bytes(6) + tail))
