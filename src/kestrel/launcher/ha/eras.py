"""Each take-over begins an era. Every server says which it is of, and none of an earlier one is left running."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from enum import StrEnum
from typing import NamedTuple

import asyncpg
import msgspec

from kestrel.catalogue.db.primary import ERA
from kestrel.client.private_files import write_private
from kestrel.launcher import roster
from kestrel.launcher.ha.node import Address, Node
from kestrel.launcher.locks import locked

log = logging.getLogger(__name__)

SERVER_ERRORS = (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError)
_PATIENCE = 4.0
_SAYS = f"""SELECT {ERA}, current_setting('kestrel.heir', true), current_setting('synchronous_standby_names') <> '',
    system_identifier::text, current_setting('kestrel.hosts', true) FROM pg_control_system()"""


class Stage(StrEnum):
    BEGUN = "begun"  # This node's disks are still those of the era before.
    INTERIM = "interim"  # The heir serves, and the others copy it, with neither etcd nor Patroni.
    GATHERED = "gathered"  # All three are of this era, so a new etcd can meet no member of the old one.
    WHOLE = "whole"


class Era(msgspec.Struct, frozen=True):
    number: int = 0
    heir: str = ""  # The node that took over.
    stage: Stage = Stage.WHOLE
    complete: bool = False  # The heir has all that was acknowledged. Only its own record says so,
    trusted: bool = False  # and whether the operator vouched that nothing was undone or revoked in what it lacks.
    heard: bool = False  # From another node. So this machine is not the heir, even if it has the heir's name.

    def is_led_by(self, node: Node) -> bool:
        return self.heir == node.name and not self.heard and self.stage is not Stage.WHOLE

    def parameters(self, hosts: str) -> dict[str, str]:
        era = {"kestrel.era": str(self.number), "kestrel.heir": self.heir} if self.number else {}
        return era | {"kestrel.hosts": hosts}


class Word(NamedTuple):
    """What a server says of itself."""

    era: int
    heir: str
    managed: bool  # By Patroni.
    system: str
    hosts: str  # Of its group.


def of(node: Node) -> Era:
    try:
        return msgspec.json.decode(node.file("era").read_bytes(), type=Era)
    except FileNotFoundError:
        return Era()


def is_whole(node: Node) -> bool:
    return of(node).stage is Stage.WHOLE


def enter(node: Node, era: Era, stage: Stage) -> None:
    """Unless a later one has begun meanwhile."""
    with locked(node.file("era-lock")):
        if era.number >= of(node).number:
            write_private(node.file("era"), msgspec.json.encode(msgspec.structs.replace(era, stage=stage)))


def until_next(node: Node, *, or_whole: bool = False) -> Callable[[], Awaitable[None]]:
    async def wait() -> None:
        then = of(node)
        while (now := of(node)) == then or not (now.number > then.number or (or_whole and now.stage is Stage.WHOLE)):
            await asyncio.sleep(0.25)

    return wait


async def words_of_others(node: Node) -> dict[str, Word]:
    """Of those whose server answers."""
    words = await asyncio.gather(*(_ask(node, other) for other in node.others))
    return {other.name: word for other, word in zip(node.others, words, strict=True) if word}


async def _ask(node: Node, other: Address) -> Word | None:
    with suppress(*SERVER_ERRORS):
        connection = await asyncpg.connect(node.admin_url(other), timeout=_PATIENCE)
        try:
            return await _word(connection)
        finally:
            connection.terminate()
    return None


async def _word(connection: asyncpg.Connection) -> Word:
    [row] = await connection.fetch(_SAYS, timeout=_PATIENCE)
    return Word(*row)


async def learn(node: Node) -> None:
    """Before a machine first starts its server, since two old nodes would be enough to serve."""
    for word in (await words_of_others(node)).values():
        _heed(node, word)


async def keep_learning(node: Node) -> None:
    async def listen(other: Address) -> None:
        while True:
            with suppress(*SERVER_ERRORS):
                connection = await asyncpg.connect(node.admin_url(other), timeout=_PATIENCE)
                try:
                    while True:  # In a thread, since the watchdog must not wait for a disk.
                        if (word := await _word(connection)).era:
                            await asyncio.to_thread(_heed, node, word)
                        await asyncio.sleep(1)
                finally:
                    connection.terminate()
            await asyncio.sleep(1)

    await asyncio.gather(*map(listen, node.others))


def _heed(node: Node, word: Word) -> None:
    if word.era > of(node).number:
        try:
            enter(node, Era(word.era, word.heir, heard=True), Stage.BEGUN)
        finally:
            if server := roster.find_postmaster(node.data):
                roster.kill(server)
        log.warning("%s has taken over, so %s gives up what it had, and joins it.", word.heir, node.name)
