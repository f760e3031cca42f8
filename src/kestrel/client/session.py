"""What one command leaves for the next: its token, and the API that answered."""

import fcntl
import hashlib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec

from kestrel.client.private_files import write_private
from kestrel.client.profile import Profile


class Session(msgspec.Struct):
    profile: Profile  # Without the password. A session is of no use once the profile has changed.
    token: str | None
    url: str
    refresh_token: str | None = None  # If the issuer has replaced the profile's.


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


def renewal_beside(path: Path, profile: Profile) -> Path:
    """A session that only the holder of `renewing` writes. Each login has its own, since an earlier may be in use."""
    login = hashlib.sha256((profile.refresh_token or "").encode()).hexdigest()[:16]
    return path.with_name(f"renewal-{login}.json")


def forget_sessions(path: Path) -> None:
    for file in (path, *path.parent.glob("renewal-*.json")):
        file.unlink(missing_ok=True)


@contextmanager
def renewing(path: Path | None) -> Iterator[None]:
    """One process at a time, since an issuer may end the login if a refresh token is used twice."""
    with ExitStack() as stack:
        with suppress(OSError):
            if path:
                fcntl.flock(stack.enter_context(path.with_suffix(".lock").open("w")), fcntl.LOCK_EX)
        yield
