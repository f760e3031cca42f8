"""What one command leaves for the next: its token, and the API that answered."""

import hashlib
import os
from contextlib import suppress
from pathlib import Path

import msgspec

from kestrel.client.profile import Profile, write_privately


class Session(msgspec.Struct):
    token: str | None = None
    url: str | None = None


def load_session(profile: Profile) -> Session:
    try:
        return msgspec.json.decode(session_file(profile).read_bytes(), type=Session)
    except (OSError, msgspec.DecodeError):
        return Session(profile.token)


def save_session(profile: Profile, session: Session) -> None:
    with suppress(OSError):  # Batch jobs often have no home to write to, and then simply log in each time.
        write_privately(session_file(profile), msgspec.json.encode(session))


def session_file(profile: Profile) -> Path:
    name = hashlib.sha256(msgspec.json.encode(msgspec.structs.replace(profile, password=None))).hexdigest()[:16]
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "kestrel" / "sessions" / name
