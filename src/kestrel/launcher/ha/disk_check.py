"""Patroni trusts whatever disk it finds, and founds a catalogue whenever etcd knows of none. So it is started only
once the group is known to be this machine's own, and the disk to be one that would lose no acknowledged write."""

import asyncio
import logging
from contextlib import suppress

from kestrel.launcher.database import belonging, data_folder
from kestrel.launcher.database.data_folder import Control, WalEnd
from kestrel.launcher.ha import giving_up, half_rewound, holders, lending, words
from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.node import Node

log = logging.getLogger(__name__)

_EVERY = 0.2
_LOOKS_A_QUESTION = 15  # An answer changes when its node turns out unable to start.
_LOOKS_IN_SILENCE = 25


async def wait_until_fit(node: Node, backed_up: bool) -> None:
    """A disk that is not fit is set aside, and Patroni then clones the node."""
    async with node.session() as session:
        await _DiskCheck(node, Consensus(session, node.group), backed_up).run()


def mark_of(node: Node, view: View, backed_up: bool) -> int:
    """How much WAL this node's disk must hold.

    Etcd's mark is the position of the node's slot. That jumps ahead when the slot overflows and is made again, so a
    node that was long away fails too. With a backup to catch up from, it is let in if the other two hold every
    commit. It then lags, and cannot be promoted before it has caught up.

    A primary's disk cannot catch up on its own timeline: its crash recovery writes WAL of its own, which may link up
    with the next. So it must be known to reach the point at which that began.
    """
    others_hold_all = {view.leader, view.synchronous} == {address.name for address in node.others}
    may_lag, forks = backed_up and others_hold_all and view.last_primary == view.leader, list[int]()
    if not (node.data / "standby.signal").exists():
        end = data_folder.end_of_wal(node.data) or WalEnd(0, 0)
        forks = [fork for timeline, fork, *_ in view.history if timeline == end.timeline]
        may_lag = may_lag and bool(forks)
    return max([0 if may_lag else view.marks.get(node.name, 0), *forks])


