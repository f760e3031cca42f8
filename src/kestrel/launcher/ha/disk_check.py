"""Patroni trusts whatever disk it finds. An old one that became primary would lose acknowledged writes."""

import logging
import os
import re
import subprocess
from pathlib import Path

from kestrel.launcher import binaries
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import half_rewound
from kestrel.launcher.ha.consensus import View
from kestrel.launcher.ha.node import Node

log = logging.getLogger(__name__)

_SEGMENT = 16 * 2**20
_SEGMENTS_PER_NAME = 2**32 // _SEGMENT


def mark_of(node: Node, view: View, backed_up: bool) -> int:
    """How much WAL this node's disk must hold.

    Etcd's mark is the position of the node's slot. That jumps ahead when the slot overflows and is made again, so a
    node that was long away fails too. With a backup to catch up from, it is let in if the other two hold every commit.
    It is then a standby that lags, and cannot be promoted before it has caught up.
    """
    others_hold_all = {view.leader, view.synchronous} == {address.name for address in node.others}
    return 0 if backed_up and others_hold_all and view.last_primary == view.leader else view.marks.get(node.name, 0)


def set_aside_if_unfit(node: Node, mark: int) -> None:
    """`mark` is how much WAL this node once held."""
    if half_rewound.is_spoilt(node.data):
        flaw = "was being rewound"
    elif node.data.exists() and any(node.data.iterdir()) and not holds_wal(node.data, mark):
        flaw = "lacks writes that it once held"
    else:
        return
    log.warning("The disk of %s %s. It is kept as %s.", node.name, flaw, half_rewound.set_aside(node.data))


def holds_wal(data: Path, mark: int) -> bool:
    """Whether the WAL in this data folder reaches `mark`, which may lie in the middle of a record."""
    if not (data / "global" / "pg_control").exists():  # A clone that was cut short.
        return False
    control = _run("pg_controldata", str(data))
    if control.returncode:  # Not knowing is no reason to discard a disk.
        raise LaunchError(f"Cannot tell how old {data} is: {control.stderr.strip()}")
    [(high, low)] = re.findall(r"Latest checkpoint location: +(\w+)/(\w+)", control.stdout)
    checkpoint = int(high, 16) << 32 | int(low, 16)
    if checkpoint >= mark:
        return True
    last = (mark - 1) // _SEGMENT
    name = f"{last // _SEGMENTS_PER_NAME:08X}{last % _SEGMENTS_PER_NAME:08X}"
    # Reading needs a record that begins before the mark. If none does in the last segment, start one earlier.
    starts = dict.fromkeys(max(checkpoint, segment * _SEGMENT) for segment in (last, last - 1))
    return any(
        _run(
            "pg_waldump", "-q", f"-p{file.parent}", f"-t0x{file.name[:8]}", f"-s{_lsn(start)}", f"-e{_lsn(mark)}"
        ).returncode
        == 0
        for file in (data / "pg_wal").glob(f"????????{name}")
        for start in starts
    )


def _lsn(position: int) -> str:
    return f"{position >> 32:X}/{position & 0xFFFFFFFF:X}"


def _run(program: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"LC_ALL": "C"}
    return subprocess.run([binaries.program(program), *arguments], capture_output=True, text=True, env=environment)
