"""What one command leaves for the next: its token, and the API that answered."""

from contextlib import suppress
from pathlib import Path

import msgspec

from kestrel.client.private_files import write_private
from kestrel.client.profile import Profile


class Session(msgspec.Struct):
    profile: Profile  # Without the password. A session is of no use once the profile has changed.
    token: str | None
    url: str


def load_session(path: Path | None, profile: Profile) -> Session:
    fresh = Session(msgspec.structs.replace(profile, password=None), profile.token, profile.urls[0])
    with suppress(OSError, msgspec.DecodeError):
        if path and (saved := msgspec.json.decode(path.read_bytes(), type=Session)).profile == fresh.profile:
            return saved
    return fresh


def save_session(path: Path | None, session: Session) -> None:
    with suppress(OSError):  # Batch jobs often cannot write there, and then simply log in each time.
        if path:
            write_private(path, msgspec.json.encode(session), durable=False)


def session_beside(profile_file: Path) -> Path:
    return profile_file.with_name("session.json")
