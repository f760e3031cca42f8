"""Going on from the one node of a group that is left. See journal/take-over.md."""

import asyncio
import threading
import time
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from contextlib import asynccontextmanager, suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import asyncpg

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.db import verdicts
from kestrel.catalogue.db.fences import FENCE
from kestrel.catalogue.db.migrate import migrate, reach_from
from kestrel.catalogue.db.primary import Server, at_server
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.restoring import mending, taking_over
from kestrel.catalogue.views import feed
from kestrel.launcher.archive.folder import series_in
from kestrel.launcher.database import belonging, data_folder, founding
from kestrel.launcher.database.group import Group
from kestrel.launcher.database.postgres import connected
from kestrel.launcher.directory import cell_folder
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import eras, half_rewound, heirs, holes, last_contact, timelines, words
from kestrel.launcher.ha.eras import Era, Stage
from kestrel.launcher.ha.node import Address, Node
from kestrel.launcher.ha.words import Word
from kestrel.launcher.processes.roster import Roster, find_postmaster
from kestrel.launcher.restoring.comparison import Comparison, compare
from kestrel.model.errors import ServiceUnavailable

T = TypeVar("T")

_FAILED_STARTS = 5
_HELD_UP_BY_A_BRANCH = "SELECT true FROM pg_locks WHERE NOT granted AND 0 = ANY(pg_blocking_pids(pid))"
_TO_DECIDE = 10.0  # Seconds. A primary that has lost its standbys answers, and commits nothing.
_TO_NOTICE = 6.0  # Seconds, for the watchdog, if the others have only just gone.


class Survivor(NamedTuple):
    group: Group
    node: Node
    complete: bool
    finding: str  # What it holds, and how that is known.
    done: bool = False  # It has taken over, and nothing has been lost since.


def objection(node: Node, heard: dict[str, Word]) -> str | None:
    """Why this node must not take over. `heard` must have the others' ends."""
    era, called = eras.of(node).number, node.directory.program
    peers = {name: word for name, word in heard.items() if word.era >= era and word.has_copy}
    ahead = words.ahead_of(node, peers)
    # Of an interim whose heir is lost, one follower may take over although the other lives.
    managed = [word for word in peers.values() if word.managed]
    in_company = any(word.runs for word in managed) and find_postmaster(node.data)
    will_serve = sum(word.can_vote for word in managed) == len(node.others)
    if any(word.leads for word in peers.values()) or (not ahead and (in_company or will_serve)):
        return (
            f"another node still answers: {', '.join(map(called, peers))}. "
            "Two nodes need no take-over. If they do not serve, see docs/failover.md."
        )
    if ahead and peers[ahead[0]].end:
        return f"{called(ahead[0])} is up, and holds writes that {called(node.name)} lacks. Only it may take over."
    if ahead:
        return f"{called(ahead[0])} is up, and cannot say yet what it holds. Try again, or stop Kestrel on its machine."
    return None


async def last_objection(survivors: Sequence[Survivor]) -> str | None:
    """Examining them takes seconds, in which the others may have come back."""
    heard = await asyncio.gather(*(words.of_all_that_are_up(one.node) for one in survivors))
    return next(filter(None, map(objection, (one.node for one in survivors), heard)), None)


