"""What one machine runs. It is kept in the machine's folder, so that a cluster resumes on the same ports."""

from contextlib import suppress
from dataclasses import replace
from functools import partial

import msgspec

from kestrel.client.private_files import write_private
from kestrel.launcher.database import belonging, postgres
from kestrel.launcher.database.catalogues import External, Lone, Replicated, Single
from kestrel.launcher.database.contents import Founding
from kestrel.launcher.database.group import Group
from kestrel.launcher.database.postgres import CONNECTIONS_PER_PROCESS, CONNECTIONS_PER_VISITOR, Sizing
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning import fitting
from kestrel.launcher.planning.options import Options
from kestrel.launcher.processes.readers import Reader
from kestrel.launcher.processes.standins import Standin
from kestrel.model.grid_file import StoreEntry
from kestrel.model.node import AIDES, API_ROLES, FINDER, STEWARD
from kestrel.model.stores import StoreKind


class Plan(msgspec.Struct, kw_only=True):
    host: str = "127.0.0.1"
    bind: str = "127.0.0.1"
    api_urls: list[str]  # The first is the issuer of our tokens.
    api_port: int
    catalogue: Single | Lone | Replicated | External | None  # None on a machine that has only stores.
    cells: list[Single | Lone | Replicated] = []  # The catalogues after the first, from cell 1 on.
    directories: list[int] = []  # The cells that hold the directory of names, if cell 0 does not.
    added: list[int] = []  # The cells that came after the founding. They join closed for births.
    readdressed: int = 0  # When a deployment last gave any cell other addresses, in seconds since 1970.
    founding: Founding | None = None
    roles: list[str]
    daemon_cells: list[int] | None = None  # The cells whose daemons run here, if not all.
    standins: dict[str, Standin] = {}
    readers: dict[str, Reader] = {}
    given_options: dict[str, str] = {}
    # The keys whose values are from `--set`, and not from the cluster file. A deployment leaves it out.
    overridden: list[str] | msgspec.UnsetType = msgspec.UNSET
    deployed: bool = False  # Written from a cluster file, for one machine of several.
    processes_elsewhere: int = 0  # Those of other machines that use the catalogue.
    daemons_per_cell: int = 0  # On all machines together, if there are several.
    most_cores: int = 1  # For whose processes a deployed catalogue keeps connections, if `machine.cores` is not given.

    @classmethod
    def load(cls, directory: Directory) -> "Plan":
        try:
            return msgspec.json.decode(directory.plan.read_bytes(), type=cls)
        except FileNotFoundError:
            raise LaunchError(
                f"There is no cluster in {directory.root}. Start one with: kestrel up --dir DIR"
            ) from None
        except msgspec.DecodeError as error:
            raise LaunchError(f"{directory.plan} is damaged: {error}") from None

    def save(self, directory: Directory) -> None:
        write_private(directory.plan, msgspec.json.format(msgspec.json.encode(self)))

    @property
    def api_url(self) -> str:
        return self.api_urls[0]

    @property
    def options(self) -> Options:
        return Options(self.given_options)

    @property
    def cell_numbers(self) -> range:
        return range(1 + len(self.cells))

    @property
    def _servers(self) -> int:
        return sum(each.servers() for each in (self.catalogue, *self.cells) if each)

    def processes_in(self, cell: int, *, at_most: bool = False) -> dict[str, int]:
        """By role. The API's belong to cell 0, and reach the others from there.

        `at_most` is for whoever cannot see the machine: it then has all the cores that it may use.
        """
        daemons = [role for role in self.roles if role != "api"]
        roles = list(API_ROLES) if "api" in self.roles and not cell else []
        if daemons and (self.daemon_cells is None or cell in self.daemon_cells):
            roles += [*daemons, STEWARD] if self.cells else daemons
        cores = self.options["machine.cores"] or (self.most_cores if at_most else self._usable_cores())
        counts = {role: self._processes(role, cores) for role in roles}
        return {role: count for role, count in counts.items() if count or role not in AIDES}

    def _usable_cores(self) -> int:
        return min(fitting.cores_here(), self.most_cores) if self.deployed else fitting.cores_here()

    def _processes(self, role: str, cores: int) -> int:
        if (given := self.options[f"processes.{role}"]) is not None:
            return int(given)
        if role == FINDER:
            return fitting.finders(self._processes("api", cores)) if self.cells else 0
        parts = {"api" if each == "api" else "daemons" for each in self.roles}
        cells = set(self.cell_numbers if self.daemon_cells is None else self.daemon_cells) - set(self.directories)
        sharing = 1 if role in API_ROLES else max(1, len(cells))
        parts = {*parts, "catalogue"} if self._servers else parts
        return fitting.processes(role, cores, parts, sharing)

    @property
    def sizing(self) -> Sizing:
        """Of cell 0. No other has higher limits."""
        return self.sizing_of(0)

    def sizing_of(self, cell: int) -> Sizing:
        options = self.options
        here = sum(self.processes_in(0, at_most=self.deployed).values())  # So that all nodes come to the same.
        connections = CONNECTIONS_PER_PROCESS * (here + self.processes_elsewhere)
        if self.cells:  # With room for more, since raising the limit takes a restart.
            others = max(4, 1 << len(self.cells).bit_length()) - 1
            daemons = self.daemons_per_cell or sum(self.processes_in(1).values())
            connections += CONNECTIONS_PER_VISITOR * others * daemons
            wanted = postgres.CONNECTIONS_PER_API_PROCESS * (here + self.processes_elsewhere - daemons)
            visitors = min(max(wanted, postgres.FEWEST_VISITORS), postgres.MOST_VISITORS)
            of_others = 0 if cell else postgres.CONNECTIONS_AT_CELL_0 * others * daemons
            visitors += max(postgres.MORE_AT_A_HUB, of_others) if cell in (0, *self.directories) else 0
            connections = min(connections, CONNECTIONS_PER_PROCESS * daemons + visitors)
        connections += options["catalogue.spare_connections"]
        cores = min(filter(None, (options["machine.cores"], fitting.cores_here())))  # No more memory than there is.
        return Sizing(
            options["catalogue.memory"] or fitting.catalogue_memory(cores, self._servers),
            connections,
            options["catalogue.kept_wal"],
            bool(options["backup.to"]),
            bool(self.cells),
            options["catalogue.memory"] or 0,  # A large machine may have a small disk.
            options["catalogue.replace_standby_after"].total_seconds(),
        )

    def with_cells_of(self, later: "Plan") -> "Plan":
        """All else of a new plan waits for the machine's next start."""
        fields = ("cells", "added", "daemon_cells", "processes_elsewhere", "daemons_per_cell")
        return msgspec.structs.replace(self, **{name: getattr(later, name) for name in fields})

    def host_standin(self, name: str, entry: StoreEntry, port: int) -> None:
        """Gives the entry its URL. A store that is already here keeps its port, and its table if none is given."""
        known = self.standins.get(name)
        tape = entry.type == "tape" if entry.type or not known else known.tape
        table = msgspec.to_builtins(known.table) if known and entry.standin is None else entry.standin or {}
        self.standins[name] = Standin.declare(name, known.port if known else port, tape, table)
        entry.url, entry.standin = self.standins[name].url(self.host), {}
        if not known or known.kind != self.standins[name].kind:  # Otherwise an operator's choice stays.
            entry.kind = entry.kind or self.standins[name].kind

    @property
    def reader_processes(self) -> int:
        """For each reader. One that has its machine to itself takes all the cores."""
        alone = self.deployed and not (self.catalogue or self.standins)
        return int(self.options["processes.reader"] or (fitting.cores_here() if alone else 1))

    def standin_kinds(self) -> dict[str, StoreKind]:
        """By URL. A catalogue or a backup from before stores had kinds lacks them."""
        return {standin.url(self.host): standin.kind for standin in self.standins.values()}

    def ports(self) -> list[int]:
        api = [self.api_port] if "api" in self.roles else []
        catalogues = [port for each in (self.catalogue, *self.cells) if each for port in each.ports()]
        return [*api, *catalogues, *(s.port for s in self.standins.values()), *(r.port for r in self.readers.values())]

    def groups(self, directory: Directory) -> list[Group]:
        """By cell."""
        catalogues = [self.catalogue, *self.cells] if self.catalogue else []
        first = replace(self.sizing, joined=partial(self._joined_by_now, directory))
        return [
            Group(directory.at(cell), each, self.sizing_of(cell) if cell else first)
            for cell, each in enumerate(catalogues)
        ]

    def joined_cells(self, directory: Directory) -> str:
        return " ".join(str(group.cell) for group in self.groups(directory)[1:] if group.was_seen_to_join)

    def _joined_by_now(self, directory: Directory) -> str:
        """The plan may have gained cells while the machine ran."""
        with suppress(LaunchError):  # It may be half copied.
            return self.with_cells_of(self.load(directory)).joined_cells(directory)
        return self.joined_cells(directory)

    def database_url(self, directory: Directory) -> str:
        """Of the directory's cell."""
        if not self.catalogue:
            raise LaunchError(f"The machine in {directory.root} has only stores, and no access to the catalogue.")
        if directory.cell not in self.cell_numbers:
            raise LaunchError(f"The cluster in {directory.root} has no cell {directory.cell}.")
        return (self.catalogue, *self.cells)[directory.cell].url(directory)

    def environment(self, directory: Directory) -> dict[str, str]:
        """For the API and the daemons. Unlike arguments, it is hidden from other users."""
        return {
            "KESTREL_DATABASE_URL": self.database_url(directory),
            "KESTREL_CATALOGUE_ID": belonging.recorded(directory) or "",
            "KESTREL_JOINED_CELLS": self.joined_cells(directory) if self.deployed else "",
            "KESTREL_ERAS": str(directory.seen_eras),
            "KESTREL_CA_FILE": str(directory.identity.ca_file),
            "KESTREL_TLS_CERT": str(directory.identity.cert_file),
            "KESTREL_TLS_KEY": str(directory.identity.key_file),
            "KESTREL_LISTEN": f"{self.bind}:{self.api_port}",
        }
