"""Tells that an etcd member's disk was put back, before the member votes with it.

While the member runs, a count goes up on its disk, and then in the machine's folder, which outlives that disk. Etcd
itself finds an old disk only if it has a leader, and an old member and one that was away can elect one of their own.
The member outlives a dead or paused supervisor, so the watchdog counts too. Each has its own slot, and needs no lock.
"""

import asyncio
import os
import threading
from contextlib import suppress
from functools import cache
from pathlib import Path

from kestrel.client.private_files import sync
from kestrel.launcher.ha.node import Node

_EVERY = 0.5
_SIZE = 8
_SLOTS = _SUPERVISOR, _WATCHDOG = 0, _SIZE  # Offsets in both files.


def record(node: Node) -> Path:
    return node.file("etcd-count")


def was_put_back(node: Node) -> bool:
    return any(_read(record(node), slot) > _read(_on_disk(node), slot) for slot in _SLOTS)


def advance(node: Node) -> None:
    """The disk is never behind unless it has lost what it had synced."""
    with _turn(node.name), suppress(OSError):  # A disk that is full or broken is left as far as it has come.
        _on_disk(node).parent.mkdir(0o700, parents=True, exist_ok=True)
        if (watched := _read(record(node), _WATCHDOG)) > _read(_on_disk(node), _WATCHDOG):
            _write(_on_disk(node), _WATCHDOG, watched + 1)  # Its last count on the former disk may be under way.
        count = max(_read(_on_disk(node), _SUPERVISOR), _read(record(node), _SUPERVISOR)) + 1
        _write(_on_disk(node), _SUPERVISOR, count)
        _write(record(node), _SUPERVISOR, count)


def remove(node: Node) -> None:
    """From the disk, once the member's own files have gone."""
    with suppress(OSError):
        _on_disk(node).unlink()


async def keep_counting(node: Node) -> None:
    while True:
        await asyncio.sleep(_EVERY)
        await asyncio.to_thread(_advance_unless_put_back, node)


async def count_as_watchdog(node: Node) -> None:
    while True:
        await asyncio.sleep(_EVERY)
        await asyncio.to_thread(_advance_as_watchdog, node)


def _advance_as_watchdog(node: Node) -> None:
    """The disk may be changed at any time, so it makes no file there, and writes to the very one that it has read."""
    with suppress(OSError), _on_disk(node).open("r+b", buffering=0) as disk:
        count = int.from_bytes(os.pread(disk.fileno(), _SIZE, _WATCHDOG))
        if count >= _read(record(node), _WATCHDOG):
            os.pwrite(disk.fileno(), (count + 1).to_bytes(_SIZE), _WATCHDOG)
            os.fdatasync(disk.fileno())
            _write(record(node), _WATCHDOG, count + 1)


def _advance_unless_put_back(node: Node) -> None:
    if not was_put_back(node):
        advance(node)


@cache
def _turn(_name: str) -> threading.Lock:
    """A write that hangs may outlast the member's restart."""
    return threading.Lock()


def _on_disk(node: Node) -> Path:
    return node.directory.etcd_data(node.name) / "count"


def _read(path: Path, slot: int) -> int:
    with suppress(OSError):
        return int.from_bytes(path.read_bytes()[slot : slot + _SIZE])
    return 0


def _write(path: Path, slot: int, count: int) -> None:
    """In place, so that it needs no room."""
    new = not path.exists()
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
    try:
        os.pwrite(descriptor, count.to_bytes(_SIZE), slot)
    finally:
        os.close(descriptor)
    if new:
        sync(path.parent)
