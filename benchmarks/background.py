"""Bulk-loads old datasets into a catalogue, as if they had been uploaded and copied long ago.

    python -m benchmarks.background --dir DIR --datasets 25000 --files 120 --stores LYON_DISK --container all

Their replicas exist only at stand-ins with `standin.synthetic=true`, which compute the bytes from the name.
"""

import asyncio
import io
import json
import multiprocessing
import os
import time
import uuid
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import asynccontextmanager, closing
from datetime import UTC, datetime, timedelta
from functools import cache, partial
from itertools import cycle, product, zip_longest
from pathlib import Path
from typing import NamedTuple

import asyncpg
import click
import psycopg

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.copies import packing
from kestrel.catalogue.db import transaction
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.directory import in_statements
from kestrel.catalogue.lifecycle import collections, spread_collections
from kestrel.catalogue.lifecycle.collections import NewCollection
from kestrel.catalogue.names import claims, homes
from kestrel.catalogue.names.dids import Author, find_part
from kestrel.catalogue.parts import following, spreading
from kestrel.decisions.files import births
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.plan import Plan
from kestrel.model.cells import home_of
from kestrel.model.counts import Counter, LockStatus, Occupancy
from kestrel.model.directory import holder_of, key_of, marked
from kestrel.model.files import DidKind, Lock, Replica, ReplicaState
from kestrel.model.guids import new_guid
from kestrel.model.names import Did, replica_path
from kestrel.model.rules import DEFAULT_ACTIVITY
from kestrel.standin import synthetic

CHUNK = 50_000  # Files and datasets in one transaction.
SPREAD_AT_ONCE = 100
COLUMNS = {
    "dids": "id created_at bytes adler32 owner kind state scope name guid",
    "collections": "id open",
    "links": "parent child",
    "contents": "file dataset",
    "file_states": "file noted replicas locks datasets",
    "rules": "id uuid did account clauses grouping stores activity priority locked purge created_at"
    " announced completed tapes",
    "stated_rules": "uuid did",
}
BLOCK = 512  # Files in a row of `store_files`.
ADD_BITS = """INSERT INTO store_files AS old (store, block, bits)
    SELECT store, block, bits::bit(512) FROM unnest($1::int[], $2::bigint[], $3::text[]) new (store, block, bits)
    ON CONFLICT (store, block) DO UPDATE SET bits = old.bits | excluded.bits"""


class Dataset(NamedTuple):
    name: str
    files: int
    stores: tuple[str, ...]  # Each has every file.
    owner: str = "root"
    ruled: bool = True  # The owner has a rule that locks every replica. Without one there must be a single store.
    expression: str | None = None  # The rule's, if it is to allow other stores too.
    open: bool = True
    attached: bool = True  # If not, its files are in no dataset, which takes a quarter less disk. It has no rule then.
    lenders: int = 0  # If there are several cells, its files are in so many others than its home.
    apart: timedelta = timedelta()  # Between its copies' checks. Without, they pass for an upload and its guard copy.

    def file(self, number):
        return f"{self.name}.{number:08d}"


class Piece(NamedTuple):
    """Some of a dataset's files, in one cell."""

    numbers: range
    first_id: int

    def id_of(self, number):
        return self.first_id + number - self.numbers.start


class Loaded(NamedTuple):
    """A dataset with its ids. With one cell, its files have the ids that follow its own."""

    dataset: Dataset
    scope: str
    id: int
    owner: int
    store_ids: tuple[int, ...]
    rule: int
    pieces: tuple[Piece, ...]

    def path(self, number, store):
        incarnation = self.store_ids[self.dataset.stores.index(store)]
        [id_] = (piece.id_of(number) for piece in self.pieces if number in piece.numbers)
        return replica_path(self.scope, self.dataset.file(number), id_, incarnation)

    def state(self, time):
        """The replicas, locks and datasets of each of its files, as in `file_states`."""
        times = {id_: time + number * self.dataset.apart for number, id_ in enumerate(self.store_ids)}
        return (
            packing.pack_replicas(Replica(id_, id_, ReplicaState.AVAILABLE, at, at) for id_, at in times.items()),
            packing.pack_locks(
                frozenset(Lock(self.rule, at, self.owner) for at in self.store_ids if self.dataset.ruled)
            ),
            packing.pack_ids(frozenset([self.id] if self.dataset.attached else [])),
        )

    @property
    def other_cells(self):
        return {home_of(piece.first_id) for piece in self.pieces if self.dataset.attached} - {home_of(self.id)}