class _DiskCheck:
    """Each step returns what it waits for, if anything. Each look reads the disk anew, since it may have changed."""

    def __init__(self, node: Node, consensus: Consensus, backed_up: bool) -> None:
        self._node, self._consensus, self._backed_up = node, consensus, backed_up
        self._looks = 0
        self._question = 0
        self._own_claim = 0

    async def run(self) -> None:
        said = None
        while True:
            with suppress(Unanswered):
                view = await self._consensus.view()
                if not (awaited := await (self._join(view) if view.system else self._found(view))):
                    if await holders.note_start(self._node, self._consensus, view):
                        return
                elif awaited != said and self._looks >= _LOOKS_IN_SILENCE:
                    log.warning("%s does not start: %s.", self._node.name, said := awaited)
            self._looks += 1
            await asyncio.sleep(_EVERY)

    async def _found(self, view: View) -> str | None:
        """That takes the word of all three nodes that they have never had a catalogue."""
        node = self._node
        missing = [each.name for each in node.group if _consent(each.name) not in view.values]
        has_disk = not await asyncio.to_thread(data_folder.is_empty, node.data)
        if belonging.recorded(node.directory) is not None or (has_disk and node.name in missing):
            return (
                "it has had a catalogue, but etcd knows of none, as when two machines' folders were replaced. "
                "Bring one of their disks back, or run `kestrel take-over` here"
            )
        if node.name in missing:
            await self._consensus.note(_consent(node.name), b"yes")
        if missing:
            return f"a catalogue is founded only once {' and '.join(missing)} has said that it never had one"
        if has_disk:
            await self._set_aside(view, "is from a founding that was cut short")
            self._own_claim = view.revisions.get("initialize", 0)
        return await self._drop_dead_claim(view)

    async def _drop_dead_claim(self, view: View) -> str | None:
        """A founder's claim outlives its Patroni. That is dead if it was ours, or if all three have been down since."""
        if not (claim := view.revisions.get("initialize")):
            return None
        node = self._node
        if claim == self._own_claim or all(view.revisions[_consent(each.name)] > claim for each in node.group):
            await self._consensus.drop_founders_claim(view)
        elif view.revisions[_consent(node.name)] < claim:
            await self._consensus.note(_consent(node.name), b"yes")
            return "a founding has begun"
        return None

    async def _join(self, view: View) -> str | None:
        node, system = self._node, view.system
        found = await asyncio.to_thread(data_folder.control, node.data)
        if found and not belonging.recorded(node.directory) and _consent(node.name) not in view.values:
            belonging.require(node.directory, found.system, "its disk")  # It is from before such records were kept.
        belonging.require(node.directory, system, "the one that the other nodes have")
        if await asyncio.to_thread(data_folder.is_empty, node.data):
            if not await self._is_led(view):  # Patroni would wait too, and then trust a disk that had turned up.
                return "its disk is empty, and is filled once another node leads"
            if giving_up.was_given_up(node, view):
                await asyncio.to_thread(giving_up.keep, node, view)
            return None
        if await asyncio.to_thread(half_rewound.is_spoilt, node.data):
            return await self._set_aside(view, "was being rewound")
        if flaw := self._flaw(found, view):
            if view.leader in (None, node.name) or view.last_primary != view.leader:
                return f"its disk {flaw}, and is left alone until another node leads"
            return await self._set_aside(view, flaw)
        mark = await asyncio.to_thread(mark_of, node, view, self._backed_up)
        if not await asyncio.to_thread(data_folder.holds_wal, node.data, mark):
            return await self._set_aside(view, "lacks writes that it once held")
        return await self._compare(view)

    async def _is_led(self, view: View) -> bool:
        """By another node. A lease outlives its holder."""
        leader = next((each for each in self._node.others if each.name == view.leader), None)
        return bool(leader and (word := await words.of(self._node, leader)) and word.leads)

    def _flaw(self, found: Control | None, view: View) -> str | None:
        if not found:
            return "cannot be read"
        if found.system != view.system:
            return f"is that of another catalogue, {found.system}"
        return "was given up when a successor was named" if giving_up.was_given_up(self._node, view) else None

    async def _compare(self, view: View) -> str | None:
        node = self._node
        if not (others := holders.other_holders(node, view)) or await asyncio.to_thread(holders.is_sealed, node, view):
            return None
        if not self._question or self._looks % _LOOKS_A_QUESTION == 0:
            latest = await holders.ask(self._consensus)
            self._question = self._question or latest
        own = await asyncio.to_thread(data_folder.end_of_wal, node.data) or WalEnd(0, 0)
        answers = holders.answers(node, view, self._question)
        ahead = {name: end for name, end in answers.items() if end and end > own}
        if ahead and node.name == view.last_primary:
            if not self._was_never_promoted(view, own, max(ahead.values())):
                return await self._set_aside(view, f"lacks writes that {min(ahead)} holds")
            if others <= answers.keys():
                return await self._hand_over(view, max(ahead, key=ahead.__getitem__), own.timeline)
        elif ahead.keys() & others:  # A primary is often ahead. This node is named again once it has caught up.
            [primary] = others
            if not view.leader and holders.lacks_room(primary, view):
                await self._borrow(own, ahead[primary])
            return f"{primary} has later writes, and must lead first"
        if silent := sorted(others - answers.keys()):
            return f"it was not stopped in good order, and must first compare its disk with {' and '.join(silent)}"
        return None

    async def _borrow(self, start: WalEnd, goal: WalEnd) -> None:
        if await lending.borrow(self._node, self._consensus, start, goal):
            log.warning("%s has taken later writes from a primary whose disk is full.", self._node.name)

    def _was_never_promoted(self, view: View, own: WalEnd, furthest: WalEnd) -> bool:
        """Patroni notes a new primary before it promotes it. Others may then be ahead with what nobody confirmed."""
        same_timeline = own.timeline == furthest.timeline
        return same_timeline and not view.synchronous and (self._node.data / "standby.signal").exists()

    async def _hand_over(self, view: View, successor: str, timeline: int) -> str:
        """That node has all that this disk has, and whatever it may have lost that any disk still holds."""
        await asyncio.to_thread(giving_up.keep, self._node, view)
        await self._consensus.name_successor(view, successor, timeline, to_follow=True)
        return f"{successor} has later writes, and must lead first"

    async def _set_aside(self, view: View, flaw: str) -> str:
        await asyncio.to_thread(giving_up.set_aside, self._node, view, flaw)
        return f"its disk {flaw}"


def _consent(name: str) -> str:
    return f"founders/{name}"
