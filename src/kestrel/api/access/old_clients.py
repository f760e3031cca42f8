"""Kestrel's own programs from before 0.3.0 misread today's answers, and import without a record of what they did."""

from kestrel import __version__
from kestrel.model.errors import UnsupportedOperation
from kestrel.net.server import Request

_TOO_OLD = (b"kestrel/0.0.", b"kestrel/0.1.", b"kestrel/0.2.")


def is_too_old(request: Request) -> bool:
    return request.headers.get(b"user-agent", b"").startswith(_TOO_OLD)


def refuse(request: Request) -> None:
    if is_too_old(request):
        agent = request.headers[b"user-agent"]
        raise UnsupportedOperation(
            f"This client is {agent[:40].decode('latin-1')}, and the server, {__version__}, needs 0.3.0 or later. "
            "Nothing was changed. Upgrade Kestrel on this machine."
        )
