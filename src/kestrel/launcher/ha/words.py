"""What the nodes say to each other when etcd cannot be asked, or cannot be believed.

A node's PostgreSQL speaks for it. While it has no Patroni, it also answers at Patroni's port, so one that waits is
never taken for one that is down.
"""

import asyncio
import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

import aiohttp
import asyncpg
import msgspec
from aiohttp import web

from kestrel.catalogue.db.primary import ERA, MANAGED
from kestrel.launcher.database import belonging, data_folder
from kestrel.launcher.database.data_folder import WalEnd
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import eras, etcd_log, half_rewound
from kestrel.launcher.ha.eras import Era, Stage
from kestrel.launcher.ha.node import Address, Node, ask_patroni
from kestrel.launcher.processes import roster

log = logging.getLogger(__name__)

SERVER_ERRORS = (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError)
_PATIENCE = 4.0
_FOR_A_SLOW_DISK = 30.0
_SAYS = f"""SELECT {ERA} AS era, current_setting('kestrel.heir', true) AS heir, {MANAGED} AS managed,
    current_setting('kestrel.hosts', true) AS hosts, NOT pg_is_in_recovery() AS leads"""
_END = """SELECT max(('0x' || left(name, 8))::bigint), CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn()
        ELSE greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) END
    FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$'"""


class Word(msgspec.Struct, frozen=True):
    """What a node says of itself."""

    era: int
    heir: str
    hosts: str  # Of its group.
    managed: bool  # By Patroni, so the era's interim is over.
    has_copy: bool = True  # Of the catalogue, as it is in that era.
    end: WalEnd | None = None  # Of that copy, if it was asked for and can be told.
    runs: bool = False  # Its server does,
    leads: bool = False  # as a primary.
    can_vote: bool = True  # In an etcd that knows the catalogue.
    blank: bool = False  # Its etcd member may start, and has no log. Its server cannot tell.


def has_copy(node: Node) -> bool:
    era, data = eras.of(node), node.data
    if era.stage is not Stage.WHOLE and not era.is_led_by(node) and not era.settings_in(data).exists():
        return False
    with suppress(LaunchError):  # It is being rewound.
        found = None if data_folder.is_empty(data) or half_rewound.is_spoilt(data) else data_folder.control(data)
        return bool(found and belonging.recorded(node.directory) in (None, "", found.system))
    return False


def _own(node: Node, with_end: bool) -> Word:
    era, copy = eras.of(node), has_copy(node)
    end = data_folder.end_of_wal(node.data) if copy and with_end else None
    blank = era.stage in (Stage.GATHERED, Stage.WHOLE) and not etcd_log.exists(node)
    copy = bool(end) if with_end else copy
    votes = etcd_log.can_vote(node) and belonging.recorded(node.directory) is not None
    return Word(era.number, era.heir, node.hosts, era.stage is Stage.WHOLE, copy, end, can_vote=votes, blank=blank)


@asynccontextmanager
async def answering(node: Node, *, for_etcd: bool = False) -> AsyncIterator[None]:
    """Each answer is read from the disk as it is then. Whoever asks for Patroni is told that there is none."""

    async def answer(request: web.BaseRequest) -> web.Response:
        response = web.Response(status=404)
        if request.path in ("/word", "/word/end"):
            word = await asyncio.to_thread(_own, node, request.path == "/word/end")
            response = web.json_response(body=msgspec.json.encode(word))
        response.force_close()  # A connection that is just being made outlives this, and would never reach Patroni.
        return response

    await (runner := web.ServerRunner(web.Server(answer, access_log=None), shutdown_timeout=0.1)).setup()
    try:
        port = node.address.etcd_peer if for_etcd else node.address.patroni
        await web.TCPSite(runner, node.bind, port, ssl_context=node.tls(server=True)).start()
        yield
    finally:
        await runner.cleanup()


async def of(node: Node, other: Address, *, with_end: bool = False) -> Word | None:
    with suppress(*SERVER_ERRORS):
        connection = await asyncpg.connect(node.admin_url(other), timeout=_PATIENCE)
        try:
            return await _of_server(connection, with_end)
        finally:
            connection.terminate()
    async with node.session() as session:
        return await _of_machine(session, other, with_end)


async def of_others(node: Node, *, with_end: bool = False) -> dict[str, Word]:
    """Of those that answer."""

    words = await asyncio.gather(*(of(node, other, with_end=with_end) for other in node.others))
    return {other.name: word for other, word in zip(node.others, words, strict=True) if word}


