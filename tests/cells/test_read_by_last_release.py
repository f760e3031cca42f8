"""The last release's processes work beside today's. They refuse an array that has more fields than they know."""

import os
import subprocess
import sys
from datetime import UTC, datetime

from kestrel.catalogue.cells import bulletins
from kestrel.catalogue.queues import traffic
from kestrel.decisions.nodes.backups import Base
from kestrel.launcher.archive import bases
from kestrel.runner import process
from tests.support.released import RELEASES, released_source
from tests.support.rule_steps import sql

DECODE = """import msgspec, pkgutil, sys
msgspec.json.decode(sys.stdin.read(), type=pkgutil.resolve_name(sys.argv[1]))"""


def read_as(folder, kind, stored):
    environment = os.environ | {"PYTHONPATH": str(released_source(folder, RELEASES[-1]))}
    subprocess.run([sys.executable, "-P", "-c", DECODE, kind], input=stored, env=environment, check=True)


async def test_a_bulletin(cells, tmp_path):
    await process.beat(cells[1].context)
    await bulletins.post(cells[1].db, cells[1].context.pulse, "a cursor")
    [(news,)] = await sql(cells[0], "SELECT news FROM bulletins")
    read_as(tmp_path, "kestrel.catalogue.cells.bulletins:Bulletin", news)
    assert await cells[0].db.peek(lambda tx: bulletins.last_head(tx, 1)) == "a cursor"


def test_a_full_base(tmp_path):
    read_as(tmp_path, "kestrel.decisions.nodes.backups:Base", bases.label(Base("a", 1, 2, 3, datetime.now(UTC))))


async def test_a_note_of_traffic(world):
    rig = world.rig(0)
    key = rig.store("A").id, rig.store("B").id, "Export"

    async def note(tx):
        traffic.note(tx, {key: traffic.Totals(1, 10, 2, "refused")})

    await rig.db.run(note)
    [(carried,)] = await sql(rig, "SELECT carried FROM traffic_batches")
    assert carried == [[*key, 1, 10]]
    await rig.db.run(traffic.fold)
    [totals] = await sql(rig, "SELECT files, bytes, failed, error FROM link_totals")
    assert tuple(totals) == (1, 10, 2, "refused")
