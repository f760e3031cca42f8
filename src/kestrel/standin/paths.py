"""Where a store's files lie in its URLs."""

from kestrel.standin.access import Denied
from kestrel.standin.spec import PREFIX

_TOP = [PREFIX.strip("/")]


def inside_root(url_path: str) -> str:
    parts = [part for part in url_path.split("/") if part]
    if parts[:1] != _TOP or ".." in parts or "." in parts or "\0" in url_path:
        raise Denied(f"paths lie under {PREFIX}")
    return "/".join(parts[1:])
