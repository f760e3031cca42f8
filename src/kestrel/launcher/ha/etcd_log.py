"""An etcd member's log, which holds its votes. Up to version 0.5 it lay on the node's disk, and it is moved once."""

import shutil
from contextlib import suppress
from pathlib import Path

from kestrel.client.private_files import sync
from kestrel.launcher.ha import odometer
from kestrel.launcher.ha.node import Node
from kestrel.launcher.processes.locks import locked


def exists(node: Node) -> bool:
    return (_member(node) / "wal").exists() or _is_unmoved(node)


def can_vote(node: Node) -> bool:
    """Whether it has all that the member has promised."""
    if _is_unmoved(node):
        return _former_is_latest(node)
    return exists(node) and node.odometer.vouches()


def move_in(node: Node) -> None:
    """It may be killed at any point. A log that may be old stays where it is, and does not vote."""
    if not (former := _former(node)).exists():
        return
    with locked(node.odometer.lock):
        member = _member(node)
        if _is_unmoved(node):
            if not _former_is_latest(node):
                return
            shutil.rmtree(draft := member.with_suffix(".new"), ignore_errors=True)
            member.parent.mkdir(0o700, exist_ok=True)
            shutil.copytree(former / "member", draft, ignore=shutil.ignore_patterns("*.tmp"))
            for path in [*draft.rglob("*"), draft]:
                sync(path)
            draft.rename(member)
        if member.exists():
            sync(member.parent)
            sync(node.directory.home)
            shutil.rmtree(former / "member", ignore_errors=True)
            with suppress(OSError):  # It may be a link to a folder that has other files.
                (former / "count").unlink(missing_ok=True)
                former.rmdir()


def discard(node: Node) -> None:
    """Once the member has ended. Neither this log nor an earlier one votes again."""
    with locked(node.odometer.lock):
        if (member := _member(node)).exists():
            shutil.rmtree(member)
            sync(member.parent)
        node.odometer.advance()


def _member(node: Node) -> Path:
    return node.directory.etcd_data(node.name) / "member"


def _former(node: Node) -> Path:
    return node.directory.home / node.name / "etcd"


def _is_unmoved(node: Node) -> bool:
    """No member runs in the new place without a count there, so a disk that is put back later is never read."""
    moved = _member(node).exists() or node.odometer.beside_log.exists()
    return not moved and (_former(node) / "member" / "wal").exists()


def _former_is_latest(node: Node) -> bool:
    """By the counts of versions 0.3 to 0.5. A new folder cannot tell how old a disk is."""
    if record := odometer.read(node.file("etcd-count")):
        return odometer.read(_former(node) / "count") in (record, record + 1)
    return node.file("joined").exists()
