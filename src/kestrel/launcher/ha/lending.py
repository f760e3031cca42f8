"""A primary that cannot start for lack of room lends the end of its WAL to its synchronous standby.

The standby cannot tell WAL that it never confirmed from WAL that its own disk has lost. With all of it, it may lead
either way. No server runs, so the WAL goes through etcd, a piece at a time.
"""

import asyncio
import os
import struct
from pathlib import Path

import msgspec

from kestrel.client.private_files import move_durably
from kestrel.decisions.nodes.backups import SEGMENT, segment_name
from kestrel.launcher.database.data_folder import WalEnd
from kestrel.launcher.ha import holders
from kestrel.launcher.ha.consensus import Consensus, View
from kestrel.launcher.ha.node import Node

_WISH = "disks/wish"
_PIECE = 2**19  # Etcd takes three times as much in a request.
_HEADER = struct.Struct("!Q")  # The revision of the wish that a piece answers.
_LOOKS, _EVERY = 25, 0.2


async def lend_if_asked(node: Node, consensus: Consensus, view: View, answered: int) -> int:
    """Returns the number of the last wish that has been answered."""
    wish = view.revisions.get(_WISH, 0)
    if wish <= answered or view.leader or view.last_primary != node.name or not node.disk_is_full:
        return answered
    start = msgspec.json.decode(view.values[_WISH], type=WalEnd)
    end = await asyncio.to_thread(holders.usable_end, node, view)
    if end and end.timeline == start.timeline and end > start:
        await consensus.leave_parcel(_HEADER.pack(wish) + await asyncio.to_thread(_read, node.data, start, end))
    return wish


async def borrow(node: Node, consensus: Consensus, start: WalEnd, goal: WalEnd) -> bool:
    """Goes on for as long as pieces come. Returns whether any did."""
    reached = start
    while reached.timeline == goal.timeline and reached < goal and (piece := await _ask(consensus, reached)):
        await asyncio.to_thread(_write, node.data, reached, piece)
        reached = reached._replace(position=reached.position + len(piece))
    return reached > start


async def _ask(consensus: Consensus, start: WalEnd) -> bytes | None:
    header = _HEADER.pack(await consensus.note(_WISH, msgspec.json.encode(start)))
    for _ in range(_LOOKS):
        await asyncio.sleep(_EVERY)
        if (parcel := await consensus.parcel()).startswith(header):
            await consensus.drop_parcel()
            return parcel.removeprefix(header)
    return None


def _read(data: Path, start: WalEnd, end: WalEnd) -> bytes:
    with _segment(data, start).open("rb") as file:
        file.seek(start.position % SEGMENT)
        return file.read(min(_PIECE, end.position - start.position))


def _write(data: Path, start: WalEnd, piece: bytes) -> None:
    """As the server does with what it receives. A segment has its whole size before it has its name."""
    if not (segment := _segment(data, start)).exists():
        with (draft := segment.with_name("borrowed")).open("wb") as file:
            file.truncate(SEGMENT)
        move_durably(draft, segment)
    with segment.open("r+b") as file:
        file.seek(start.position % SEGMENT)
        file.write(piece)
        file.flush()
        os.fsync(file.fileno())


def _segment(data: Path, place: WalEnd) -> Path:
    return data / "pg_wal" / segment_name(((place.timeline, 0),), place.position // SEGMENT)
