"""Writes one directory cell's runs. It hashes the names itself, so it needs nothing of the cells that have them."""

import asyncio
from collections import defaultdict
from functools import cache, partial
from hashlib import blake2b

from benchmarks import background
from benchmarks.at_rest import binary, dealing
from benchmarks.at_rest.binary import int4, of_values, row, sized
from benchmarks.background import Dataset
from kestrel.model.directory import holder_of, key_of_text

LONGEST = 300  # As in `pack_claims`.
FAMILIES = 500  # In one transaction.
OVERLAPPING = "SELECT keys[1] <= $2 FROM directory_runs WHERE up_to >= $1 ORDER BY up_to LIMIT 1"
LACKING = "SELECT count(*) FROM unnest($1::bigint[]) key WHERE (SELECT cell FROM packed_claim(key)) IS NULL"


def load(url, scope, archive, cell, cells, jobs):
    """`cells` are those that have the files. What an earlier call has written stays."""
    if cell not in (holders := asyncio.run(background.with_catalogue(url, _holders))):
        return
    with dealing.processes(jobs) as pool:
        families = defaultdict(list)
        for family, *entry in dealing.scan(pool, archive, _held, scope, holders, cell):
            families[family].append(entry)
        files = archive.patterns[0].files if families else 0
        work = partial(_write, url, scope, archive.naming, files, cell, cells)
        list(pool.map(work, background.cut(sorted(families.items()), FAMILIES)))
    background.vacuum("directory_runs", asyncio.run(background.with_catalogue(url, _url_of, cell)))


async def _holders(db):
    return await db.insist(partial(db.directory.cells, claiming=True)) if db.grid.cells else []


async def _url_of(db, cell):
    return db.cell(cell).url


def _held(naming, scope, holders, cell, numbers):
    """Each family that is this cell's, with its dataset's number, and whether it is that of the files."""
    return [
        (family, number, of_files)
        for number in numbers
        for of_files, family in enumerate(
            (key_of_text(f"{scope}:{naming % number}") >> 32, dealing.family(scope, naming % number))
        )
        if holder_of(family << 32, holders) == cell
    ]


@cache
def endings(files):
    """What the names of a dataset's files add to its own."""
    return [Dataset("", files, ()).file(number).encode() for number in range(files)]


def _lower_halves(text, suffixes):
    """Of `key_of_text`, which would hash the common beginning anew for each."""
    halves, begin = [], blake2b(text.encode(), digest_size=4).copy
    for suffix in suffixes:
        (digest := begin()).update(suffix)
        halves.append(digest.digest())
    return halves


def _write(url, scope, naming, files, cell, cells, families):
    runner, db = background.writer(url)
    runner.run(_write_once(db, cell, families, partial(_claims, scope, naming, files, cells)))


async def _write_once(db, cell, families, claims_of):
    async with background.connected(db, cell) as connection:
        if not await connection.fetchval(OVERLAPPING, families[0][0] << 32, families[-1][0] << 32 | 2**32 - 1):
            keys, homes = claims_of(families)
            rows = [
                row(sized(keys[run.stop - 1]), of_values("int8", keys[run]), of_values("int4", homes[run]))
                for run in binary.evenly(len(keys), LONGEST)
            ]
            return await binary.copy(connection, "directory_runs", "up_to keys cells", rows)
        keys, _ = claims_of([families[0], families[-1]])
        if await connection.fetchval(LACKING, [int.from_bytes(key, signed=True) for key in keys]):
            raise ValueError("The directory has other packed claims. Load a packed archive into a new catalogue.")


def _claims(scope, naming, files, cells, families):
    """The keys in order, and their cells."""
    keys, homes = [], []
    for family, entries in families:
        claims = {}
        for number, of_files in entries:
            home = int4(dealing.home(scope, name := naming % number, cells))
            new = dict.fromkeys(_lower_halves(f"{scope}:{name}", endings(files) if of_files else [b""]), home)
            if any(claims[half] != home for half in claims.keys() & new.keys()):
                raise ValueError(f"{name} shares a key with a name of another cell. Choose another number of accounts.")
            claims |= new
        keys += map(int4(family).__add__, halves := sorted(claims))
        homes += map(claims.__getitem__, halves)
    return keys, homes