async def of_all_that_are_up(node: Node) -> dict[str, Word]:
    """With their ends, for a take-over. Showing a certificate needs no disk, so a slow node does not pass for down."""

    async def ask(other: Address) -> Word | None:
        word, is_up = await asyncio.gather(of(node, other, with_end=True), _shows_certificate(node, other))
        if word or not is_up:
            return word
        async with node.session(_FOR_A_SLOW_DISK) as session:
            word = await _of_machine(session, other, with_end=True)
        return word or Word(eras.of(node).number, "", node.hosts, managed=False)

    words = await asyncio.gather(*map(ask, node.others))
    return {other.name: word for other, word in zip(node.others, words, strict=True) if word}


async def _shows_certificate(node: Node, other: Address) -> bool:
    with suppress(OSError):
        opening = asyncio.open_connection(other.host, other.patroni, ssl=node.tls())
        (await asyncio.wait_for(opening, _PATIENCE))[1].transport.abort()
        return True
    return False


async def are_blank(node: Node, others: list[Address]) -> bool:
    """Whether each waits to found the same etcd as this node. A member with no log answers at its own port."""
    members = [msgspec.structs.replace(other, patroni=other.etcd_peer) for other in others]
    async with node.session() as session:
        words = await asyncio.gather(*(_of_machine(session, member) for member in members))
    return all(word and word.blank and word.era == eras.of(node).number for word in words)


async def _of_server(connection: asyncpg.Connection, with_end: bool = False) -> Word:
    [row] = await connection.fetch(_SAYS, timeout=_PATIENCE)
    end = WalEnd(*(await connection.fetch(_END, timeout=_PATIENCE))[0]) if with_end else None
    return Word(**dict(row), end=end, runs=True)


async def _of_machine(session: aiohttp.ClientSession, other: Address, with_end: bool = False) -> Word | None:
    """Patroni answers any question with its status. That has the era as tags, but not where the WAL ends."""
    said = await ask_patroni(session, other, "GET", "word/end" if with_end else "word")
    if hosts := (tags := said.get("tags", {})).get("kestrel.hosts"):
        copy = said.get("role") != "uninitialized" and said.get("state") != "creating replica"
        leads = (said.get("role"), said.get("state")) == ("primary", "running")
        return Word(int(tags.get("kestrel.era", 0)), tags.get("kestrel.heir", ""), hosts, True, copy, leads=leads)
    return msgspec.convert(said, Word) if "era" in said else None


def ahead_of(node: Node, words: dict[str, Word]) -> list[str]:
    """Those that hold writes which this node's disk lacks, or cannot say that they do not."""
    era, end = eras.of(node).number, data_folder.end_of_wal(node.data) if has_copy(node) else None

    def is_ahead(word: Word) -> bool:
        if word.era != era:
            return word.era > era
        if not word.end or not end:
            return True
        if word.end.timeline != end.timeline:
            return word.end > end
        return word.end > end and not data_folder.holds_wal(node.data, word.end.position)  # It may lie in a record.

    return [name for name, word in words.items() if word.has_copy and is_ahead(word)]


async def learn(node: Node) -> None:
    """Before a machine first starts its server, since two old nodes would be enough to serve."""
    for word in (await of_others(node)).values():
        _heed(node, word)


async def keep_learning(node: Node) -> None:
    async def heed(word: Word | None) -> None:
        if word and word.era:  # In a thread, since the watchdog must not wait for a disk.
            with suppress(OSError):
                await asyncio.to_thread(_heed, node, word)
        await asyncio.sleep(1)

    async def listen(other: Address) -> None:
        while True:
            with suppress(*SERVER_ERRORS):
                connection = await asyncpg.connect(node.admin_url(other), timeout=_PATIENCE)
                try:
                    while True:
                        await heed(await _of_server(connection))
                finally:
                    connection.terminate()
            await heed(await _of_machine(session, other))

    async with node.session() as session:
        await asyncio.gather(*map(listen, node.others))


def _heed(node: Node, word: Word) -> None:
    """No disk is given up on the word of a node that has nothing to put in its place."""
    if (moved := eras.of_moved_disk(node)) and moved.number == word.era:
        eras.enter(node, moved, moved.stage)
    if word.has_copy and word.era > eras.of(node).number:
        try:
            eras.enter(node, Era(word.era, word.heir, heard=True), Stage.BEGUN)
        finally:
            if server := roster.find_postmaster(node.data):
                roster.kill(server)
        log.warning("%s has taken over, so %s gives up what it had, and joins it.", word.heir, node.name)
