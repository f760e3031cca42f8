"""Tells that an etcd member's disk was put back, before the member votes with it.

While the member runs, a count goes up on its disk, and then in the machine's folder, which outlives that disk. Etcd
itself finds an old disk only if it has a leader, and an old member and one that was away can elect one of their own.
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


def record(node: Node) -> Path:
    return node.file("etcd-count")


def was_put_back(node: Node) -> bool:
    return _read(record(node)) > _read(_on_disk(node))


def advance(node: Node) -> None:
    """The disk is never behind unless it has lost what it had synced."""
    with _turn(node.name), suppress(OSError):  # A disk that is full or broken is left as far as it has come.
        _on_disk(node).parent.mkdir(0o700, parents=True, exist_ok=True)
        count = max(_read(_on_disk(node)), _read(record(node))) + 1
        _write(_on_disk(node), count)
        _write(record(node), count)


async def keep_counting(node: Node) -> None:
    while True:
        await asyncio.sleep(_EVERY)
        await asyncio.to_thread(_advance_unless_put_back, node)


def _advance_unless_put_back(node: Node) -> None:
    if not was_put_back(node):
        advance(node)


@cache
def _turn(_name: str) -> threading.Lock:
    """A write that hangs may outlast the member's restart."""
    return threading.Lock()


def _on_disk(node: Node) -> Path:
    return node.directory.etcd_data(node.name) / "count"


def _read(path: Path) -> int:
    with suppress(OSError):
        return int.from_bytes(path.read_bytes()[:_SIZE])
    return 0


def _write(path: Path, count: int) -> None:
    """In place, so that it needs no room."""
    new = not path.exists()
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
    try:
        os.write(descriptor, count.to_bytes(_SIZE))
    finally:
        os.close(descriptor)
    if new:
        sync(path.parent)
