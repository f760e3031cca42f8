"""The record of every write and delete, from which tests judge a store from outside."""

import os
import time
from pathlib import Path

import msgspec


class Event(msgspec.Struct, frozen=True, omit_defaults=True):
    time: float
    op: str  # put, copy, move or delete
    path: str
    bytes: int | None
    adler32: int | None
    outcome: str  # ok, failed (nothing is left), partial (something is), exists, missing or denied
    source: str | None = None  # Of a move. Its `path` is the new name.


class Log:
    """Each line is one unbuffered append, so it survives a kill and several processes can share the file."""

    def __init__(self, state_folder: str) -> None:
        self.file = f"{state_folder}/log.jsonl"
        self._descriptor = os.open(self.file, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def record(
        self,
        op: str,
        path: str,
        outcome: str,
        size: int | None = None,
        adler32: int | None = None,
        source: str | None = None,
    ) -> None:
        event = Event(time.time(), op, path, size, adler32, outcome, source)
        os.write(self._descriptor, msgspec.json.encode(event) + b"\n")


def read_log(state_folder: str | Path) -> list[Event]:
    whole_lines = Path(state_folder, "log.jsonl").read_bytes().rpartition(b"\n")[0]
    return msgspec.json.Decoder(Event).decode_lines(whole_lines)
