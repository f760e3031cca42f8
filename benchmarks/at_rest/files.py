"""Writes one cell's datasets, with their files in packs and runs. No pack or run has files of two datasets."""

import asyncio
import os
import re
from collections import defaultdict
from datetime import UTC, datetime, timedelta
from functools import cache, partial
from hashlib import md5
from itertools import accumulate
from pathlib import Path

import psycopg

from benchmarks import background
from benchmarks.at_rest import binary, dealing
from benchmarks.at_rest.binary import int4, int8, of_one, of_values, row, sized
from benchmarks.at_rest.claims import endings
from kestrel import catalogue
from kestrel.catalogue.db import transaction
from kestrel.standin import synthetic

LARGEST, LONGEST, BLOCK = 32, 500, 128  # As in `write_pack`, `join_runs` and `place_files`.
COLUMNS = {
    "packs": "pack scope last_name ids names births sizes adler32s owners guids md5s",
    "pack_states": "pack noted replicas locks datasets",
    "file_runs": "subject up_to list files joined",
}
ADD_PLACES = """INSERT INTO pack_places AS old
    SELECT block, packs::int[] FROM unnest($1::bigint[], $2::text[]) new (block, packs)
    ON CONFLICT (block) DO UPDATE
    SET packs = ARRAY(SELECT greatest(a, b) FROM unnest(old.packs, excluded.packs) both_ (a, b))"""
THERE = "SELECT name FROM dids WHERE kind <> 'file' AND scope = %s AND name BETWEEN %s AND %s"
CHUNKS_A_VACUUM = 20  # Pages are frozen while they are still in memory, and so are written once.
REPLICA = 37  # Bytes, as in `file_states`.


