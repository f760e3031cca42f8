"""One catalogue's servers, as a unit. A machine may run several, each with its own folders, ports and etcd."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TypeVar

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.catalogue.db.migrate import required
from kestrel.launcher.database import belonging, data_folder, founding
from kestrel.launcher.database.catalogues import Catalogue, Replicated
from kestrel.launcher.database.postgres import Sizing
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha import eras, holes
from kestrel.launcher.ha.health import wait_until_redundant
from kestrel.launcher.ha.node import Node
from kestrel.launcher.ha.patroni import keep_wal, raise_limits, share_patience
from kestrel.launcher.processes.supervisor import Supervisor
from kestrel.model.errors import ServiceUnavailable

log = logging.getLogger(__name__)
T = TypeVar("T")

_MIGRATED = "SELECT array_agg(name) @> $1 FROM migrations"


@dataclass(frozen=True, slots=True)
class Group:
    directory: Directory
    catalogue: Catalogue
    sizing: Sizing

    @property
    def cell(self) -> int:
        return self.directory.cell

    @property
    def url(self) -> str:
        return self.catalogue.url(self.directory)

    @property
    def admin_url(self) -> str | None:
        return self.catalogue.admin_url(self.directory)

    @property
    def data_folders(self) -> dict[str, Path]:
        """Of the nodes on this machine."""
        return {name: self.directory.postgres_data(name) for name in self.catalogue.names()}

    @property
    def nodes(self) -> dict[str, Node]:
        """The replicated ones on this machine."""
        if not isinstance(self.catalogue, Replicated):
            return {}
        return {name: self.catalogue.node(self.directory, name) for name in self.catalogue.hosted}

    @property
    def was_seen_to_join(self) -> bool:
        """For a further cell of a deployment. Its own machines record its server before that, and the others after."""
        return belonging.was_founded(self.directory) if self.admin_url else bool(belonging.recorded(self.directory))

    def check(self) -> None:
        self.directory.home.mkdir(parents=True, exist_ok=True)
        for data in self.data_folders.values():
            data_folder.require_its_programs(data)
        self.catalogue.check(self.directory)

    def start(self, supervisor: Supervisor) -> None:
        for stage in self.catalogue.stages(self.directory, self.sizing):
            supervisor.start(stage, self.cell)
        supervisor.before_these_stop(partial(self.catalogue.prepare_to_stop, self.directory), self.cell)

    async def join(self) -> None:
        """For a machine that leaves founding to others."""
        await founding.wait_until_founded(self.url)
        await self._require_own()
        if isinstance(self.catalogue, Replicated):  # An upgrade may first compare its nodes, for hours.
            await founding.wait_until(self.url, _MIGRATED, [migration.stem for migration in required()])

    async def prepare(self, fill: Callable[[], Awaitable[T]]) -> T:
        """Makes the database unless there has been one, and has it filled. Either may be repeated."""
        while True:
            try:
                if self.admin_url and belonging.was_founded(self.directory):  # The plan may have a new login.
                    await founding.admit(self.admin_url, self.url)
                await self._refuse_to_found_again()
                if self.admin_url:
                    await founding.create_database(self.admin_url, self.url)  # Until this, a founding may begin again.
                    await self._require_own()
                    if self.nodes:
                        await holes.rule_out(self.nodes, self.admin_url, self.url)
                filled = await fill()
                if await founding.is_founded(self.url, None):
                    if self.admin_url:
                        await founding.note_founded(self.admin_url)
                    belonging.note_founded(self.directory)
                return filled
            except (*CONNECTION_ERRORS, ServiceUnavailable) as error:
                if not self.admin_url:  # Someone else's server, which we cannot expect to come up.
                    raise LaunchError(f"The catalogue at the given URL cannot be reached: {error}") from None
                log.warning("The catalogue went away while it was being prepared: %s", error)
                await asyncio.sleep(1)

    async def settle(self, *, backed_up: bool) -> None:
        """Waits until it could lose a node, and brings the settings that its nodes share up to date."""
        if not (node := next(iter(self.nodes.values()), None)) or not eras.is_whole(node):
            return
        await wait_until_redundant(node, self.nodes)
        await share_patience(node)
        await keep_wal(node, self.sizing.kept_wal_size if backed_up else None)
        if await raise_limits(node, self.sizing.limits) and not self.sizing.crossings:  # Cells restart by themselves.
            log.warning("The catalogue needs more connections. On each of its machines, run: kestrel restart catalogue")

    async def _require_own(self) -> None:
        belonging.require(self.directory, await founding.system_of(self.url), "the one that answers")

    async def _refuse_to_found_again(self) -> None:
        directory, admin_url = self.directory, self.admin_url
        if admin_url and not belonging.was_told_to_forget(directory) and await founding.was_ever_founded(admin_url):
            belonging.note_founded(directory)
        if belonging.was_founded(directory) and not await founding.is_founded(self.url, admin_url):
            raise belonging.gone(directory)
