"""The settings of a run that are not the defaults. They are the waits that would otherwise take hours or days."""

import re

GRACE = 6
ERASURE_WINDOW = 5
UPLOAD_WINDOW = 30
ARCHIVE_DELAY = 1  # The tape store's own, from a write until the file is on tape.
TIGHT_QUOTA = 250_000
DRAINED = "OLD"  # A disk store that is filled and drained again and again, and has no other use.
BUCKET = "S3"  # The one store that is no stand-in. Timed runs and those on separate machines lack it.
FROM_A_USER = "X-Test-User"  # A header, by which that store's gate tells uploads from copies.
SUBSCRIBED = "labelled"  # A subscription gives one rule to each dataset whose name starts so.

SETTINGS = {
    "audit.grace": f"{GRACE}s",
    "audit.every": "never",
    "upload.window": f"{UPLOAD_WINDOW}s",
    "erasure.window": f"{ERASURE_WINDOW}s",
}


def path_of_part(path, write):
    """What a client's URL at S3 can write. It is the object itself unless the URL names a multipart upload."""
    return f"{path}-{write.encode().hex()}" if write else path


def object_of(path):
    """Undoes `path_of_part`. Only the object's own path tells its file."""
    return re.sub("-[0-9a-f]{40,}$", "", path)
