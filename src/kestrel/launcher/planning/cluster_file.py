"""The cluster file: which machines run what."""

import tomllib
from collections import Counter
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from kestrel.launcher.ha.node import NODE_NAMES
from kestrel.launcher.planning.options import Options, sort_settings
from kestrel.model.errors import InvalidObject
from kestrel.model.grid_file import flattened
from kestrel.model.node import ROLES

Host = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9.-]*\Z")]
Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]


class Ports(msgspec.Struct, forbid_unknown_fields=True):
    api: Port = 8443
    postgres: Port = 5432
    patroni: Port = 8008
    etcd: Port = 2379
    etcd_peer: Port = 2380
    reader: Port = 8444
    stores: Port = 9000  # The first of each machine's stand-ins.


class Group(msgspec.Struct, forbid_unknown_fields=True):
    hosts: Annotated[list[Host], msgspec.Meta(min_length=1)]
    runs: Annotated[list[Literal["catalogue", "api", "daemons", "stores", "reader"]], msgspec.Meta(min_length=1)]
    cells: list[Annotated[int, msgspec.Meta(ge=0)]] = []  # Whose catalogue and daemons. Default: those left over.
    stores: list[str] = []  # Stand-ins that must be on these hosts. The others are dealt to groups that name none.
    reads: list[str] = []  # The stores that the reader on each of these hosts serves.
    settings: dict[str, Any] = {}  # The launcher's, for these hosts alone.

    @property
    def roles(self) -> list[str]:
        return [role for role in ROLES if ("api" if role == "api" else "daemons") in self.runs]


class ClusterFile(msgspec.Struct, forbid_unknown_fields=True):
    machines: list[Group]
    grid: str  # Relative to this file.
    api_name: Host | None = None  # A name that leads to any of the API's machines.
    cells: Annotated[int, msgspec.Meta(ge=1, le=256)] = 1  # Besides those of the directory.
    ports: Ports = msgspec.field(default_factory=Ports)
    settings: dict[str, Any] = {}

    def hosts(self, part: str) -> list[str]:
        return [host for group in self.machines if part in group.runs for host in group.hosts]

    def hosts_in(self, cell: int, part: str) -> list[str]:
        """Those that run this part and name the cell. If there are none, those that name no cell."""
        groups = [group for group in self.machines if part in group.runs]
        chosen = [group for group in groups if cell in group.cells] or [group for group in groups if not group.cells]
        return [host for group in chosen for host in group.hosts]

    @property
    def directories(self) -> int:
        return int(Options(sort_settings(dict(flattened(self.settings)))[0])["cells.directories"])

    @property
    def cell_numbers(self) -> range:
        return range(self.cells + self.directories)


def read_cluster_file(path: Path) -> ClusterFile:
    try:
        cluster = msgspec.convert(tomllib.loads(path.read_text(encoding="utf-8-sig")), ClusterFile)
    except UnicodeDecodeError:
        raise InvalidObject(f"{path} is not UTF-8 text. Save it as UTF-8.") from None
    except (tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise InvalidObject(f"{path} is not a valid cluster file: {error}.") from None
    for host, times in Counter(host.lower() for group in cluster.machines for host in group.hosts).items():
        if times > 1:
            raise InvalidObject(f"{path} lists the host {host} {times} times. List it once, with all that it runs.")
    for part in ("api", "daemons"):
        if not cluster.hosts(part):
            raise InvalidObject(f"{path} has no machine that runs {part!r}.")
    if unpaired := [group for group in cluster.machines if ("reader" in group.runs) != bool(group.reads)]:
        raise InvalidObject(f'In {path}, {unpaired[0].hosts[0]} needs both "reader" in `runs` and `reads`, or neither.')
    _check_cells(cluster, path)
    return cluster


def _check_cells(cluster: ClusterFile, path: Path) -> None:
    numbers = cluster.cell_numbers
    if unknown := {cell for group in cluster.machines for cell in group.cells} - set(numbers):
        raise InvalidObject(
            f"{path} names cell {min(unknown)}, but its last is {numbers[-1]}. Raise `cells` at its top."
        )
    named = {cell for group in cluster.machines if "catalogue" in group.runs for cell in group.cells}
    for cell in numbers:
        if (count := len(cluster.hosts_in(cell, "catalogue"))) != len(NODE_NAMES) and not (
            count == 1 and cell in named
        ):
            raise InvalidObject(
                f"{path} runs {f'cell {cell}' if len(numbers) > 1 else 'the catalogue'} on {count} hosts. "
                f"It needs exactly {len(NODE_NAMES)}. For one with no standby, give its host `cells = [{cell}]`."
            )
        if not cluster.hosts_in(cell, "daemons"):
            raise InvalidObject(f"{path} has no machine that runs the daemons of cell {cell}.")
