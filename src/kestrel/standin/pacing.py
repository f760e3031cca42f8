"""What makes a stand-in as slow as a real store: its streams, its disks, its summing and its distance from others."""

import asyncio
import os
import time
from enum import StrEnum
from pathlib import Path

import msgspec

from kestrel.model.readers import HEADER as READER_HEADER
from kestrel.net.server import Request
from kestrel.standin.spec import StoreSpec

PLACE = "X-Standin-Place"  # With it a store that pulls gives its name and region. A real network would know.
_BURST = 0.05  # Seconds of unused rate that may be made up, since sleeps overshoot.
_SPANS = "spans.jsonl"


class Throttle:
    def __init__(self) -> None:
        self._free_at = 0.0

    async def take(self, size: int, rate: float | None) -> None:
        if rate:
            now = time.monotonic()
            self._free_at = max(self._free_at, now - _BURST) + size / rate
            if self._free_at > now:
                await asyncio.sleep(self._free_at - now)


class Stage(StrEnum):
    """What a store does with a file. Each but the first passes over its disks once."""

    QUEUEING = "queueing a copy"
    UPLOAD = "taking an upload"
    PULLING = "pulling a copy"
    WITHIN = "copying within itself"
    SENDING = "sending"
    SERVING = "reading for its own site"
    SUMMING = "summing"
    SYNCING = "syncing"


READINGS = (Stage.SENDING, Stage.SERVING, Stage.SUMMING)  # They are logged only for a whole file.


class Span(msgspec.Struct, frozen=True, array_like=True):
    stage: Stage
    began: float
    ended: float
    path: str


class Pacing:
    def __init__(self, spec: StoreSpec) -> None:
        self._spec, self._disk = spec, Throttle()
        self._disk_rate = spec.disk_rate / spec.processes if spec.disk_rate else None
        self.own_place = {PLACE: f"{spec.name} {spec.region}"} if spec.region else {}

    def peer_of(self, request: Request) -> str:
        """The name of the store that asks, if it has said."""
        return request.header(PLACE.lower()).partition(" ")[0] if self._spec.region else ""

    def address_of(self, request: Request) -> str | None:
        """All are on loopback. In a region, a store, a reader and the jobs with signed URLs have their own."""
        if peer := self.peer_of(request):
            return peer
        if self._spec.region and not request.header("authorization"):
            return "reader" if self.is_at_site(request) else "jobs"
        return request.remote

    def is_at_site(self, request: Request) -> bool:
        """Then its bytes cross no link."""
        return self.peer_of(request) == self._spec.name or bool(request.header(READER_HEADER.lower()))

    def delay_for(self, request: Request) -> float:
        spec = self._spec
        if not (peer := self.peer_of(request)):
            return spec.delay
        near = request.header(PLACE.lower()).partition(" ")[2] == spec.region
        return 0.0 if peer == spec.name else spec.near_delay if near else spec.far_delay

    async def use_disk(self, size: int) -> None:
        await self._disk.take(size, self._disk_rate)

    async def pass_over(self, stage: Stage, path: str, size: int) -> None:
        """Takes as long as a checksum or a sync does."""
        own, began = Throttle(), time.time()
        if rate := self._spec.summing_rate:
            for start in range(0, size, step := max(1, int(rate / 5))):
                await self.use_disk(piece := min(step, size - start))
                await own.take(piece, rate)
        self.note(stage, began, path)

    def note(self, stage: Stage, began: float, path: str) -> None:
        if self._spec.log_readings:
            with open(f"{self._spec.state}/{_SPANS}", "ab", buffering=0) as log:
                log.write(msgspec.json.encode(Span(stage, began, time.time(), path)) + b"\n")


def read_readings(state_folder: str | Path) -> list[Span]:
    return [span for span in read_spans(state_folder) if span.stage in READINGS]


def read_spans(state_folder: str | Path) -> list[Span]:
    file = Path(state_folder, _SPANS)
    whole_lines = file.read_bytes().rpartition(b"\n")[0] if os.path.exists(file) else b""
    return msgspec.json.Decoder(Span).decode_lines(whole_lines)
