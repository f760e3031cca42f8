"""Each acknowledged write is on two disks. Either may have stepped back while its node was down, by too little for
etcd's marks to show. So a node that could lead asks the other holders, through etcd, where their WAL ends.

A node that was stopped in good order need not ask, if its disk has the seal of its latest start.
"""

import asyncio
import secrets
from contextlib import suppress
from pathlib import Path

import msgspec

from kestrel.client.private_files import write_private
from kestrel.launcher.database import data_folder
from kestrel.launcher.database.data_folder import WalEnd
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import giving_up, half_rewound
from kestrel.launcher.ha.consensus import Consensus, View
from kestrel.launcher.ha.node import Node

_QUESTION = "disks/question"


class _Answer(msgspec.Struct):
    question: int  # The revision of the latest one that was seen before the disk was read.
    end: WalEnd | None  # None for a disk that is of no use.
    full: bool = False


def other_holders(node: Node, view: View) -> set[str]:
    """Empty if this node cannot lead. While no standby is named, either may have confirmed a commit."""
    if node.name == view.last_primary:
        return {view.synchronous} if view.synchronous else {other.name for other in node.others}
    return {view.last_primary} if node.name == view.synchronous and view.last_primary else set()


def usable_end(node: Node, view: View) -> WalEnd | None:
    """Where its WAL ends, unless its disk is missing, spoilt, damaged, given up or another catalogue's."""
    with suppress(LaunchError):  # It is being rewound.
        found = None if half_rewound.is_spoilt(node.data) else data_folder.control(node.data)
        if found and found.system == view.system and not giving_up.was_given_up(node, view):
            return data_folder.end_of_wal(node.data)
    return None


async def ask(consensus: Consensus) -> int:
    """Returns the question's number."""
    return await consensus.note(_QUESTION, b"?")


def answers(node: Node, view: View, question: int) -> dict[str, WalEnd | None]:
    given = {other.name: _answer_of(other.name, view) for other in node.others}
    return {name: answer.end for name, answer in given.items() if answer and answer.question >= question}


def lacks_room(name: str, view: View) -> bool:
    return bool((answer := _answer_of(name, view)) and answer.full)


async def answer_if_asked(node: Node, consensus: Consensus, view: View, *, cannot_start: bool) -> None:
    question, earlier = view.revisions.get(_QUESTION, 0), _answer_of(node.name, view)
    if question > (earlier.question if earlier else 0):
        end = None if cannot_start else await asyncio.to_thread(usable_end, node, view)
        answer = _Answer(question, end, node.disk_is_full)
        await consensus.note(f"disks/{node.name}", msgspec.json.encode(answer))


def _answer_of(name: str, view: View) -> _Answer | None:
    value = view.values.get(f"disks/{name}")
    return msgspec.json.decode(value, type=_Answer) if value else None


def is_sealed(node: Node, view: View) -> bool:
    if f"starts/{node.name}" not in view.values:  # It last ran under version 0.2, which wrote none.
        return bool((found := data_folder.control(node.data)) and found.shut_down)
    with suppress(OSError):
        return _seal(node.data).read_bytes() == view.values.get(f"starts/{node.name}")
    return False


async def note_start(node: Node, consensus: Consensus, view: View) -> bool:
    """From here on, no earlier state of the disk passes for the latest, and no name is given for one.

    It fails if a name has been given since `view`, in which the disk was found fit.
    """
    if not await consensus.note_if_unchanged(view, f"starts/{node.name}", token := secrets.token_hex().encode()):
        return False
    with suppress(OSError):  # On a full disk it goes without a seal.
        await asyncio.to_thread(write_private, _token(node.data), token, durable=False)
    return True


def seal(data: Path) -> None:
    """For a process that has run since `note_start` or since the server did, once that has ended."""
    with suppress(OSError):
        _seal(data).write_bytes(_token(data).read_bytes())


def _token(data: Path) -> Path:
    return data_folder.beside(data, "start")


def _seal(data: Path) -> Path:
    return data / "kestrel.seal"
