"""The ways to have a catalogue: one server, three replicated nodes, or a server that someone else runs."""

import asyncio
import signal
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial

import msgspec

from kestrel.launcher.database import belonging, checkpoints, postgres, stalls
from kestrel.launcher.database.postgres import ADMIN, OWNER, Sizing
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import eras, etcd, leaving, patroni, words
from kestrel.launcher.ha.consensus import Consensus, Unanswered
from kestrel.launcher.ha.node import Address, Node, tls_url
from kestrel.launcher.processes.supervisor import Program, kestrel_run

_SHUTDOWN_SECONDS = 120  # The last checkpoint writes every changed buffer.


class Catalogue(msgspec.Struct, tag=str.lower, kw_only=True):
    def url(self, directory: Directory) -> str:
        """For Kestrel's processes."""
        raise NotImplementedError

    def admin_url(self, directory: Directory) -> str | None:
        """For creating databases, if this machine may."""
        return None

    def names(self) -> list[str]:
        """The nodes on this machine."""
        return []

    def ports(self) -> list[int]:
        return []

    def servers(self) -> int:
        """Of PostgreSQL, on this machine."""
        return min(1, len(self.ports()))

    def check(self, directory: Directory) -> None:
        """Refuses a folder in which a start would pass over the catalogue that it has had."""

    def stages(self, directory: Directory, sizing: Sizing) -> list[list[Program]]:
        return []

    async def prepare_to_stop(self, directory: Directory) -> None:
        """For the moment before its stages stop."""

    async def primary(self, directory: Directory) -> str | None:
        return None


class External(Catalogue):
    address: str

    def url(self, directory: Directory) -> str:
        return self.address


class Single(Catalogue):
    port: int
    password: str

    def url(self, directory: Directory) -> str:
        return self._server(directory).url(OWNER)

    def admin_url(self, directory: Directory) -> str | None:
        return self._server(directory).url()

    def names(self) -> list[str]:
        return ["catalogue"]

    def ports(self) -> list[int]:
        return [self.port]

    def check(self, directory: Directory) -> None:
        belonging.check_single_server(directory, "catalogue")

    def stages(self, directory: Directory, sizing: Sizing) -> list[list[Program]]:
        server = self._server(directory)

        def prepare() -> list[str]:
            self.check(directory)
            return server.prepare(sizing)

        async def command(_: bool) -> list[str]:
            return await asyncio.to_thread(prepare)

        async def tend() -> None:
            await asyncio.gather(stalls.tend(server.data), checkpoints.after_bursts(self.admin_url(directory) or ""))

        name = directory.program("catalogue")
        program = Program("catalogue", name, command, stop_signal=signal.SIGINT, patience=_SHUTDOWN_SECONDS)
        return [[replace(program, tend=tend)]]

    async def primary(self, directory: Directory) -> str:
        return "catalogue"

    def _server(self, directory: Directory) -> postgres.Server:
        return postgres.Server(directory.postgres_data("catalogue"), self.port, self.password)


class Lone(Single):
    """A deployed cell of one node."""

    host: str
    admin_password: str = ""  # Known only to that machine.
    bind: str = "127.0.0.1"
    login: str = OWNER

    def url(self, directory: Directory) -> str:
        return self._url(self.login, self.password, directory)

    def admin_url(self, directory: Directory) -> str | None:
        return self._url(ADMIN, self.admin_password, directory) if self.admin_password else None

    def names(self) -> list[str]:
        return super().names() if self.admin_password else []

    def ports(self) -> list[int]:
        return super().ports() if self.admin_password else []

    def check(self, directory: Directory) -> None:
        if self.admin_password:
            super().check(directory)

    def stages(self, directory: Directory, sizing: Sizing) -> list[list[Program]]:
        return super().stages(directory, sizing) if self.admin_password else []

    def _url(self, user: str, password: str, directory: Directory) -> str:
        return tls_url(user, password, [Address("catalogue", self.host, self.port, 0, 0, 0)], directory)

    def _server(self, directory: Directory) -> postgres.Server:
        data = directory.postgres_data("catalogue")
        return postgres.Server(data, self.port, self.admin_password, self.bind, directory.identity)


