"""What a node was when it lost the other two. Afterwards etcd can no longer say.

Only a loss that its watchdog lived through is recorded. It says nothing of what they did afterwards.
An answer from etcd is no contact by itself: two empty replacements may have made a majority for what this node knew.
"""

import asyncio
import time
from collections.abc import Collection
from contextlib import suppress
from typing import NamedTuple

import msgspec

from kestrel.client.private_files import write_private
from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.node import Node

_LATELY = 10.0  # Seconds, from one look at etcd to the next.
_TICK = 0.05
_UNDER_WAY = 1.0  # Seconds after a pause in which etcd may not yet show the replacement that it caused.


class Patience(NamedTuple):
    """The seconds of silence after which the other two may go on without a node."""

    primary: float
    standby: float


class Contact(msgspec.Struct, frozen=True):
    at: float
    role: str | None  # If it was one of the two that hold every acknowledged write.
    mark: int  # How much WAL it had, at least.
    paused: bool = False  # Since then, and for long enough to have been replaced.


def _in_view(node: Node, view: View, at: float) -> Contact:
    roles = {view.synchronous: "the synchronous standby", view.last_primary: "the primary"}
    return Contact(at, roles.get(node.name), view.marks.get(node.name, 0))


def recorded(node: Node) -> Contact | None:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode(node.file("last-contact").read_bytes(), type=Contact)
    return None


def record(node: Node, contact: Contact) -> None:
    write_private(node.file("last-contact"), msgspec.json.encode(contact))


def forget(node: Node) -> None:
    node.file("last-contact").unlink(missing_ok=True)


class Recorder:
    def __init__(self, node: Node, own_member: Consensus) -> None:
        self._node, self._own_member = node, own_member
        self._looks: asyncio.Queue[tuple[View | None, float]] = asyncio.Queue()
        self._woke_at: dict[float, float] = {}  # From the last pause of at least so many seconds.

    def note(self, view: View | None, began: float) -> None:
        """After each look at etcd. It does not wait for the disk."""
        self._looks.put_nowait((view if view and view.system else None, began))

    async def run(self, answering: Collection[str], patience: Patience) -> None:
        """`answering` has the nodes whose servers do, at any time."""
        await asyncio.gather(self._notice_pauses(patience), self._follow(answering, patience))

    async def _notice_pauses(self, patience: Patience) -> None:
        """By the time of day, since the other clock stands still while a machine is suspended."""
        now = time.time()
        while True:
            await asyncio.sleep(_TICK)
            before, now = now, time.time()
            self._woke_at |= {seconds: now for seconds in patience if now - before >= seconds}

    async def _follow(self, answering: Collection[str], patience: Patience) -> None:
        node, heard, heard_at = self._node, None, 0.0
        while True:
            view, at = await self._looks.get()
            in_touch = view and any(other.name in answering for other in node.others)
            with suppress(OSError, Unanswered):
                if heard and not in_touch:
                    await self._record(heard, heard_at, at, patience)
                elif view and not heard and (in_touch or not _in_view(node, view, at).role):
                    await asyncio.to_thread(forget, node)
            heard, heard_at = view if in_touch else None, at

    async def _record(self, heard: View, at: float, missed_at: float, patience: Patience) -> None:
        """Its own member may know more than was last heard. But what stalls a standby often stalls that too."""
        view = max(await self._own_member.view(stale=True), heard, key=lambda each: each.revisions.get("sync", 0))
        enough = patience.primary if view.last_primary == self._node.name else patience.standby
        paused = self._woke_at.get(enough, 0) > at - _UNDER_WAY or not 0 <= missed_at - at < _LATELY
        contact = msgspec.structs.replace(_in_view(self._node, view, at), paused=paused)
        await asyncio.to_thread(record, self._node, contact)