def load(database_url, scope, datasets, *, container=None, jobs=None, home=None, again=False):
    """Returns a Loaded for each Dataset. The stores and owners must exist; the cluster may be running.

    `container` names a new container of them all. It starts processes, so a script needs a `__main__` guard.
    With several cells, the datasets are dealt out over those that take births, and large ones get parts.
    With `home`, they are all dealt to that cell. With `again`, those that are there already are left out.
    """
    datasets = list(datasets)
    if any(len(each.stores) != 1 and not (each.ruled and each.stores) for each in datasets):
        raise ValueError("A dataset needs a store, and a rule if it has several: spare replicas would be deleted.")
    urls = asyncio.run(with_catalogue(database_url, prepare, scope))
    dids = [Did(scope, one.name) for one in datasets]
    wishes = dict(zip(dids, cycle(urls if home is None else [home]), strict=False))
    won = asyncio.run(with_catalogue(database_url, _claim_datasets, wishes, again))
    if strays := [did for did, cell in won.items() if cell not in urls]:
        raise ValueError(f"The name {strays[0]} belongs to a cell that takes no births. Choose another prefix.")
    loaded = give_ids(urls, scope, [(one, won[did]) for one, did in zip(datasets, dids, strict=True) if did in won])
    if not loaded:
        return []
    parent = container and asyncio.run(with_catalogue(database_url, _add_container, Did(scope, container), loaded))
    spread = [each for each in loaded if each.other_cells]
    chunks = in_chunks((each, piece) for each in loaded for piece in [None] * (not each.other_cells) + [*each.pieces])
    filled = {urls[_cell_of(*chunk[0])] for chunk in chunks}
    jobs = min(jobs or usual_jobs(), len(chunks))
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as pool:
        list(pool.map(partial(write, database_url, parent), in_chunks((each, None) for each in spread)))
        list(pool.map(partial(write, database_url, parent), chunks))
    with ThreadPoolExecutor(max(jobs, 2 * len(filled))) as threads:
        list(threads.map(vacuum, *zip(*product([*COLUMNS, "counters", "store_files"], filled), strict=True)))
    return loaded


