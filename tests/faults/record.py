"""The record of a run: what clients sent and got, what the test did, and what the stores wrote, deleted and hold.

It is a folder of files of JSON lines, which may be gzipped and may lie in any subfolders.
"""

import gzip
import os
import secrets
from pathlib import Path
from typing import Any

import msgspec

NEVER = float("inf")


class Call(msgspec.Struct, tag="call", omit_defaults=True):
    """Written when it is sent and again when it is answered, so a client that dies leaves an unknown outcome."""

    id: str
    op: str
    about: dict[str, Any]
    sent: float
    answered: float = NEVER
    status: int = 0
    answer: Any = None
    failed_tries: list[str] = []  # Each of them may have taken effect, even after the answer.
    given_up: float = NEVER  # When its client had tried for long enough.
    blamed: list[tuple[int, int]] = []  # (second, cell) of each failed try whose answer named a cell.

    @property
    def done(self):
        return 200 <= self.status < 300


class Fault(msgspec.Struct, tag="fault"):
    kind: str
    part: str
    host: str
    began: float
    seconds: float
    detail: Any = None
    cell: int = 0


class Rejoined(msgspec.Struct, tag="rejoined"):
    """How long after a fault's end the catalogue could lose another node."""

    fault_began: float
    seconds: float


class Directories(msgspec.Struct, tag="directories"):
    """The cells that hold the directory of names in place of cell 0."""

    cells: list[int]


class Damage(msgspec.Struct, tag="damage"):
    """The test changed a store's disk behind its back: `lost`, `rotten`, `quietly rotten` or `dark`."""

    time: float
    store: str
    path: str
    how: str


class StoreEvent(msgspec.Struct, tag="store"):
    time: float
    store: str
    op: str
    path: str
    bytes: int | None
    adler32: int | None
    outcome: str
    source: str | None = None  # Of a move. Its `path` is the new name.


class BareEvent(StoreEvent, tag="bare"):
    """The same beneath a lost mount. What is written there is not at the store."""


class OnDisk(msgspec.Struct, tag="disk"):
    """A file that was at a store when the run ended, summed from its bytes."""

    store: str
    path: str
    bytes: int
    adler32: int
    modified: float


class Kept(msgspec.Struct, tag="kept"):
    """A file that was at a store after the restore, once deletion had gone on again."""

    store: str
    path: str
    bytes: int
    adler32: int


Line = Call | Fault | Rejoined | Directories | Damage | StoreEvent | BareEvent | OnDisk | Kept


class Recorder:
    """Each line is one unbuffered write, so it survives the writer."""

    def __init__(self, folder, label):
        Path(folder).mkdir(parents=True, exist_ok=True)
        self.name = secrets.token_hex(3)
        self._descriptor = os.open(f"{folder}/{label}-{self.name}.lines", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def write(self, line):
        os.write(self._descriptor, msgspec.json.encode(line) + b"\n")
        return line


def read_record(folder, label=""):
    decoder = msgspec.json.Decoder(Line)
    calls, others = {}, []
    for path in sorted(Path(folder).rglob(f"{label}*.lines*")):
        data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        for line in decoder.decode_lines(data.rpartition(b"\n")[0]):
            if isinstance(line, Call):
                calls[line.id] = line
            else:
                others.append(line)
    return [*calls.values(), *others]
