"""Runs a node's PostgreSQL in Patroni's place, from a take-over until all three nodes are of the new era.

Two old nodes are a majority of the old etcd, at the same addresses. So no etcd is asked until they have been replaced.
"""

import asyncio
import logging
import shutil
import signal
import sys
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any
from urllib.parse import quote

import asyncpg
import msgspec

from kestrel.launcher import binaries, data_folder, postgres, roster, tether, unprivileged
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import clone, eras, giving_up, half_rewound, last_contact, patroni
from kestrel.launcher.ha.consensus import Consensus, Unanswered
from kestrel.launcher.ha.eras import Stage
from kestrel.launcher.ha.node import Address, Node
from kestrel.launcher.locks import locked
from kestrel.launcher.ports import free_ports

log = logging.getLogger(__name__)

_EVERY = 0.3
_TO_STOP = 15.0  # Seconds. A server that is killed has more to replay.
_STRANDED_LOOKS = 200
_OTHER_HOSTS = (
    "{} does not join: it has the catalogue's hosts as {}, but the group that took over has {}. If this machine was "
    "replaced, stop it for good. Otherwise copy the latest folder to each machine, and restart its service."
)
_IS_OURS = "SELECT current_setting('kestrel.era') = $1 AND current_setting('kestrel.hosts') = $2"
_IN_STEP = """SELECT count(DISTINCT application_name) FROM pg_stat_replication
    WHERE application_name = ANY($1) AND state = 'streaming' AND pg_current_wal_lsn() - replay_lsn < 2 ^ 26"""
_UNFED_AT = """SELECT pg_last_wal_replay_lsn()
    WHERE NOT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')"""


class _LeftOut(Exception):
    """A machine that was replaced under another host name has the same node's name, and the same keys."""


