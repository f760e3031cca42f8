"""Tells apart jobs of Rucio's client that share a token, a program and an address. Each sends its cookies back.

A mark is a cookie's name. So threads that share one client, and are given a mark each, all send all of them.
"""

import re
import secrets

from msgspec.structs import replace

from kestrel.api.call import Call
from kestrel.net.server import Response

_MARK = re.compile(r"\bkestrel-writer-([0-9a-f]{16})=")


def of(call: Call) -> list[str]:
    return _MARK.findall(call.request.headers.get(b"cookie", b"").decode("latin-1"))


def own_or_new(call: Call) -> str:
    return min(of(call), default=secrets.token_hex(8))


def giving(mark: str, answer: Response) -> Response:
    return replace(answer, headers={**answer.headers, "Set-Cookie": f"kestrel-writer-{mark}=1; Path=/; HttpOnly"})
