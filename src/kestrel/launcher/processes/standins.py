"""Stand-in stores: from their `standin` tables in a grid file to the processes that serve them."""

from collections.abc import Container, Mapping
from pathlib import Path
from typing import Annotated, Any

import msgspec

from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.options import Options
from kestrel.model.errors import InvalidObject
from kestrel.model.names import check_store_word
from kestrel.model.spelling import suggestion
from kestrel.model.stores import Store, StoreKind
from kestrel.model.units import parse_size, read_duration
from kestrel.standin.dialects import DIALECTS
from kestrel.standin.spec import PREFIX, StoreSpec, TapeSpec


class Table(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The `standin` table of a store."""

    rate: str | None = None  # A size, each second and each way.
    delay: str = "0s"
    stream_rate: str | None = None
    disk_rate: str | None = None
    summing_rate: str | None = None
    region: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9._-]*$")] = ""
    near_delay: str = "0s"
    far_delay: str = "0s"
    log_readings: bool = False
    processes: Annotated[int, msgspec.Meta(ge=1, le=256)] = 1
    dialect: str = "plain"
    copies_at_once: Annotated[int, msgspec.Meta(ge=1)] | None = None  # In place of its dialect's limits.
    capacity: str | None = None  # What the disk really takes, whatever the catalogue was told.
    archive_delay: str = "0.3s"  # The rest is for tape.
    mount_delay: str = "0.3s"
    drives: Annotated[int, msgspec.Meta(ge=1)] = 4
    drive_rate: str = "400MB"
    buffer: str | None = None


class Standin(msgspec.Struct, frozen=True):
    name: str
    port: int
    tape: bool
    table: Table

    @classmethod
    def declare(cls, name: str, port: int, tape: bool, table: Mapping[str, Any]) -> "Standin":
        check_store_word(name)  # It becomes the name of a folder.
        try:
            if unknown := [key for key in table if key not in Table.__struct_fields__]:
                raise InvalidObject(f"there is no key {unknown[0]!r}.{suggestion(unknown[0], Table.__struct_fields__)}")
            standin = cls(name, port, tape, msgspec.convert(table, Table))
            standin.spec(Directory(Path()), Options({}))
        except (InvalidObject, msgspec.ValidationError, ValueError) as error:
            raise InvalidObject(f"In the standin table of store {name}: {error}") from None
        return standin

    @property
    def kind(self) -> StoreKind:
        """That of the system which it imitates."""
        system = self.table.dialect.partition("-")[0]
        return StoreKind.STANDIN if system == "plain" else StoreKind(system)

    def may_be(self, store: Store, stand_in_urls: Container[str]) -> bool:
        """Whether that can be this one as another cluster ran it, and not a real store of the same name."""
        return store.url in stand_in_urls and store.kind in (None, StoreKind.STANDIN, self.kind)

    def url(self, host: str) -> str:
        return f"https://{host}:{self.port}{PREFIX}"

    def spec(self, directory: Directory, options: Options) -> StoreSpec:
        table = self.table
        if table.dialect not in DIALECTS:
            raise InvalidObject(f"{table.dialect!r} is not a dialect: use one of {', '.join(DIALECTS)}.")
        dialect = DIALECTS[table.dialect]
        if table.copies_at_once:
            dialect = msgspec.structs.replace(dialect, copies_at_once=table.copies_at_once, copies_from_one_source=0)
        tape = TapeSpec(
            archive_delay=_seconds(table.archive_delay),
            mount_delay=_seconds(table.mount_delay),
            drives=table.drives,
            drive_rate=parse_size(table.drive_rate),
            buffer=_bytes(table.buffer),
        )
        return StoreSpec(
            name=self.name,
            port=self.port,
            root=str(directory.store_root(self.name)),
            state=str(directory.store_state(self.name)),
            tape=tape if self.tape else None,
            rate=_rate(table.rate),
            stream_rate=_rate(table.stream_rate),
            disk_rate=_rate(table.disk_rate),
            summing_rate=_rate(table.summing_rate),
            region=table.region,
            near_delay=_seconds(table.near_delay),
            far_delay=_seconds(table.far_delay),
            log_readings=table.log_readings,
            delay=_seconds(table.delay),
            capacity=_bytes(table.capacity),
            dialect=dialect,
            processes=table.processes,
            sync=options["standin.sync"],
            synthetic=options["standin.synthetic"],
        )


def by_process(standins: Mapping[str, Standin], options: Options) -> dict[str, list[Standin]]:
    """Each process's name, and the stores that it serves."""
    size = options["standin.stores_per_process"]
    sharing = [standin for standin in standins.values() if standin.table.processes == 1 and size > 1]
    # Dealt in turn, since grids list their busiest stores first.
    count = -(-len(sharing) // size)
    processes = {f"stores-{number + 1}": sharing[number::count] for number in range(count)}
    for standin in standins.values():
        if size == 1 or standin.table.processes > 1:
            for number in range(standin.table.processes):
                processes[f"store-{standin.name}" + (f".{number + 1}" if number else "")] = [standin]
    return processes


def _seconds(text: str) -> float:
    return read_duration(text).total_seconds()


def _rate(text: str | None) -> int | None:
    return _bytes(text and text.removesuffix("/s"))


def _bytes(text: str | None) -> int | None:
    return None if text is None else parse_size(text)
