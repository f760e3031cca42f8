"""What makes a stand-in as slow as a real store: its streams, its disks, its summing and its distance from others."""

import asyncio
import os
import time
from pathlib import Path

import msgspec

from kestrel.model.readers import HEADER as READER_HEADER
from kestrel.net.server import Request
from kestrel.standin.spec import StoreSpec

PLACE = "X-Standin-Place"  # With it a store that pulls gives its name and region. A real network would know.
_BURST = 0.05  # Seconds of unused rate that may be made up, since sleeps overshoot.
_READINGS = "readings.jsonl"


class Throttle:
    def __init__(self) -> None:
        self._free_at = 0.0

    async def take(self, size: int, rate: float | None) -> None:
        if rate:
            now = time.monotonic()
            self._free_at = max(self._free_at, now - _BURST) + size / rate
            if self._free_at > now:
                await asyncio.sleep(self._free_at - now)


class Reading(msgspec.Struct, frozen=True):
    """Of a whole file, to send it or to sum it."""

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

    async def sum_up(self, path: str, size: int) -> None:
        """Takes as long as reading the file for its checksum does."""
        began = time.time()
        await self.write_out(size)
        self.note_reading(began, path)

    async def write_out(self, size: int) -> None:
        """Takes as long as a sync does, which passes over the file as a checksum does."""
        own = Throttle()
        if rate := self._spec.summing_rate:
            for start in range(0, size, step := max(1, int(rate / 5))):
                await self.use_disk(piece := min(step, size - start))
                await own.take(piece, rate)

    def note_reading(self, began: float, path: str) -> None:
        if self._spec.log_readings:
            with open(f"{self._spec.state}/{_READINGS}", "ab", buffering=0) as log:
                log.write(msgspec.json.encode(Reading(began, time.time(), path)) + b"\n")


def read_readings(state_folder: str | Path) -> list[Reading]:
    file = Path(state_folder, _READINGS)
    whole_lines = file.read_bytes().rpartition(b"\n")[0] if os.path.exists(file) else b""
    return msgspec.json.Decoder(Reading).decode_lines(whole_lines)
