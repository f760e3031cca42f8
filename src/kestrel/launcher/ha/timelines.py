"""When a node last saw that each timeline was still the catalogue's.

A deposed primary may go on committing, and a standby may receive that. So a disk's last commit says how far the disk
is complete only if its timeline had not yet been left.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

import msgspec

from kestrel.launcher.ha import eras
from kestrel.launcher.ha.consensus import View
from kestrel.launcher.ha.node import Node

_KEPT = 20
_SIZE = 2048


class Sighting(NamedTuple):
    era: int
    primary: str
    at: float


def last_current(node: Node, timeline: int) -> float | None:
    seen = _recorded(node).get(timeline)
    return seen.at if seen else None


def note(node: Node, view: View, at: float) -> None:
    """A successor is named before it commits, and may show its predecessor's timeline until then."""
    if not (primary := view.last_primary) or view.leader != primary:
        return
    timeline = msgspec.json.decode(view.values.get(f"members/{primary}") or b"{}").get("timeline")
    seen, new = _recorded(node), Sighting(eras.of(node).number, primary, at)
    if timeline and seen.get(timeline, new).primary == primary:
        latest = sorted((seen | {timeline: new}).items())[-_KEPT:]
        (path := node.file("timelines")).touch(0o600)
        with path.open("r+b") as file:  # In place, so that it needs no room.
            file.write(msgspec.json.encode(dict(latest)).ljust(_SIZE))


def _recorded(node: Node) -> dict[int, Sighting]:
    """A record that is lost or old only makes a take-over name an earlier time, or none."""
    with suppress(FileNotFoundError, msgspec.DecodeError):
        seen = msgspec.json.decode(node.file("timelines").read_bytes(), type=dict[int, Sighting])
        era = eras.of(node).number
        return {timeline: one for timeline, one in seen.items() if one.era == era}
    return {}


async def keep_noting(node: Node, last_look: Callable[[], tuple[View, float]]) -> None:
    while True:
        with suppress(OSError, msgspec.DecodeError):
            await asyncio.to_thread(note, node, *last_look())
        await asyncio.sleep(1)
