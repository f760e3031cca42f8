"""Runs beside each catalogue node, and does what Patroni does not.

It ends the lease of a primary that has gone silent, long before the lease would run out. That can lose no write,
for the same reason that an expiry cannot: the old primary commits nothing without this very standby.
It has its standby cloned again when the WAL that it needs is gone, or it cannot start.
It has a primary whose disk is full step down, and ends those of its node's processes that are stuck.
It speaks for its node's disk, sees to the succession, and takes its own node out while that is sick.
"""

import asyncio
import logging
import subprocess
import time
from contextlib import suppress
from datetime import timedelta
from typing import Any

import aiohttp
import asyncpg

from kestrel.decisions.nodes.fitness import BEAT
from kestrel.launcher.database import belonging, data_folder
from kestrel.launcher.database.stalls import Stillness
from kestrel.launcher.ha import (
    eras,
    etcd_lead,
    holders,
    last_contact,
    lending,
    relaying,
    replaying,
    stuck,
    switch_over,
    timelines,
    words,
)
from kestrel.launcher.ha.consensus import Consensus, Unanswered, View
from kestrel.launcher.ha.copying import copies_into
from kestrel.launcher.ha.node import Address, Node, ask_patroni
from kestrel.launcher.ha.node_reports import NodeReports
from kestrel.launcher.ha.placing import Placing
from kestrel.launcher.ha.stepping_out import SteppingOut
from kestrel.launcher.ha.succession import may_be_handed_over, name_successor_if_due
from kestrel.launcher.processes import roster

log = logging.getLogger(__name__)

_REFUSAL = 1.0  # The seconds of silence for which a refused connection counts: that server is not slow but dead.
_STRANDED_LOOKS = 30  # A second apart.
_SLOW_LOOKS = 1800  # If it has the WAL. A fresh clone on a slow disk may spend minutes on one segment.
_ANNOUNCED_LOOKS = 10
_TO_GIVE_WAY = 10.0
_FAILED_STARTS = 6  # In a row, some seconds apart.
_LOOKS_WITHOUT_SERVER = 30  # While Patroni tries to start one.


async def watch(node: Node, silence: timedelta, standby_silence: timedelta, role: str, api_urls: list[str]) -> None:
    if not eras.is_whole(node):
        await asyncio.gather(words.keep_learning(node), stuck.end_senders_and_commits(node))
    patience = last_contact.Patience(silence.total_seconds(), standby_silence.total_seconds())
    async with node.session() as session:
        watchdog = _Watchdog(node, session)
        stepping_out = SteppingOut(node, silence, Consensus(session, node.others), lambda: watchdog.view)
        await asyncio.gather(
            words.keep_learning(node),
            watchdog.follow_etcd(),
            watchdog.contact.run(stepping_out.reports.latest, patience),
            timelines.keep_noting(node, lambda: (watchdog.view, watchdog.viewed_at)),
            watchdog.speak_for_disk(),
            watchdog.depose_silent_primary(silence),
            watchdog.rescue_stranded_standby(),
            watchdog.rescue_broken_standby(),
            watchdog.end_announcements(),
            watchdog.step_down_when_full(stepping_out.reports),
            watchdog.give_way_when_full(stepping_out.reports),
            stuck.end_stuck_processes(node, watchdog.leader_now),
            stepping_out.run(),
            switch_over.when_asked(node, Consensus(session, node.group), lambda: watchdog.view),
            relaying.catch_up_from_standby(node, stepping_out.reports, lambda: watchdog.view),
            etcd_lead.keep_away(node, session, stepping_out.reports, lambda: watchdog.view),
            Placing(node, session, stepping_out.reports, lambda: watchdog.view).run(role, api_urls),
        )


