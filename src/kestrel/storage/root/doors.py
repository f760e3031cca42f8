"""Asks an XRootD door whether it insists on TLS. That takes only the protocol's first exchange, and no credential."""

import asyncio
import struct
from contextlib import closing
from urllib.parse import urlsplit

from kestrel.storage.root.protocol import DEMANDS_TLS, HANDSHAKE, IS_MANAGER, NUMBER, VERSION, Verb, request

PATIENCE = 5.0
DEFAULT_PORT = 1094
# From a client that cannot use TLS. So the answer tells what is demanded of everyone.
_QUESTION = HANDSHAKE + request(Verb.PROTOCOL, NUMBER.pack(VERSION))
_ANSWERS = struct.Struct(">2xHI8x 2xH4x4xI")  # The handshake's status and length, and the next status and flags.


class Silent(Exception):
    """It gave no answer in XRootD's protocol, so nothing is known."""


async def insists_on_tls(door: str, servers: tuple[str, ...] = ()) -> bool:
    """A redirector passes its client on with the token. So it must have known `servers`, and each must insist too."""
    flags = await _flags(door)
    if not flags & DEMANDS_TLS:
        return False
    if not flags & IS_MANAGER:
        return True
    outcomes = await asyncio.gather(*map(insists_on_tls, servers), return_exceptions=True)
    if False not in outcomes and (error := next((one for one in outcomes if isinstance(one, BaseException)), None)):
        raise error
    return bool(servers) and False not in outcomes


async def _flags(url: str) -> int:
    place = urlsplit(url)
    try:
        async with asyncio.timeout(PATIENCE):
            reader, writer = await asyncio.open_connection(place.hostname, place.port or DEFAULT_PORT)
            with closing(writer):
                writer.write(_QUESTION)
                greeted, length, status, flags = _ANSWERS.unpack(await reader.readexactly(_ANSWERS.size))
    except (OSError, EOFError):
        raise Silent(f"{place.netloc} does not answer") from None
    if (greeted, length, status) != (0, 8, 0):
        raise Silent(f"{place.netloc} does not answer as XRootD does")
    return int(flags)