def examine(group: Group, node: Node, backups: Path | None, heard: dict[str, Word], *, stopped_first: bool) -> Survivor:
    """Changes nothing.

    Nothing here can show that a survivor is complete: it receives the same whether the others stop, or are cut off and
    work on. That takes the operator's word that they `stopped_first`, which all that the survivor knows must bear out.
    """
    name = node.directory.program(node.name)
    found, end = data_folder.control(node.data), data_folder.end_of_wal(node.data)
    is_own = found and belonging.recorded(node.directory) in (None, found.system)  # The folder may be new.
    if not found or not end or not is_own or half_rewound.is_spoilt(node.data):
        raise LaunchError(f"{name} has no whole copy of the catalogue in {node.data}. Restore a backup instead.")
    era = eras.of(node)
    if era.is_led_by(node) and (era.stage is Stage.BEGUN or _serves_as_heir(node, heard)):
        return Survivor(group, node, era.complete, f"{name} has already taken over.", done=True)
    end_of_wait = time.monotonic() + _TO_NOTICE
    while not (contact := last_contact.recorded(node)) and time.monotonic() < end_of_wait:
        time.sleep(0.1)
    when = contact and f"when it last heard from the others, at {datetime.fromtimestamp(contact.at, UTC):%F %T} UTC"
    reached = data_folder.last_commit(node.data)
    if later := _promptly(partial(_later_backup, backups and cell_folder(backups, group.cell), found.system, reached)):
        doubt = f"the backup in {later[1]} goes further, to {later[0]:%F %T} UTC, and can be restored afterwards"
    elif not contact:
        doubt = "it was not in touch with the others when they were lost"
    elif not contact.role:
        doubt = f"it was neither the primary nor the synchronous standby {when}"
    elif not data_folder.holds_wal(node.data, contact.mark):
        doubt = "its disk lacks writes that it once held"
    elif contact.paused:
        doubt = f"it was {contact.role} {when}, but then stood still for long enough to be replaced"
    elif not stopped_first:
        doubt = f"it was {contact.role} {when}, but they may have worked on without it"
    else:
        holds = "By your word they stopped then, so it has every acknowledged write"
        return Survivor(group, node, True, f"{name} was {contact.role} {when}. {holds}.")
    current = contact.at if contact and contact.role else timelines.last_current(node, end.timeline)
    reached = min(reached, datetime.fromtimestamp(current, UTC)) if reached and current else None
    lacks = f"what was acknowledged after {reached:%F %T} UTC" if reached else "the last acknowledged writes"
    return Survivor(group, node, False, f"{name} may lack {lacks}: {doubt}.")


def _serves_as_heir(node: Node, heard: dict[str, Word]) -> bool:
    """A follower that answers may still confirm nothing, as when its disk is full."""

    async def commits() -> bool:
        with suppress(*words.SERVER_ERRORS):
            async with asyncio.timeout(_TO_DECIDE), connected(node.admin_url(node.address)) as connection:
                await connection.execute(FENCE)
                return True
        return False

    return not heirs.hindrance(node, heard) and (not eras.of(node).paired or asyncio.run(commits()))


def _promptly(read: Callable[[], T]) -> T | None:
    """The backup's folder may be a mount of the lost site, and hang for ever."""
    answers: list[T] = []
    reading = threading.Thread(target=lambda: answers.append(read()), daemon=True)
    reading.start()
    reading.join(10)
    return next(iter(answers), None)


def _later_backup(folder: Path | None, system: str, reached: datetime | None) -> tuple[datetime, Path] | None:
    """Each cut was acknowledged, and is followed by a commit."""
    with suppress(OSError):
        own = [one for one in (series_in(folder) if folder else []) if one.name.endswith(f"-{system}")]
        cuts = [(cut.at, series.root) for series in own for cut in series.cuts()]
        return max((cut for cut in cuts if reached and cut[0] > reached), default=None)
    return None


def begin(survivor: Survivor, *, trusted: bool, one_disk: bool) -> None:
    """The supervisor does the rest, also if it is stopped and started meanwhile."""
    node, before = survivor.node, eras.of(survivor.node)
    if not survivor.done:
        number = max(before.number + 1, int(time.time()))  # So two take-overs that know nothing of each other differ.
        era = Era(number, node.name, complete=survivor.complete, trusted=trusted, one_disk=one_disk)
        eras.enter(node, era, Stage.BEGUN)
    elif one_disk:
        eras.amend(node, before, one_disk=True)


def awaits_replacement(survivor: Survivor) -> bool:
    era = eras.of(survivor.node)
    return not (era.paired or era.one_disk)


async def wait_until_serving(survivor: Survivor, say: Callable[[str], None]) -> None:
    node, program = survivor.node, survivor.node.directory.program(survivor.node.name, "patroni")
    log, restarts = node.directory.log(program), Roster.load(node.directory).entries[program].restarts
    (node.directory.holds / program).unlink(missing_ok=True)

    async def serving() -> None:
        while eras.of(node).stage is Stage.BEGUN:
            await asyncio.sleep(0.1)
        await founding.system_of(node.admin_url(node.address))

    waiting, seconds = asyncio.create_task(serving()), 0
    while not (await asyncio.wait([waiting], timeout=1))[0]:
        running = Roster.load(node.directory)
        if not running.find_supervisor():
            raise LaunchError("Kestrel was stopped on this machine. The take-over goes on when it is started.")
        if running.entries[program].restarts > restarts + _FAILED_STARTS:
            raise LaunchError(f"The server does not start, and is tried again and again. {log} says why.")
        if (seconds := seconds + 1) % 20 == 0:
            say(f"Still waiting for the server. Its log is {log}.")


