"""The CPU of a look-up by who reads the cells: PYTHONPATH=. python journal/finders/measure.py CELLS

One process is front and finder, with no sockets to its clients. Half the look-ups are of popular files, and the others
need the directory. The last two rows need remembering.patch.
"""

import asyncio
import random
import sys
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks import background
from kestrel.api.cells import families
from kestrel.model.cells import home_of
from tests.api import test_cost_of_calls as calls
from tests.support.cells import change_grid, running_cells
from tests.support.database import running_server

A_FRONT, FRONTS, TICKS = 12, 4, 60


def of_postgresql():
    servers = [one for one in psutil.Process().children(recursive=True) if one.name() == "postgres"]
    return sum(int(Path(f"/proc/{one.pid}/schedstat").read_text().split()[0]) for one in servers) / 1e9


async def measure(server, folder, count):
    families.Families.cell_of = lambda *_: None  # As in a large catalogue.
    calls.CALLS = A_FRONT * FRONTS
    async with running_cells(server, folder, count + (count > 1)) as rigs, calls.clients_of(rig := rigs[0]) as clients:
        await change_grid(rigs, "UPDATE cells SET births = id > 0")
        await rig.db.run(lambda tx: tx.execute("INSERT INTO accounts (name) VALUES ('root')"))
        await change_grid(rigs, "SELECT")
        sets = [background.Dataset(f"set{chr(97 + n)}", 1500, ("A", "B"), "ada") for n in range(16)]
        loaded = await asyncio.to_thread(background.load, rig.config.database_url, "t", sets, jobs=2)
        files = [(one.dataset.file(n), home_of(one.id)) for one in loaded for n in range(one.dataset.files)]
        for cell in rig.db.grid.cells:
            await rig.context.at(cell).db.refresh_grid()
        popular = random.sample(files, 1000)
        rig.db.directory.note({("t", name): cell for name, cell in popular})
        rig.db.directory.note = lambda _: None
        owned = [one for one in popular if one[1] == popular[0][1]]

        def ask(client, name, cell=None):
            client.more = "" if cell is None else f"X-Kestrel-Cell: {cell}\r\n"
            return client.ask("/replicas/list", {"dids": [{"scope": "t", "name": name}]})

        def draw(size, remembered):
            known = random.choices(owned, k=remembered) if remembered else []
            known = known or [(name, None) for name, _ in random.sample(popular, size // 2)]
            return known + [(name, None) for name, _ in random.sample(files, size - len(known))]

        whole = A_FRONT * FRONTS
        ways = {"Each front": (A_FRONT, 0), "A finder": (whole, 0), "Half remember": (whole, whole // 2)}
        for turn in range(4):
            for way, (size, remembered) in (ways | {"All remember": (whole, whole)}).items():
                own, theirs = time.process_time(), of_postgresql()
                for _ in range(TICKS):
                    await asyncio.gather(*(ask(client, *one) for client, one in zip(clients, draw(size, remembered))))  # noqa: B905
                each = 1e6 / TICKS / size
                if turn:
                    python, postgresql = (time.process_time() - own) * each, (of_postgresql() - theirs) * each
                    print(f"{way:15}{python:6.0f} µs in Python, {postgresql:4.0f} in PostgreSQL", flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, running_server(Path(scratch), durable=False) as server:
        asyncio.run(measure(server, Path(scratch), int(sys.argv[1])))