class Replicated(Catalogue):
    group: list[Address]
    password: str
    hosted: list[str] = []
    admin_password: str = ""  # Known only to the machines that host a node.
    bind: str = "127.0.0.1"
    login: str = OWNER  # Whose the `password` is: see `logins`.

    def url(self, directory: Directory) -> str:
        return tls_url(self.login, self.password, self.group, directory)

    def admin_url(self, directory: Directory) -> str | None:
        return tls_url(ADMIN, self.admin_password, self.group, directory) if self.hosted else None

    def names(self) -> list[str]:
        return self.hosted

    def servers(self) -> int:
        return len(self.hosted)

    def ports(self) -> list[int]:
        return [
            port for a in self.group if a.name in self.hosted for port in (a.postgres, a.patroni, a.etcd, a.etcd_peer)
        ]

    def node(self, directory: Directory, name: str) -> Node:
        [address] = [each for each in self.group if each.name == name]
        return Node(directory, address, self.group, self.bind, self.admin_password)

    def check(self, directory: Directory) -> None:
        ran = [each.name for each in self.group if self.node(directory, each.name).file("joined").exists()]
        if ran and self.hosted and not set(ran) & set(self.hosted):
            raise LaunchError(
                f"This machine has been {ran[0]}, but its plan now makes it {self.hosted[0]}. Deploy into a "
                "folder that has the plans from before, or with the catalogue's hosts in their first order."
            )

    def stages(self, directory: Directory, sizing: Sizing) -> list[list[Program]]:
        members, managers, watchdogs = [], [], []
        for name in self.hosted:
            node = self.node(directory, name)
            manage = _manager(node, sizing)
            watch = kestrel_run("watchdog", f"--dir={directory.root}", f"--cell={directory.cell}", f"--node={name}")
            member = Program("etcd", directory.program(name, "etcd"), partial(etcd.command, node), patience=2)
            # A member with an old log fails until both others are there to replace it.
            relies_on_others = node.file("joined").exists() and len(self.hosted) < len(self.group)
            members.append(replace(member, outlasts_failures=relies_on_others, outdated=eras.until_next(node)))
            manager = Program("patroni", directory.program(name, "patroni"), manage, patience=_SHUTDOWN_SECONDS)
            manager = replace(manager, outdated=eras.until_next(node))
            managers.append(replace(manager, outlasts_failures=node.file("joined").exists()))  # Two can serve.
            outdated = eras.until_next(node, or_whole=True)
            watchdogs.append(Program("watchdog", directory.program(name, "watchdog"), watch, outdated=outdated))
        if len(self.hosted) < len(self.group):
            # Stages stop in reverse. If another machine is down, etcd then has no majority when Patroni leaves, so
            # the last node cannot make itself the only one that may lead.
            return [managers, members, watchdogs]
        return [members, managers, watchdogs]

    async def prepare_to_stop(self, directory: Directory) -> None:
        if 0 < len(self.hosted) < len(self.group) and eras.is_whole(node := self.node(directory, self.hosted[0])):
            await leaving.wait_for_turn(node)

    async def primary(self, directory: Directory) -> str | None:
        """The holder of the lease, once it has been promoted. Without etcd, a node here that runs as a primary."""
        candidates = self.hosted
        with suppress(Unanswered):
            async with (node := self.node(directory, self.hosted[0])).session() as session:
                whole = eras.is_whole(node)
                leader = (await Consensus(session, self.group).view()).leader if whole else eras.of(node).heir
            candidates = [name for name in candidates if name == leader]
        return next(
            (name for name in candidates if not (directory.postgres_data(name) / "standby.signal").exists()), None
        )


def _manager(node: Node, sizing: Sizing) -> Callable[[bool], Awaitable[list[str]]]:
    """Patroni's command, or after a take-over that of what stands in for it."""
    directory, has_asked = node.directory, False
    place = f"--dir={directory.root}", f"--cell={directory.cell}", f"--node={node.name}", f"--hosts={node.hosts}"
    interim = kestrel_run("interim", *place)

    async def command(gave_up: bool) -> list[str]:
        nonlocal has_asked
        if not has_asked:
            await words.learn(node)
            has_asked = True
        return await (patroni.command(node, sizing, gave_up) if eras.is_whole(node) else interim(gave_up))

    return command