class Interim:
    def __init__(
        self, node: Node, hosts: str, sizing: postgres.Sizing, protect: Callable[[Address], Awaitable[None]]
    ) -> None:
        """`protect` is given the heir's server before anyone else can reach it. It may be repeated.

        `hosts` are those with which the supervisor will start etcd. The plan on the disk may be newer.
        """
        self._node, self._hosts, self._sizing, self._protect = node, hosts, sizing, protect
        self._era = eras.of(node)
        [self._heir] = [each for each in node.group if each.name == self._era.heir]

    async def run(self) -> None:
        node, leads = self._node, self._era.is_led_by(self._node)
        if server := roster.find_postmaster(node.data):
            roster.ask_to_stop(server, signal.SIGINT)
            if not await asyncio.to_thread(roster.wait_until_gone, [server], _TO_STOP * leads):
                roster.kill(server)
                await asyncio.to_thread(roster.wait_until_gone, [server])
        if self._era.stage is Stage.BEGUN:
            self._forget_etcd()
            if leads:
                await self._promote()
            elif not data_folder.is_empty(node.data):
                aside = half_rewound.set_aside(node.data, f"until-{self._era.number}")
                log.warning("The disk that %s had before the take-over is kept as %s.", node.name, aside)
            eras.enter(node, self._era, Stage.INTERIM)
        async with node.session() as session:
            await (self._lead if leads else self._join)(Consensus(session, [node.address]))
        eras.enter(node, self._era, Stage.WHOLE)

    def _forget_etcd(self) -> None:
        node = self._node
        with locked(node.odometer.lock):  # Once the member has ended.
            shutil.rmtree(node.directory.etcd_data(node.name) / "member", ignore_errors=True)
            for path in (node.odometer.record, node.odometer.on_disk, node.file("joined")):
                path.unlink(missing_ok=True)
        giving_up.forget(node)
        last_contact.forget(node)

    async def _promote(self) -> None:
        node = self._node
        for slot in node.data.glob("pg_replslot/*"):
            shutil.rmtree(slot)
        private = msgspec.structs.replace(node.address, host="127.0.0.1", postgres=free_ports(1)[0])
        async with self._server(listen_addresses=private.host, port=private.postgres):
            while await self._ask(private, "SELECT NOT pg_is_in_recovery() OR pg_promote()") is not True:
                await asyncio.sleep(0.1)
            await self._protect(private)

    async def _lead(self, etcd: Consensus) -> None:
        async with self._server():
            while True:
                with suppress(Unanswered):
                    if await self._have_gathered() and (found := data_folder.control(self._node.data)):
                        await etcd.view()
                        return await etcd.adopt(found.system, self._node.name)
                await asyncio.sleep(_EVERY)

    async def _join(self, etcd: Consensus) -> None:
        said = None
        while True:
            try:
                return await self._follow(etcd)
            except _LeftOut as why:
                if said != str(why):
                    log.warning("%s", said := str(why))
            await asyncio.sleep(2)

    async def _follow(self, etcd: Consensus) -> None:
        if await self._is_over(etcd):
            return
        node = self._node
        password = f"&passfile={quote(str(patroni.password_file(node)))}"
        source = node.admin_url(self._heir).replace(f":{node.admin_password}@", "@") + password
        while data_folder.is_empty(node.data):
            if await self._is_over(etcd):
                return
            if await self._ask(self._heir, _IS_OURS, str(self._era.number), self._hosts):
                await self._clone(source)
            await asyncio.sleep(_EVERY)
        (node.data / "standby.signal").touch()
        async with self._server(primary_conninfo=f"{source}&application_name={self._name_of(node.address)}"):
            looks, before = 0, None
            while looks < _STRANDED_LOOKS:
                if await self._is_over(etcd):
                    return
                await self._have_gathered()
                position = await self._ask(node.address, _UNFED_AT)
                stranded = position and position == before and await self._ask(self._heir, "SELECT true")
                looks, before = looks + 1 if stranded else 0, position
                await asyncio.sleep(_EVERY)
        half_rewound.set_aside(node.data)
        raise LaunchError(f"{node.name} cannot catch up with {self._heir.name}, and is cloned again.")

    async def _clone(self, source: str) -> None:
        self._node.data.parent.mkdir(exist_ok=True)
        options = [f"--pgdata={self._node.data}", f"--dbname={source}", "--checkpoint=fast", "--no-password"]
        argv = unprivileged.command(sys.executable, "-P", "-m", clone.__name__, *patroni.clone_command(), *options)
        await (await asyncio.create_subprocess_exec(*argv)).wait()  # It ends with this process.

    async def _have_gathered(self) -> bool:
        names = [self._name_of(each) for each in self._node.group if each != self._heir]
        gathered = bool(await self._ask(self._heir, _IN_STEP, names) == len(names))
        if gathered and eras.of(self._node).stage is Stage.INTERIM:
            eras.enter(self._node, self._era, Stage.GATHERED)
        return gathered

    async def _is_over(self, etcd: Consensus) -> bool:
        words = (await eras.words_of_others(self._node)).items()
        ours = [one for name, one in words if one.era == self._era.number and (one.managed or name == one.heir)]
        if theirs := {one.hosts for one in ours} - {self._hosts}:
            raise _LeftOut(_OTHER_HOSTS.format(self._node.name, self._hosts, min(theirs)))
        with suppress(Unanswered):
            if eras.of(self._node).stage is Stage.GATHERED and (await etcd.view()).system:
                return True
        return any(one.managed for one in ours)

    def _name_of(self, follower: Address) -> str:
        """An old node that has not heard of the take-over may follow the heir too."""
        return f"{follower.name}.{self._era.number}"

    async def _ask(self, address: Address, statement: str, *arguments: object) -> Any:
        with suppress(*eras.SERVER_ERRORS):
            connection = await asyncpg.connect(self._node.admin_url(address), timeout=5)
            try:
                return await connection.fetchval(statement, *arguments, timeout=5)
            finally:
                connection.terminate()
        return None

    @asynccontextmanager
    async def _server(self, **particular: str | int) -> AsyncIterator[None]:
        """What must be the same on all nodes comes from the file that Patroni left on the heir's disk."""
        node = self._node
        settings: dict[str, str | int | Path] = {
            **patroni.own_parameters(node, self._sizing),
            **dict.fromkeys(("synchronous_standby_names", "primary_conninfo", "primary_slot_name"), ""),
            "listen_addresses": node.bind,
            "port": node.address.postgres,
            "hba_file": node.data / "pg_hba.conf",
            "ident_file": node.data / "pg_ident.conf",
            "wal_keep_size": self._sizing.kept_wal_size,
            **particular,
        }
        unprivileged.hand_over(node.data)
        roster.clear_remains(node.data)
        (node.data / "postmaster.pid").unlink(missing_ok=True)  # Its process id may be another program's by now.
        options = [f"--{name}={value}" for name, value in settings.items()]
        argv = unprivileged.command(*tether.command(binaries.program("postgres"), "-D", node.data, *options))
        server = await asyncio.create_subprocess_exec(*argv)

        async def fail_with_it() -> None:
            raise LaunchError(f"PostgreSQL ended with status {await server.wait()}.")

        try:
            async with asyncio.TaskGroup() as tasks:
                watching = tasks.create_task(fail_with_it())
                yield
                watching.cancel()
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        finally:
            with suppress(ProcessLookupError):
                server.send_signal(signal.SIGINT)
            await server.wait()
