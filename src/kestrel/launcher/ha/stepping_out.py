"""A node that is sick but alive kills its own servers, and keeps them down until it is well.

The other two then see a dead machine, which they survive in seconds and without losing a write. Nothing from the first
slow sync to the failover waits for the disk.
"""

import asyncio
import fcntl
import logging
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import timedelta
from functools import partial

import psutil

from kestrel.decisions.nodes.fitness import (
    BEAT,
    FEEDS_NOBODY,
    OUT_OF_REACH,
    Complaint,
    DiskTrend,
    can_carry_on,
    flaw_of_primary,
    has_cause_to_complain,
    is_far_behind,
)
from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.disk_probe import DiskProbe
from kestrel.launcher.ha.node import Node
from kestrel.launcher.ha.node_reports import NodeReports
from kestrel.launcher.ha.succession import successor_of_unfollowed
from kestrel.launcher.processes import roster

log = logging.getLogger(__name__)

_SICK_DISK = "its disk has hung or slowed to a crawl"
_UNFOLLOWED = "neither standby has been able to follow it since its promotion"
_SECOND = int(1 / BEAT)  # These are all in beats.
_FAILOVER = 10 * _SECOND  # If the other two have not settled after so long, a sick node is better than none.
# For which the disk must be quick before the node returns. Its rewind would slow a new primary that is catching up.
_FIRST_REST, _LONGEST_REST = 15 * _SECOND, 120 * _SECOND
_TO_FOLLOW = 30 * _SECOND  # With both standbys running. Giving up costs a clone.
_FORGIVEN_AFTER = 60 * _SECOND


async def wait_until_in(node: Node) -> None:
    """For the supervisor. The watchdog holds a lock while the node is out, so a dead one keeps nothing down."""
    with suppress(FileNotFoundError), node.file("joined").open() as file:
        while True:
            with suppress(BlockingIOError):
                return fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            await asyncio.sleep(BEAT)


def _complaint_key(view: View) -> str:
    return f"complaints/{view.last_primary}/{view.synchronous}"