class _Watchdog:
    def __init__(self, node: Node, session: aiohttp.ClientSession) -> None:
        self._node = node
        self._session = session
        self._consensus = Consensus(session, node.group)
        self.view, self.viewed_at = View(), 0.0
        self.contact = last_contact.Recorder(node, Consensus(session, [node.address]))
        self._view_is_fresh = False
        self._silent_beats = self._refusals = 0
        self._cannot_start = False

    async def follow_etcd(self) -> None:
        listening: asyncio.Task[None] | None = None
        while True:
            began = time.time()
            try:
                before, self.view = self.view, await self._consensus.view()
            except Unanswered:
                self._view_is_fresh = False
            else:
                self._view_is_fresh, self.viewed_at = True, began
                if self.view.revisions.get("leader") != before.revisions.get("leader"):
                    if listening:
                        listening.cancel()
                    self._silent_beats = self._refusals = 0
                    listening = asyncio.create_task(self._listen(leader)) if (leader := self._leader()) else None
            self.contact.note(self.view if self._view_is_fresh else None, began)
            await asyncio.sleep(1)

    async def speak_for_disk(self) -> None:
        node, consensus, lent = self._node, self._consensus, 0
        while True:
            await asyncio.sleep(BEAT)
            view, broken = self.view, self._cannot_start
            try:
                await holders.answer_if_asked(node, consensus, view, cannot_start=broken)
                lent = await lending.lend_if_asked(node, consensus, view, lent)
                await name_successor_if_due(node, self._session, consensus, view, cannot_start=broken)
            except Unanswered:
                continue
            except (OSError, subprocess.SubprocessError) as error:
                log.warning("Cannot tell what the disk of %s holds: %s", node.name, error)
            await asyncio.sleep(1 - BEAT)

    async def depose_silent_primary(self, silence: timedelta) -> None:
        asking: asyncio.Task[dict[str, Any]] | None = None
        attempts: set[asyncio.Task[None]] = set()  # One that meets etcd's own election is lost, so none is waited for.
        while True:
            await asyncio.sleep(BEAT)
            self._silent_beats += 1
            view, silent, leader = self.view, self._silent_beats * BEAT, self._leader()
            if not leader or view.synchronous != self._node.name or silent <= 2 * BEAT:
                asking = None
                continue
            asking = asking or asyncio.create_task(ask_patroni(self._session, leader, "GET", "patroni"))
            if silent + self._refusals * _REFUSAL > silence.total_seconds():
                futile = bool(self._refusals) or (asking.done() and not asking.result())
                attempts.add(attempt := asyncio.create_task(self._end_lease(view, silent, futile)))
                attempt.add_done_callback(attempts.discard)

    async def _end_lease(self, view: View, silent: float, futile: bool) -> None:
        with suppress(Unanswered):  # No fresh look first: reads can stall for seconds after etcd's own election.
            if await self._consensus.end_lease(view, futile=futile):
                log.warning("%s has been silent for %.1f s, so its lease was ended.", view.leader, silent)

    async def rescue_stranded_standby(self) -> None:
        """Cloning begins by removing the disk, so it waits while that may be what the catalogue goes on from."""
        last_position, looks, needed_at = None, 0, 0
        while True:
            await asyncio.sleep(1)
            position = await self._stranded_at()
            looks = looks + 1 if position is not None and position == last_position else 0
            last_position = position
            if not looks or await may_be_handed_over(self._node, self._session, self.view):
                needed_at = looks
            if needed_at and looks == _STRANDED_LOOKS:
                log.warning("%s cannot catch up with a primary that answers, which may hand over.", self._node.name)
            slow = looks and replaying.has_more_to_replay(self._node.data)
            if looks >= min(_SLOW_LOOKS if slow else needed_at + _STRANDED_LOOKS, _SLOW_LOOKS):
                await self._clone_again("cannot catch up with a primary that answers")
                looks = 0

    async def rescue_broken_standby(self) -> None:
        """One that was copied from a primary just before that was deposed can never become consistent."""
        starts: set[int] = set()
        serverless, leader = 0, None
        while True:
            await asyncio.sleep(1)
            state = (await ask_patroni(self._session, self._node.address, "GET", "patroni")).get("state")
            before, leader = leader, self.view.leader
            # With a new leader to follow, or to be rewound from, it gets new tries.
            if state in ("running", "creating replica") or (leader != before and self._leader()):
                starts.clear()
                serverless = 0
            elif not self._node.disk_is_full:
                with suppress(OSError):  # PostgreSQL writes this file at each start, unless it fails early.
                    starts.add((self._node.data / "postmaster.opts").stat().st_mtime_ns)
                with suppress(OSError, subprocess.SubprocessError):
                    serverless += await asyncio.to_thread(self._failed_to_start, state)
            self._cannot_start = len(starts) > _FAILED_STARTS or serverless > _LOOKS_WITHOUT_SERVER
            if self._cannot_start and self._is_spare():
                await self._clone_again("fails each time that it starts")
                starts.clear()
                serverless = 0

    def _failed_to_start(self, state: str | None) -> bool:
        """Patroni does not even try a disk that it cannot read."""
        data = self._node.data
        if not state or data_folder.is_empty(data) or roster.find_postmaster(data) or copies_into(data):
            return False
        return state in ("starting", "start failed") or not data_folder.control(data)

    async def _clone_again(self, reason: str) -> None:
        with suppress(Unanswered):
            if self._is_spare() and await self._consensus.announce_clone(self.view, self._node.name):
                log.warning("%s %s: cloning it again.", self._node.name, reason)
                await ask_patroni(self._session, self._node.address, "POST", "reinitialize", {"force": True})

    async def end_announcements(self) -> None:
        """Once Patroni has had time to act on one, the disk speaks for itself again."""
        node, announced = self._node, Stillness[int](_ANNOUNCED_LOOKS)
        while True:
            await asyncio.sleep(1)
            view = self.view
            counts = node.name in view.about_to_be_cloned and (
                not await asyncio.to_thread(roster.find_postmaster, node.data)  # Its Patroni may wait for a leader.
                or await ask_patroni(self._session, node.address, "GET", "patroni")
            )
            if announced.among([view.announced_at(node.name)] if counts else []):
                with suppress(Unanswered):
                    await self._consensus.end_announcement(view, node.name)

    def _is_spare(self) -> bool:
        """Whether another node leads our own catalogue and answers, and no commit depends on us."""
        view = self.view
        if not self.leader_now() or self._silent_beats * BEAT > 1 or view.last_primary != view.leader:
            return False
        return view.synchronous != self._node.name and belonging.recorded(self._node.directory) == view.system

    async def step_down_when_full(self, reports: NodeReports) -> None:
        """Only for a standby that has room, so that three full nodes do not pass the lead round."""
        while True:
            await asyncio.sleep(1)
            view = self.view
            successor = reports.latest.get(view.synchronous or "")
            if view.leader == self._node.name and successor and successor.has_room and self._node.disk_is_full:
                log.warning("The disk of %s is full, so it hands over to %s.", view.leader, view.synchronous)
                roles = {"leader": view.leader, "candidate": view.synchronous}
                await ask_patroni(self._session, self._node.address, "POST", "switchover", roles)

    async def give_way_when_full(self, reports: NodeReports) -> None:
        """A full primary can hand over only to its synchronous standby. Patroni names another for a restart."""
        while True:
            await asyncio.sleep(1)
            view, node = self.view, self._node
            primary = reports.latest.get(view.leader or "")
            if view.synchronous != node.name or not primary or primary.has_room or not node.disk_is_full:
                continue
            if any(report.has_room and report.replicating for report in reports.latest.values()):
                log.warning("%s is as full as %s, so it gives way to the other standby.", node.name, view.leader)
                await ask_patroni(self._session, node.address, "POST", "restart", {"role": "replica"})
                await asyncio.sleep(_TO_GIVE_WAY)

    async def _stranded_at(self) -> int | str | None:
        """Our position in the WAL, if we are a standby that nothing depends on and that is not being fed."""
        if not self._is_spare():
            return None
        status = await ask_patroni(self._session, self._node.address, "GET", "patroni")
        if status.get("state", "starting") == "starting":  # Until it is consistent, Patroni is slow to say even that.
            segment = replaying.unfed_segment(self._node.data)
            return segment and segment[8:]  # It may try one timeline after another.
        if status.get("state") != "running" or status.get("replication_state") == "streaming":
            return None
        position: int | None = status.get("xlog", {}).get("replayed_location")
        return position

    def leader_now(self) -> Address | None:
        """The other node that leads, unless etcd is silent."""
        return self._leader() if self._view_is_fresh else None

    def _leader(self) -> Address | None:
        """The holder of the lease, unless that is us."""
        return next((address for address in self._node.others if address.name == self.view.leader), None)

    async def _listen(self, primary: Address) -> None:
        while True:
            with suppress(OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError):
                connection = await self._connect(primary)
                try:
                    while True:
                        await connection.execute("SELECT", timeout=10)
                        self._silent_beats = self._refusals = 0
                        await asyncio.sleep(BEAT)
                finally:
                    connection.terminate()
            await asyncio.sleep(BEAT)

    async def _connect(self, primary: Address) -> asyncpg.Connection:
        try:
            return await asyncpg.connect(self._node.admin_url(primary), timeout=3)
        except ConnectionRefusedError:
            self._refusals += 1
            raise
