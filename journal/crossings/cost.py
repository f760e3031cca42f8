"""Times a transaction that writes a row in one, two and three cells. Run it from the project's root, as a script."""

import asyncio
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, ".")
from tests.support.cells import running_cells
from tests.support.crossings import writing
from tests.support.database import running_server


async def main(server, folder):
    async with running_cells(server, folder) as rigs:
        times = {count: [] for count in (1, 2, 3)}
        for _ in range(500):
            for count, taken in times.items():
                began = time.perf_counter()
                await rigs[0].db.run(writing(*range(count)))
                taken.append(1000 * (time.perf_counter() - began))
        for count, taken in times.items():
            print(count, f"cells: median {statistics.median(taken):.1f} ms, p99 {sorted(taken)[494]:.1f} ms")


with tempfile.TemporaryDirectory() as name, running_server(Path(name)) as running:
    asyncio.run(main(running, Path(name)))