async def protect(group: Group, node: Node, private: Address) -> None:
    """What must be in force before the first call is served."""
    url = at_server(group.url, Server(private.host, private.postgres))
    while True:
        protecting = asyncio.create_task(_protect(group, node, private, url))
        try:
            async with connected(url) as watching:
                while not protecting.done() and not await watching.fetchval(_HELD_UP_BY_A_BRANCH):
                    await asyncio.wait([protecting], timeout=0.2)
        finally:
            protecting.cancel()
            await asyncio.wait([protecting])
        held_up = protecting.cancelled() or isinstance(protecting.exception(), ServiceUnavailable)  # As a migration is.
        if not (held_up and await _end_crossings(node, url)):
            return protecting.result()


async def _end_crossings(node: Node, url: str) -> bool:
    """Returns whether there were any. No steward can reach this server, and a leader may await its own take-over.

    A branch whose leader cannot decide it is given up. The cell then lacks a write, and is mended as after a restore.
    """
    async with connected(url) as own:
        others = reach_from(url, own)

        @asynccontextmanager
        async def reach(cell: int) -> AsyncIterator[asyncpg.Connection]:
            if cell == node.directory.cell:
                yield own
                return
            async with asyncio.timeout(_TO_DECIDE), others(cell) as leader:
                if await leader.fetchval("SELECT restored_with IS NOT NULL FROM this_cell"):
                    raise ConnectionError("it has gone back itself")
                yield leader

        silent = set[int]()
        for branch in (branches := await verdicts.prepared(own)):
            if branch.leader not in silent:
                with suppress(*words.SERVER_ERRORS):
                    await verdicts.settle(reach, branch)
                    continue
            silent.add(branch.leader)
            if (era := eras.of(node)).complete:  # Then nobody was told of that write, so it undid and revoked nothing.
                eras.amend(node, era, complete=False, trusted=True)
            await verdicts.conclude(own, branch, commit=False)
    return bool(branches)


async def _protect(group: Group, node: Node, private: Address, url: str) -> None:
    era = eras.of(node)
    if await holes.may_have_one(node.admin_url(private)):  # The others will be clones of this one.
        await holes.conclude(node.admin_url(private))
    await migrate(url)
    async with connected(url) as connection:
        reached = await connection.fetchval("SELECT reading FROM clock")

    async def work(tx: Tx) -> None:
        if not tx.grid.cells or (era.complete and not group.cell):
            await taking_over.claim(tx)
        if not era.complete:
            await feed.restart(tx)
            await taking_over.doubt(tx, era.number, reached, trusted=era.trusted)

    with mending.opened(url) as db:
        await db.run(work, long=True)
    if not era.complete:  # The backup may have cuts that this server lacks, and would then refuse it for a stranger.
        with suppress(asyncpg.UndefinedTableError):
            async with connected(node.admin_url(private)) as admin:
                await admin.execute("UPDATE backup_series SET inherited = true")


async def finish(
    groups: Sequence[Group], taken: Collection[int], waiting: Collection[int] = ()
) -> Comparison | list[int]:
    """What needs other cells. Returns those that commit nothing, such as those `waiting` for a replacement.

    Their own take-over, or `kestrel recover`, will then finish it.
    """

    async def answers(group: Group) -> bool:
        if group.cell in waiting:
            return False
        with suppress(TimeoutError), mending.opened(group.url) as db:
            await asyncio.wait_for(db.await_fence(), 10)
            return True
        return False

    silent = [cell for cell, heard in enumerate(await asyncio.gather(*map(answers, groups))) if not heard]
    if 0 not in (*taken, *silent):
        with mending.opened(groups[0].url) as first:
            if not await first.read(mending.closure):
                await first.run(taking_over.claim)
                if not silent:
                    await grid_changes.spread(first)
    return silent or await compare(groups[0].url, groups[0].directory)