def load(url, scope, archive, cell, cells, jobs):
    """Returns a Loaded for each dataset that it has added. `cells` are those that have files."""
    if cell not in cells or not len(archive):
        return []
    own = asyncio.run(background.with_catalogue(url, background.prepare, scope))[cell]
    with dealing.processes(jobs) as pool, psycopg.connect(own, target_session_attrs="primary") as connection:
        there = {
            name for (name,) in connection.execute(THERE, [scope, archive.naming % 0, archive.naming % len(archive)])
        }
        connection.commit()
        datasets = map(archive.dataset, dealing.scan(pool, archive, _dealt, scope, cells, cell))
        loaded = background.give_ids({cell: own}, scope, [(one, cell) for one in datasets if one.name not in there])
        size = -(-background.CHUNK // archive.patterns[0].files)
        packs = [sum(-(-one.dataset.files // LARGEST) for one in chunk) for chunk in background.cut(loaded, size)]
        firsts = accumulate(packs, initial=background.take_ids(connection, "packs", sum(packs), "pack"))
        connection.autocommit = True
        if loaded:
            connection.execute("DROP INDEX IF EXISTS packs_guid")  # It is built at the end.
        for done, _ in enumerate(pool.map(partial(_write, url), background.cut(loaded, size), firsts), 1):
            if done % CHUNKS_A_VACUUM == 0:
                connection.execute(f"VACUUM (FREEZE, INDEX_CLEANUP OFF) {', '.join([*COLUMNS, 'pack_places'])}")
        tables = [*COLUMNS, "pack_places", *background.COLUMNS, "counters", "store_files", "store_rules", "rule_scopes"]
        vacuumed = pool.map(partial(background.vacuum, database_url=own), tables[1:])
        connection.execute(
            f"SET maintenance_work_mem = '1GB'; SET max_parallel_maintenance_workers = {min(jobs, 8) - 1}"
        )
        connection.execute(_guid_index())
        background.vacuum("packs", own)
        list(vacuumed)
    return loaded


def _dealt(naming, scope, cells, cell, numbers):
    return [number for number in numbers if dealing.home(scope, naming % number, cells) == cell]


def _guid_index():
    schema = Path(catalogue.__file__).with_name("schema").joinpath("4_packs.sql").read_text()
    return "CREATE INDEX IF NOT EXISTS " + re.search(r"CREATE INDEX (packs_guid .*?;)", schema, re.DOTALL)[1]


def _write(url, datasets, first_pack):
    chunk = [(each, piece) for each in datasets for piece in (None, *each.pieces)]
    background.write(url, None, chunk, _Packs(first_pack))


def _varied(value, count, places):
    """So many elements like that value, whose bytes at those places are drawn, and then go through their tables."""
    elements = bytearray((one := sized(value)) * count)
    for place, table in places.items():
        elements[4 + place :: len(one)] = os.urandom(count).translate(table)

    def of_slots(kind, slots):
        return binary.array(kind, slots.stop - slots.start, elements[len(one) * slots.start : len(one) * slots.stop])

    return of_slots


def _guids(time, count):
    """As `new_guid`."""
    start = int(time.timestamp() * 1000).to_bytes(6)
    return _varied(start + bytes(10), count, dict.fromkeys(range(4, 16)) | {6: _with(0x70, 0x0F), 8: _with(0x80, 0x3F)})


def _moments(time, count):
    """Within about an hour. Equal ones would compress to nothing."""
    return _varied(binary.moment(time), count, dict.fromkeys(range(4, 8)))


def _replicas(packed, count):
    """Each has its own two times. Its incarnation stays one that the stand-ins take for a background file's."""
    places = {}
    for number, start in enumerate(range(0, len(packed), REPLICA)):
        places |= {start + 6: _with(0x80, 0x7F), start + 7: _with(number, 0xF8)}
        places |= dict.fromkeys([*range(start + 17, start + 21), *range(start + 25, start + 29)])
    return _varied(packed, count, places)


@cache
def _with(bits, kept):
    return bytes(byte & kept | bits for byte in range(256))


_FACTS = {}


def _facts(name):
    """Its size, and the stored forms of that, its adler32 and its MD5."""
    if not (known := _FACTS.get(facts := synthetic.facts(name))):
        size, adler32 = facts
        known = _FACTS[facts] = size, int8(size), int4(adler32 - 2**31), md5(synthetic.content(name)).digest()
    return known


class _Packs(background.Rows):
    def __init__(self, first_pack):
        super().__init__()
        self.next_pack = first_pack
        self.packed = defaultdict(list)
        self.places = defaultdict(lambda: [0] * BLOCK)

    def add_files(self, loaded, born, piece):
        count, stem, first = loaded.dataset.files, loaded.dataset.name.encode(), piece.first_id
        time, scope = datetime.fromisoformat(born).replace(tzinfo=UTC), sized(loaded.scope.encode())
        ids, names = binary.series(range(first, first + count)), [stem + ending for ending in endings(count)]
        lengths, sizes, sums, md5s = zip(*map(_facts, map(bytes.decode, names)), strict=True)
        placed, *others = loaded.state(time + timedelta(hours=3))
        guids, births, replicas = _guids(time, count), _moments(time, count), _replicas(placed, count)

        @cache
        def alike(n):
            rest = b"".join(of_one("bytea", n, value) for value in others)
            return of_one("int4", n, int4(loaded.owner)), of_one("bool", n, b"\0"), rest

        for slots in binary.evenly(count, LARGEST):
            owners, noted, locks_and_datasets = alike(slots.stop - slots.start)
            pack = sized(int4(self.next_pack))
            self.packed["packs"] += (
                *(binary.int2(11), pack, scope, sized(names[slots.stop - 1])),
                *(of_values("int8", ids[slots]), of_values("text", names[slots]), births("timestamptz", slots)),
                *(of_values("int8", sizes[slots]), of_values("int4", sums[slots]), owners),
                *(guids("uuid", slots), of_values("uuid", md5s[slots])),
            )
            self.packed["pack_states"] += binary.int2(5), pack, noted, replicas("bytea", slots), locks_and_datasets
            self._place(first + slots.start, first + slots.stop)
            self.next_pack += 1
        for slots in binary.evenly(count, LONGEST):
            files, end = of_values("int8", ids[slots]), sized(ids[slots.stop - 1])
            self.packed["file_runs"] += (
                row(sized(int8(loaded.id)), end, sized(b"members"), files, births("timestamptz", slots)),
                row(
                    sized(int8(loaded.owner)), end, sized(b"owned"), files, of_one("timestamptz", len(ids[slots]), None)
                ),
            )
        self.count_files(loaded, piece, sum(lengths))

    def _place(self, first, end):
        for start in range(first - first % BLOCK, end, BLOCK):
            low, high = max(first - start, 0), min(end - start, BLOCK)
            self.places[start // BLOCK][low:high] = [self.next_pack] * (high - low)

    async def copy(self, tx):
        await super().copy(tx)
        for table, rows in self.packed.items():
            await binary.copy(tx.connection, table, COLUMNS[table], rows)
        await tx.execute(transaction.SQL.lock, transaction.Gate.STORE_FILES, [0])  # Neighbours share a block.
        await tx.execute(ADD_PLACES, list(self.places), [f"{{{str(packs)[1:-1]}}}" for packs in self.places.values()])
