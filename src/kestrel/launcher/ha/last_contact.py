"""What a node was when it lost the other two. Afterwards etcd can no longer say.

Only a loss that its watchdog saw happen is recorded. A node that was down or paused cannot know what they did then.
An answer from etcd is no contact by itself: two empty replacements may have made a majority for what this node knew.
"""

import asyncio
import time
from collections.abc import Collection
from contextlib import suppress

import msgspec

from kestrel.client.private_files import write_private
from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.node import Node

_LATELY = 10.0  # Seconds. A look at etcd that fails takes three.


class Contact(msgspec.Struct, frozen=True):
    at: float
    role: str | None  # If it was one of the two that hold every acknowledged write.
    mark: int  # How much WAL it had, at least.


def _in_view(node: Node, view: View, at: float) -> Contact:
    roles = {view.synchronous: "the synchronous standby", view.last_primary: "the primary"}
    return Contact(at, roles.get(node.name), view.marks.get(node.name, 0))


def recorded(node: Node) -> Contact | None:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode(node.file("last-contact").read_bytes(), type=Contact)
    return None


def forget(node: Node) -> None:
    node.file("last-contact").unlink(missing_ok=True)


class Recorder:
    def __init__(self, node: Node, own_member: Consensus) -> None:
        self._node, self._own_member = node, own_member
        self._looks: asyncio.Queue[tuple[View | None, float]] = asyncio.Queue()

    def note(self, view: View | None) -> None:
        """After each look at etcd. It does not wait for the disk."""
        self._looks.put_nowait((view if view and view.system else None, time.time()))

    async def run(self, answering: Collection[str]) -> None:
        """`answering` has the nodes whose servers do, at any time."""
        node, heard_at = self._node, None
        while True:
            view, at = await self._looks.get()
            in_touch = view and any(other.name in answering for other in node.others)
            with suppress(OSError, Unanswered):
                if heard_at and not in_touch and abs(at - heard_at) < _LATELY:
                    contact = _in_view(node, await self._own_member.view(stale=True), heard_at)
                    await asyncio.to_thread(write_private, node.file("last-contact"), msgspec.json.encode(contact))
                elif view and not heard_at and (in_touch or not _in_view(node, view, at).role):
                    await asyncio.to_thread(forget, node)
            heard_at = at if in_touch else None