def usual_jobs():
    return max(1, len(os.sched_getaffinity(0)) // 2)


def open_cells(database_url, scope):
    """Those to which `load` deals the datasets, in turn."""
    return list(asyncio.run(with_catalogue(database_url, prepare, scope)))


async def with_catalogue(database_url, step, *arguments):
    with closing(Database(database_url)) as db:
        db.send = following.send
        await db.refresh_grid()
        return await step(db, *arguments)


async def prepare(db, scope):
    """Returns the URL of each cell to fill."""
    statement = "INSERT INTO scopes SELECT $1, id FROM accounts WHERE name = 'root' ON CONFLICT DO NOTHING"
    if not await db.read(lambda tx: tx.value("SELECT true FROM scopes WHERE name = $1", scope)):
        await grid_changes.make(db, lambda tx: tx.execute(statement, scope))
    return {cell: db.cell(cell).url for cell in births.open_cells(db.grid.cells.values())}


async def _claim_datasets(db, wishes, again):
    """Their homes. Among a million numbered names two are likely to share a key, and so a cell."""
    won = await homes.ask(db, wishes)
    for some in in_statements(won) if again else ():
        for did in await homes.read_at(db, {did: won[did] for did in some}, find_part):
            del won[did]
    return won


def _deal(dataset, home, cells):
    """The numbers of its files, in ranges, each with its cell."""
    turns, size = [*cells[cells.index(home) :], *cells[: cells.index(home)]], births.LARGE_PART
    if len(cells) == 1:
        size = dataset.files
    elif dataset.lenders:
        turns, size = turns[1 : 1 + dataset.lenders], -(-dataset.files // dataset.lenders)
    return zip(cut(range(dataset.files), size), cycle(turns), strict=False)


def cut(numbers, size):
    return [numbers[start : start + size] for start in range(0, len(numbers), size or 1)]


def give_ids(urls, scope, homed):
    """A Loaded for each pair of a Dataset and its cell."""
    cells, names, rules = list(urls), defaultdict(int), defaultdict(int)
    for dataset, home in homed:
        names[home], rules[home] = names[home] + 1, rules[home] + 1
        for numbers, cell in _deal(dataset, home, cells):
            names[cell] += len(numbers)
    for cell in names:  # From here on, each has the next free id.
        with psycopg.connect(urls[cell], target_session_attrs="primary") as connection:
            accounts = dict(connection.execute("SELECT name, id FROM accounts").fetchall())
            stores = dict(connection.execute("SELECT name, id FROM stores").fetchall())
            names[cell] = take_ids(connection, "dids", names[cell])
            rules[cell] = take_ids(connection, "rules", rules[cell])

    def draw(free, cell, count=1):
        free[cell] += count
        return free[cell] - count

    loaded = []
    for one, home in homed:
        id_, store_ids = draw(names, home), tuple(stores[store] for store in one.stores)
        pieces = tuple(Piece(numbers, draw(names, cell, len(numbers))) for numbers, cell in _deal(one, home, cells))
        loaded.append(Loaded(one, scope, id_, accounts[one.owner], store_ids, draw(rules, home), pieces))
    return loaded


def take_ids(connection, table, count, column="id"):
    connection.execute(f"LOCK TABLE {table} IN SHARE ROW EXCLUSIVE MODE")  # Nobody draws an id in between.
    sequence = f"pg_get_serial_sequence('{table}', '{column}')"
    last = connection.execute(f"SELECT setval({sequence}, nextval({sequence}) + %s)", [count]).fetchone()[0]
    connection.commit()
    return last - count


async def _add_container(db, did, loaded):
    new = NewCollection(did, DidKind.CONTAINER, Author(loaded[0].owner, admin=True), offered=False)
    [id_] = await homes.make(db, [new], lambda one: births.Birth(one.did), collections.create_each)
    if isinstance(id_, Exception):
        raise id_
    for cell in {home_of(each.id) for each in loaded}:
        await spread_collections.change(db, id_, partial(spreading.spread, ids=[id_], cell=cell))
    return id_


def _cell_of(loaded, piece):
    return home_of(piece.first_id if piece else loaded.id)


def in_chunks(wanted):
    """Lists of one cell's datasets, each with a piece, or with None for its own rows. The cells take turns."""
    chunks, sizes = defaultdict(list), defaultdict(lambda: CHUNK)
    for each, whole in wanted:
        cell = _cell_of(each, whole)
        for piece in [Piece(some, whole.id_of(some.start)) for some in cut(whole.numbers, CHUNK)] if whole else [None]:
            if sizes[cell] >= CHUNK:
                chunks[cell].append([])
                sizes[cell] = 0
            chunks[cell][-1].append((each, piece))
            sizes[cell] += len(piece.numbers) if piece else 1
    return [chunk for turn in zip_longest(*chunks.values()) for chunk in turn if chunk]


class Rows:
    """One transaction's rows, as the text that COPY reads, and what they add to the counters."""

    def __init__(self):
        self.text = defaultdict(list)
        self.counts = defaultdict(lambda: [0, 0])
        self.bits = defaultdict(int)  # By store and block.
        self.datasets, self.files, self.rule_ids = [], [], []
        self.parts = defaultdict(list)  # By cell, the datasets that are to have one there.

    def add(self, table, *fields):
        self.text[table].append(_tabbed(fields))

    def add_dataset(self, loaded, born, parent):
        dataset, id_, owner = loaded.dataset, loaded.id, loaded.owner
        self.add("dids", id_, born, r"\N", r"\N", owner, "dataset", "registered", loaded.scope, dataset.name, r"\N")
        self.datasets.append(Did(loaded.scope, dataset.name))
        self.add("collections", id_, dataset.open)
        for cell in loaded.other_cells:
            self.parts[cell].append(id_)
        if parent:
            self.add("links", parent, id_)
        if dataset.ruled:
            expression = dataset.expression or "|".join(dataset.stores)
            clauses = json.dumps([{"copies": len(dataset.stores), "expression": expression, "distinct_sites": False}])
            stores = "{" + ",".join(map(str, loaded.store_ids)) + "}"
            terms = clauses.replace("\\", "\\\\"), "DATASET", stores, DEFAULT_ACTIVITY, 3, False, False
            self.rule_ids.append(marked(uuid.uuid4(), home_of(id_)) if home_of(id_) else uuid.uuid4())
            self.add("rules", loaded.rule, self.rule_ids[-1], id_, owner, *terms, born, "OK", not dataset.open, 0)
            self.add("stated_rules", self.rule_ids[-1], id_)

    def add_files(self, loaded, born, piece):
        dataset, owner, numbers = loaded.dataset, loaded.owner, piece.numbers
        ids = list(map(str, range(piece.first_id, piece.first_id + len(numbers))))
        names = list(map(dataset.file, numbers))
        self.files += [Did(loaded.scope, name) for name in names]
        facts = list(map(synthetic.facts, names))
        time = datetime.fromisoformat(born).replace(tzinfo=UTC)
        rest = f"{owner}\tfile\tregistered\t{loaded.scope}"
        self.text["dids"] += [
            f"{id_}\t{born}\t{size}\t{adler32}\t{rest}\t{name}\t{new_guid(time.timestamp())}\n"
            for id_, name, (size, adler32) in zip(ids, names, facts, strict=True)
        ]
        if dataset.attached:
            self._add_for_each("contents", ids, [(loaded.id,)])
        self._add_for_each("file_states", ids, [(False, *(rf"\\x{value.hex()}" for value in loaded.state(time)))])
        self.count_files(loaded, piece, sum(size for size, _ in facts))

    def count_files(self, loaded, piece, total):
        dataset, owner = loaded.dataset, loaded.owner
        first, end = piece.first_id, piece.first_id + len(piece.numbers)
        for store, start in product(loaded.store_ids, range(first - first % BLOCK, end, BLOCK)):
            after = start + BLOCK
            self.bits[store, start // BLOCK] |= (1 << after - max(first, start)) - (1 << after - min(end, after))
        keys = [(Counter.CONTENT, loaded.id, 0)]
        for store in loaded.store_ids:
            keys += [(Counter.PRESENT, loaded.id, store), (Counter.STORED, store, Occupancy.AVAILABLE)]
            locked = [(Counter.RULE, loaded.rule, LockStatus.OK), (Counter.USAGE, owner, store)]
            keys += locked if dataset.ruled else [(Counter.HELD, owner, store)]
            keys.append((Counter.CHARGED, owner, int(not dataset.ruled)))
        for key in (key for key in keys if dataset.attached or key[0] not in (Counter.CONTENT, Counter.PRESENT)):
            self.counts[key][0] += end - first
            self.counts[key][1] += total

    def _add_for_each(self, table, ids, rows):
        endings = ["\t" + _tabbed(row) for row in rows]
        self.text[table] += [id_ + ending for id_ in ids for ending in endings]

    async def copy(self, tx):
        made = {"dids": self.datasets + self.files, "stated_rules": self.rule_ids}
        for table, lines in self.text.items():
            if tx.grid.cells and (won := made.get(table)):
                await claims.permit(tx, won)
            await _copy(tx.connection, table, lines, COLUMNS[table].split())

    async def write(self, db, cell):
        if db.grid.cells and self.files:
            await claim(db, self.files, cell)
        async with connected(db, cell) as connection, connection.transaction():
            await self.copy(transaction.Tx(connection, db.grid, db.name))
            if counts := [(*key, *total) for key, total in self.counts.items()]:
                await connection.execute(transaction.SQL.add_counts, *zip(*counts, strict=True))
            if blocks := [(*key, f"{bits:0{BLOCK}b}") for key, bits in self.bits.items()]:
                await connection.execute(transaction.SQL.lock, transaction.Gate.STORE_FILES, [0])
                await connection.execute(ADD_BITS, *zip(*blocks, strict=True))
        for there, ids in self.parts.items():
            for some in cut(ids, SPREAD_AT_ONCE):
                await db.cell(cell).run(partial(spreading.spread, ids=some, cell=there))


async def claim(db, names, cell):
    """Copies the entries straight into the directory, unless one is there already or cell 0 may have the name."""
    directories, shares = await db.insist(partial(db.directory.cells, claiming=True)), defaultdict(list)
    for key in dict.fromkeys(map(key_of, names if directories != [0] else ())):
        shares[holder_of(key, directories)].append(key)

    async def entered(directory, keys):
        try:
            async with connected(db, directory) as connection:
                await _copy(connection, "directory", [f"{key}\t{cell}\n" for key in sorted(keys)], ["key", "cell"])
                # One that a packed claim has beaten is dropped, with no error.
                return await connection.fetchval("SELECT count(*) FROM directory WHERE key = ANY($1)", keys) == len(
                    keys
                )
        except asyncpg.UniqueViolationError:
            return False

    if shares and all(await asyncio.gather(*map(entered, shares, shares.values()))):
        return
    if {*(await homes.ask(db, dict.fromkeys(names, cell))).values()} != {cell}:
        raise ValueError(f"Some names from {names[0]} on belong to other cells. Choose another prefix.")


@asynccontextmanager
async def connected(db, cell):
    connection = await asyncpg.connect(db.cell(cell).url, target_session_attrs="primary")
    try:
        yield connection
    finally:
        await connection.close()


async def _copy(connection, table, lines, columns):
    await connection.copy_to_table(table, source=io.BytesIO("".join(lines).encode()), columns=columns)


def _tabbed(fields):
    return "\t".join(map(str, fields)) + "\n"


def write(database_url, parent, chunk, rows=None):
    rows = rows or Rows()
    for loaded, piece in chunk:
        born = f"{datetime.now(UTC) - timedelta(days=30 + loaded.id % 701):%Y-%m-%d}"
        if piece:
            rows.add_files(loaded, born, piece)
        else:
            rows.add_dataset(loaded, born, parent)
    runner, db = writer(database_url)
    runner.run(rows.write(db, _cell_of(*chunk[0])))


@cache
def writer(database_url):
    """One for each process of the pool. Dozens of cells would keep cell 0 busy with new connections alone."""
    runner, db = asyncio.Runner(), Database(database_url)
    db.send = following.send
    runner.run(db.refresh_grid())
    return runner, db


def vacuum(table, database_url):
    """Old rows were frozen long ago, so that work must not fall into a measurement."""
    with psycopg.connect(database_url, target_session_attrs="primary", autocommit=True) as connection:
        connection.execute(f"VACUUM (FREEZE, ANALYZE) {table}")


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--dir", "folder", type=click.Path(exists=True, path_type=Path), default=".kestrel")
@click.option("--datasets", type=click.IntRange(1), default=1)
@click.option("--files", type=click.IntRange(0), default=1000, help="In each dataset.")
@click.option("--stores", required=True, help="Names, with commas. Each store has every file.")
@click.option("--scope", default="background")
@click.option("--prefix", default="old", help="Datasets are named PREFIX.0000000 and so on.")
@click.option("--owner", default="root")
@click.option("--container", help="Also make a container of the datasets, with this name.")
@click.option("--rules/--no-rules", default=True, help="Each dataset has a rule that locks its replicas.")
@click.option("--jobs", type=click.IntRange(1), help="Parallel writers.  [default: half the cores]")
def main(folder, datasets, files, stores, scope, prefix, owner, container, rules, jobs):
    directory, began = Directory(folder.resolve()), time.monotonic()
    wanted = [Dataset(f"{prefix}.{n:07d}", files, tuple(stores.split(",")), owner, rules) for n in range(datasets)]
    load(Plan.load(directory).database_url(directory), scope, wanted, container=container, jobs=jobs)
    print(f"Loaded {datasets * files:,} files in {datasets:,} datasets in {time.monotonic() - began:.1f} s.")


if __name__ == "__main__":
    main()