class SteppingOut:
    def __init__(self, node: Node, patience: timedelta, consensus: Consensus, view: Callable[[], View]) -> None:
        self._node, self._consensus, self._view = node, consensus, view
        self._patience = max(_SECOND, int(patience.total_seconds() / BEAT))
        self._probe, self._disk = DiskProbe(node.data), DiskTrend(self._patience)
        self.reports = NodeReports(node, lambda: self._disk.quick, lambda: view().synchronous)
        self._processes: dict[str, psutil.Process | None] = {}
        self._beats = 0
        self._succession: Callable[[], Awaitable[bool]] | None = None
        self._replicating_at = -math.inf  # Both others. A sick primary may have stopped feeding them by now.

    async def run(self) -> None:
        await asyncio.gather(self.reports.run(), self._find_processes(), self._complain(), self._judge())

    async def _complain(self) -> None:
        """Through etcd. A primary that reaches that takes back each lease that is ended, and may reach no server."""
        while True:
            await asyncio.sleep(2 * BEAT)
            view, reports = self._view(), dict(self.reports.latest)
            if view.synchronous == self._node.name and view.last_primary:
                primary, own = reports.pop(view.last_primary, None), reports.pop(self._node.name, None)
                if has_cause_to_complain(primary, own, next(iter(reports.values()), None)):
                    with suppress(Unanswered):
                        await self._consensus.note(_complaint_key(view), b"out of reach")

    async def _find_processes(self) -> None:
        def find() -> dict[str, psutil.Process | None]:
            entries = roster.Roster.load(self._node.directory).entries
            named = partial(self._node.directory.program, self._node.name)
            programs = {role: entries.get(named(role)) for role in ("patroni", "etcd")}
            found = {role: entry.find() if entry else None for role, entry in programs.items()}
            return found | {"postgres": roster.find_postmaster(self._node.data)}

        while True:
            self._processes = await asyncio.to_thread(find)
            await asyncio.sleep(1)

    async def _judge(self) -> None:
        while not self._node.file("joined").exists():
            await asyncio.sleep(BEAT)
        rest, back_at = _FIRST_REST, -math.inf
        with self._node.file("joined").open() as lock:
            while True:
                reason = await self._await_reason()
                rest = _FIRST_REST if self._beats - back_at > _FORGIVEN_AFTER else min(2 * rest, _LONGEST_REST)
                fcntl.flock(lock, fcntl.LOCK_EX)
                for role, process in self._processes.items():
                    # A leader with a slow disk or a bad link holds up all of etcd.
                    if process and (role != "etcd" or reason in (_SICK_DISK, FEEDS_NOBODY)):
                        roster.kill(process)
                await asyncio.gather(
                    asyncio.to_thread(log.warning, "%s steps out, because %s.", self._node.name, reason),
                    self._give_up_lease(),
                    self._rest(rest),
                )
                fcntl.flock(lock, fcntl.LOCK_UN)
                log.warning("%s steps in again.", self._node.name)
                back_at = self._beats

    async def _beat(self) -> bool:
        """Whether the other two are up, and have quick disks."""
        await asyncio.sleep(BEAT)
        self._beats += 1
        self._disk.note(self._probe.sample())
        others = [self.reports.latest.get(other.name) for other in self._node.others]
        able = can_carry_on(others)
        if all(other.replicating if other else able for other in others):
            self._replicating_at = self._beats
        return able

    async def _await_reason(self) -> str:
        flawed, patience = 0, max(self._patience - _SECOND, 2 * _SECOND)  # It takes a second to miss a caller.
        complaint, unfollowed, self._succession = Complaint(patience), 0, None
        while True:
            able, view = await self._beat(), self._view()
            if complaint.stands(self._latest_complaint(view)):
                return OUT_OF_REACH
            unfollowed = unfollowed + 1 if able and self._is_unfollowed(view) else 0
            due = unfollowed >= _TO_FOLLOW and not unfollowed % _SECOND
            if due and not view.about_to_be_cloned and (successor := await successor_of_unfollowed(self._node)):
                self._succession = partial(self._consensus.name_successor, view, *successor)
                return _UNFOLLOWED
            flaw = self._flaw_as_primary(view)
            flawed = flawed + 1 if flaw else 0
            # Standbys that have only just started get longer to connect.
            never_fed = flaw == FEEDS_NOBODY and flawed >= _FAILOVER and self._could_follow_successor()
            dispensable = able and (never_fed or self._beats - self._replicating_at < _FAILOVER)
            if not dispensable or not view.leader or (view.leader == self._node.name and not view.synchronous):
                continue
            if self._disk.sick:
                return _SICK_DISK
            relay_due = flaw == FEEDS_NOBODY and self._one_is_far_behind()
            if flaw and flawed >= (max(patience, _FAILOVER) if relay_due else patience):
                return flaw

    def _is_unfollowed(self, view: View) -> bool:
        others = [self.reports.latest.get(other.name) for other in self._node.others]
        alone = view.leader == view.last_primary == self._node.name and not view.synchronous
        return alone and all(other and other.has_room and not other.replicating for other in others)

    def _could_follow_successor(self) -> bool:
        return all(report.reaches_successor for report in self.reports.latest.values())

    def _latest_complaint(self, view: View) -> int | None:
        """A server that is still starting is out of everyone's reach."""
        own = self.reports.latest.get(self._node.name)
        if view.last_primary == self._node.name and view.synchronous and own and own.replicating:
            return view.revisions.get(_complaint_key(view), 0)
        return None

    def _flaw_as_primary(self, view: View) -> str | None:
        reports = dict(self.reports.latest)
        own, successor = reports.pop(self._node.name, None), reports.pop(view.synchronous or "", None)
        if view.last_primary == self._node.name and own and successor:  # It takes back a lease that was ended.
            return flaw_of_primary(own, successor, next(iter(reports.values()), None))
        return None

    async def _give_up_lease(self) -> None:
        """The standby would end it too, but later: a server that hangs in the kernel refuses no connections."""
        if (view := self._view()).leader == self._node.name:
            for _ in range(_FAILOVER):  # Our etcd member may have been the leader, so a request may be lost.
                with suppress(Unanswered, TimeoutError):
                    if self._succession:  # It fails if a standby was named meanwhile. The successor ends the lease.
                        await self._succession()
                        return
                    async with asyncio.timeout(2 * BEAT):
                        await self._consensus.end_lease(view, futile=True)
                    return
                await asyncio.sleep(BEAT)

    async def _rest(self, beats: int) -> None:
        """It is cut short if the other two do not manage, and at once if they fail later and our disk is of use."""
        well, missed, settled, began = 0, 0, False, self._beats
        while well < beats and missed < (_SECOND if settled and well else _FAILOVER):
            managing = await self._beat() and self._view().leader not in (None, self._node.name)
            settled, missed = settled or managing, 0 if managing else missed + 1
            well = well + 1 if self._disk.quick else 0
            if self._beats - max(began, self._replicating_at) >= _FAILOVER:  # One may lead, but it commits nothing.
                return
            if well and self._is_needed_to_confirm():
                return

    def _is_needed_to_confirm(self) -> bool:
        """A third node that is being fed may still take minutes to catch up."""
        view = self._view()
        return not view.synchronous and view.last_primary not in (None, self._node.name) and self._one_is_far_behind()

    def _one_is_far_behind(self) -> bool:
        others = [report for name, report in self.reports.latest.items() if name != self._node.name]
        return any(is_far_behind(report, others) for report in others)
