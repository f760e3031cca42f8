"""How a store says that it is busy."""

import re

TOO_MANY, UNAVAILABLE = 429, 503
# S3's codes: those of AWS and Ceph, MinIO, and SeaweedFS.
_SLOW_DOWN = re.compile(rb"<Code>(SlowDown(Read|Write)?|ErrTooManyRequest|ErrRequestBytesExceed)</Code>")


def says_busy(status: int, body: bytes) -> bool:
    return status == TOO_MANY or (status == UNAVAILABLE and bool(_SLOW_DOWN.search(body[:4096])))
