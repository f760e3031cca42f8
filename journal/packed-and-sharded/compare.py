"""Replays the mix's catalogue work on plain rows, packed rows and shards, and prices it in PostgreSQL's CPU and WAL.

    PYTHONPATH=. KESTREL_BINARIES=DIR/bin python journal/packed-and-sharded/compare.py plain packed plain:4

A design is LAYOUT[:SHARDS[:routed]]. Every design gets the same calls, one transaction at a time, and must end with the
same replicas and locks as a model in memory. `routed` fills a batch for each shard; otherwise batches are cut up.
"""

import asyncio
import os
import random
import subprocess
import sys
import tempfile
import zlib
from collections import Counter, defaultdict
from contextlib import ExitStack
from pathlib import Path
from typing import ClassVar, NamedTuple

import asyncpg
import psutil
from msgspec import msgpack

from benchmarks.mix.scenario import LOOKUPS, SIZES, UPLOADS, Urn, size_shares
from kestrel.catalogue.db.connections import SESSION
from kestrel.catalogue.db.database import FENCE
from kestrel.launcher.processes.ports import free_ports

FILES, DATASET, WARM, SECONDS, LIFE = 1_000_000, 1000, 300, 600, 150  # Seconds of K = 1.
SCALE = int(os.environ.get("BATCH_SCALE", 1))
BATCH = defaultdict(lambda: 30 * SCALE, {"look up": 4 * SCALE, "start": 2 * SCALE, "finish": 2 * SCALE})
NEXT = {"start": "finish", "finish": "lock", "lock": "begin", "begin": "copied", "unlock": "doom", "doom": "gone"}
WRITING, AVAILABLE, DELETING = range(3)
WHEN = 1_800_000_000


class Item(NamedTuple):
    number: int
    dataset: int = 0
    rule: int = 0
    store: int = 0
    source: int | None = None  # For an upload.


def name_of(number):
    return f"data.{number // DATASET * 2654435761 % 10**8:08d}.physics_Main.merge.AOD.{number:08d}"


def old_state(number):
    """Replicas by store, as (incarnation, state, verified, read), and locks as (rule, store, account)."""
    rule = number // DATASET
    stores = rule % 15, 15 + rule % 14
    return {s: (s, AVAILABLE, WHEN, WHEN) for s in stores}, {(rule, s, rule % 4000) for s in stores}


def decide(step, item, replicas, locks):
    """The same for every design."""
    store = item.source if step in ("start", "finish") else item.store
    lock = item.rule, store, item.rule % 4000
    if step in ("start", "begin"):
        replicas[store] = (item.rule * 2654435761 + store, WRITING, 0, 0)
    elif step in ("finish", "copied"):
        replicas[store] = (replicas[store][0], AVAILABLE, WHEN, WHEN)
    elif step == "lock":
        locks |= {lock} if item.source is None else {lock, (-item.rule, item.source, lock[2])}
    elif step == "unlock":
        locks.remove(lock)
    elif step == "doom":
        assert all(each[1] != store for each in locks) and len(replicas) > 1
        replicas[store] = (replicas[store][0], DELETING, WHEN, WHEN)
    else:
        del replicas[store]
    return store


class Plain:
    REPLICAS = """ARRAY(SELECT (store, incarnation, state, extract(epoch FROM verified_at)::bigint,
        extract(epoch FROM read_at)::bigint) FROM replicas WHERE file = d.id)"""
    LOCKS = "ARRAY(SELECT (rule, store, account) FROM locks WHERE file = d.id)"
    WRITES: ClassVar = {
        "put": """INSERT INTO replicas SELECT f, i, s, t, to_timestamp(v), to_timestamp(r) FROM unnest($1::bigint[],
            $2::int[], $3::bigint[], $4::int[], $5::bigint[], $6::bigint[]) n (f, s, i, t, v, r)""",
        "set": """UPDATE replicas SET state = t, verified_at = to_timestamp(v), read_at = to_timestamp(r) FROM unnest(
            $1::bigint[], $2::int[], $3::bigint[], $4::int[], $5::bigint[], $6::bigint[]) n (f, s, i, t, v, r)
            WHERE (file, incarnation) = (f, i)""",
        "cut": """DELETE FROM replicas USING unnest($1::bigint[], $2::bigint[]) n (f, i)
            WHERE (file, incarnation) = (f, i)""",
        "lock": "INSERT INTO locks SELECT * FROM unnest($1::bigint[], $2::bigint[], $3::int[], $4::int[])",
        "unlock": """DELETE FROM locks USING unnest($1::bigint[], $2::bigint[], $3::int[], $4::int[]) n (f, r, s, a)
            WHERE (file, rule, store) = (f, r, s)""",
    }

    async def look_up(self, db, names):
        query = f"SELECT name, {self.REPLICAS} FROM dids d WHERE scope = 'mix' AND name = ANY($1)"
        return {name: {each[0] for each in replicas} for name, replicas in await db.fetch(query, names)}

    async def hold(self, db, ids):
        await db.execute("SELECT pg_advisory_xact_lock(i) FROM unnest($1::bigint[]) i", ids)
        query = f"SELECT id, name, bytes, {self.REPLICAS}, {self.LOCKS} FROM dids d WHERE id = ANY($1)"
        return {row[0]: ({r[0]: r[1:] for r in row[3]}, set(row[4])) for row in await db.fetch(query, ids)}

    def writes(self, before, after):
        rows = defaultdict(list)
        for id_, (replicas, locks) in after.items():
            old_replicas, old_locks = before.get(id_, ({}, set()))
            for store, replica in replicas.items() - old_replicas.items():
                rows["set" if store in old_replicas else "put"].append((id_, store, *replica))
            rows["cut"] += [(id_, old_replicas[store][0]) for store in old_replicas.keys() - replicas.keys()]
            rows["lock"] += [(id_, *lock) for lock in locks - old_locks]
            rows["unlock"] += [(id_, *lock) for lock in old_locks - locks]
        return [(self.WRITES[kind], some) for kind, some in rows.items()]

    def in_did(self, state):
        return None


class Packed:
    """One opaque value for each file, in a narrow row beside it. The row lock is the hold, and comes with the look."""

    table, source = "packs", "(SELECT id, name, bytes, scope FROM dids) d JOIN packs USING (id)"

    async def look_up(self, db, names):
        rows = await db.fetch(f"SELECT name, packed FROM {self.source} WHERE scope = 'mix' AND name = ANY($1)", names)
        return {name: set(msgpack.decode(packed)[0]) for name, packed in rows}

    async def hold(self, db, ids):
        query = (
            f"SELECT id, packed, name, bytes FROM {self.source} WHERE id = ANY($1) FOR NO KEY UPDATE OF {self.table}"
        )
        kind = tuple[dict[int, tuple[int, int, int, int]], set[tuple[int, int, int]]]
        return {row[0]: msgpack.decode(row[1], type=kind) for row in await db.fetch(query, ids)}

    def writes(self, before, after):
        rows, new = [(id_, msgpack.encode(state)) for id_, state in after.items()], "unnest($1::bigint[], $2::bytea[])"
        if before:
            return [(f"UPDATE {self.table} SET packed = p FROM {new} n (i, p) WHERE id = i", rows)]
        return [(f"INSERT INTO packs SELECT * FROM {new}", rows)] if self.table == "packs" else []

    def in_did(self, state):
        return None


class Wide(Packed):
    """The same value, in the file's own row."""

    table = source = "dids"

    def in_did(self, state):
        return msgpack.encode(state)


NEW_FILES = """INSERT INTO dids (id, name, registered, packed, bytes, adler32, owner, scope)
    SELECT *, 8000, 123456789, 1, 'mix' FROM unnest($1::bigint[], $2::text[], $3::bool[], $4::bytea[])"""
ATTACH = "INSERT INTO contents SELECT * FROM unnest($1::bigint[], $2::bigint[])"
REGISTER = "UPDATE dids SET registered = true WHERE id = ANY($1::bigint[])"
COUNT = """INSERT INTO counters SELECT * FROM unnest($1::text[], $2::bigint[], $3::int[], $4::bigint[])
    ON CONFLICT (kind, subject, part) DO UPDATE SET files = counters.files + excluded.files"""
TELL = "INSERT INTO events (did, store, kind) SELECT * FROM unnest($1::bigint[], $2::int[], $3::text[])"
PEND = "INSERT INTO pending SELECT * FROM unnest($1::bigint[], $2::bigint[]) ON CONFLICT DO NOTHING"
UNPEND = "DELETE FROM pending USING unnest($1::bigint[], $2::bigint[]) n (d, r) WHERE (did, rule) = (d, r)"
QUEUE = """INSERT INTO tasks SELECT j, r, b, s, f::bigint[]
    FROM unnest($1::text[], $2::bigint[], $3::bigint[], $4::int[], $5::text[]) n (j, r, b, s, f)"""
UNQUEUE = "DELETE FROM tasks USING unnest($1::text[], $2::bigint[]) n (j, r) WHERE (job, rule) = (j, r)"


async def write(db, statements):
    """All of a transaction's writes are one statement, as in Kestrel."""
    parts, arguments = [], []
    for query, rows in (each for each in statements if each[1]):
        for number in reversed(range(1, len(rows[0]) + 1)):
            query = query.replace(f"${number}::", f"${number + len(arguments)} ::")
        parts.append(f"w{len(parts)} AS ({query})")
        arguments += map(list, zip(*rows, strict=True))
    await db.execute(f"WITH {', '.join(parts)} SELECT", *arguments)


class Replay:
    def __init__(self, layout, shards, routed):
        self.layout, self.shards, self.routed = layout, shards, routed
        self.waiting, self.model, self.transactions = defaultdict(list), {}, 0

    def shard_of(self, number):
        """By the name, so that one shard can keep it unique and answer a look-up."""
        return zlib.crc32(name_of(number).encode()) % len(self.shards)

    def by_shard(self, items):
        parts = defaultdict(list)
        for item in items:
            parts[self.shard_of(item.number)].append(item)
        return parts.items()

    def new_files(self, items, states, registered):
        rows = [(i.number, name_of(i.number), registered, self.layout.in_did(states[i.number])) for i in items]
        return [(NEW_FILES, rows), (ATTACH, [(i.number, i.dataset) for i in items])]

    async def load(self):
        for first in range(0, FILES, 20_000):
            for shard, items in self.by_shard(Item(n, n // DATASET) for n in range(first, first + 20_000)):
                states = {item.number: old_state(item.number) for item in items}
                await write(self.shards[shard], self.new_files(items, states, True) + self.layout.writes({}, states))
        for db in self.shards:
            await db.execute("VACUUM (FREEZE, ANALYZE)")

    async def offer(self, step, item):
        queue = self.waiting[step, self.shard_of(item.number) if self.routed else 0]
        queue.append(item)
        if len(queue) >= BATCH[step]:
            await self.flush(step, queue)

    async def flush(self, step, queue):
        items, queue[:] = queue[:], []
        for shard, some in self.by_shard(items):
            self.transactions += 1
            await (self.look_up if step == "look up" else self.change)(self.shards[shard], step, some)
        for item in items if step in NEXT else ():
            await self.offer(NEXT[step], item)

    async def look_up(self, db, _, items):
        found = await self.layout.look_up(db, [name_of(item.number) for item in items])
        await db.execute(FENCE)
        assert all(found[name_of(item.number)] >= old_state(item.number)[0].keys() for item in items)

    async def change(self, db, step, items):
        await db.execute("BEGIN")
        ids = sorted({item.number for item in items})
        before = {} if step == "start" else await self.layout.hold(db, ids)
        after = {id_: (dict(before[id_][0]), set(before[id_][1])) if before else ({}, set()) for id_ in ids}
        counts, events, groups = Counter(), [], defaultdict(list)
        for item in items:
            store = decide(step, item, *after[item.number])
            decide(step, item, *self.model.setdefault(item.number, old_state(item.number) if before else ({}, set())))
            groups[item.dataset, item.rule, item.store].append(item.number)
            if step in ("finish", "copied", "doom"):
                counts.update([("present", item.dataset, store), ("stored", store, 0)])
            if step in ("lock", "copied", "unlock"):
                counts.update([("rule", item.rule, 0)] + [("usage", item.rule % 4000, store)] * (step != "copied"))
            if step in ("finish", "copied", "gone"):
                events.append((item.number, store, step))
        job = "copy" if step in ("lock", "copied") else "reap"
        statements = [(COUNT, [(*key, n) for key, n in sorted(counts.items())]), (TELL, events)]
        if step == "start":
            statements += [*self.new_files(items, after, False), (PEND, [key[:2] for key in groups])]
        elif step == "finish" and isinstance(self.layout, Wide):  # One statement cannot change a row twice.
            await db.execute(REGISTER, ids)
        elif step == "finish":
            statements.append((REGISTER, [(id_,) for id_ in ids]))
        elif step in ("lock", "unlock"):
            tasks = [(job, r, self.transactions, s, str(set(files))) for (_, r, s), files in groups.items()]
            statements += [(UNPEND, [key[:2] for key in groups]), (QUEUE, tasks)]
        elif step in ("copied", "gone"):
            statements.append((UNQUEUE, [(job, rule) for _, rule, _ in groups]))
        await write(db, statements + self.layout.writes(before, after))
        await db.execute(f"{FENCE}; COMMIT")

    async def turn_rule(self, step, items):
        """Rules live on shard 0. Before the answer, each shard must have pending work that spares its files."""
        dataset, rule, store = items[0][1:4]
        for db in self.shards:
            self.transactions += 1
            await db.execute("BEGIN")
            await db.fetch("SELECT files FROM counters WHERE kind = 'present' AND subject = $1", dataset)
            await write(db, [(PEND, [(dataset, rule)])])
            if db is self.shards[0] and step == "lock":
                await db.execute("INSERT INTO rules VALUES ($1, $2, 1, $3, now())", rule, dataset, store)
            elif db is self.shards[0]:
                await db.execute("DELETE FROM rules WHERE id = $1", rule)
            await db.execute(f"{FENCE}; COMMIT")
        for item in items:
            await self.offer(step, item)

    async def play(self, seconds, chance, expiring):
        sizes, stores, popular = Urn(SIZES, size_shares()), Urn(range(30, 60)), Urn(range(FILES // DATASET // 10))
        for second in seconds:
            for _ in range(LOOKUPS):
                dataset = popular.draw(chance) if chance.random() < 0.5 else chance.randrange(FILES // DATASET)
                await self.offer("look up", Item(dataset * DATASET + chance.randrange(DATASET)))
            for n in range(UPLOADS):  # Into four open datasets at a time.
                dataset = 10**6 + second // 5 * 4 + n % 4
                item = Item(FILES + second * UPLOADS + n, dataset, dataset, 30 + dataset % 30, dataset % 29)
                expiring[second // 5 * 5 + LIFE][dataset].append(item)
                await self.offer("start", item)
            dataset, rule, store = second % (FILES // DATASET), 2 * 10**6 + second, stores.draw(chance)
            items = [Item(dataset * DATASET + n, dataset, rule, store) for n in range(sizes.draw(chance))]
            expiring[second + LIFE][rule] = items
            await self.turn_rule("lock", items)
            for ending in expiring.pop(second, {}).values():
                await self.turn_rule("unlock", ending)

    async def check(self):
        for shard, items in self.by_shard(map(Item, self.model)):
            for first in range(0, len(items), 1000):
                ids = [item.number for item in items[first : first + 1000]]
                assert await self.layout.hold(self.shards[shard], ids) == {id_: self.model[id_] for id_ in ids}


def start_server(stack, port):
    folder = stack.enter_context(tempfile.TemporaryDirectory())
    user = {"user": "nobody"} if os.getuid() == 0 else {}
    os.chmod(folder, 0o777)
    programs, data = Path(os.environ["KESTREL_BINARIES"]), f"{folder}/data"

    def run(program, *arguments):
        subprocess.run(
            [programs / program, "-D", data, *arguments], check=True, stdout=subprocess.DEVNULL, cwd="/", **user
        )

    run("initdb", "-U", "postgres", "-A", "trust", "--locale=C", "--no-sync")
    options = "unix_socket_directories= shared_buffers=64MB wal_compression=lz4 jit=off autovacuum_naptime=5s"
    run("pg_ctl", "start", "-l", f"{folder}/log", "-o", f"-p {port} -c " + " -c ".join(options.split()))
    stack.callback(run, "pg_ctl", "stop", "-m", "immediate")
    return psutil.Process(int(Path(data, "postmaster.pid").read_text().split()[0]))


async def meters(replay, servers):
    query = """SELECT (pg_current_wal_lsn() - '0/0')::bigint,
        (SELECT sum(reads)::bigint FROM pg_stat_io WHERE backend_type = 'client backend' AND object = 'relation')"""
    rows = []
    for db, server in zip(replay.shards, servers, strict=True):
        await db.execute("SELECT pg_stat_force_next_flush()")
        rows.append((sum(sum(p.cpu_times()[:4]) for p in (server, *server.children())), *await db.fetchrow(query)))
    return rows


async def measure(design):
    layout, count, routed = (*design.split(":"), None, None)[:3]
    ports = free_ports(int(count or 1))
    with ExitStack() as stack:
        servers = [start_server(stack, port) for port in ports]
        session = {key: value for key, value in SESSION.items() if "timeout" not in key}
        shards = [await asyncpg.connect(f"postgresql://postgres@127.0.0.1:{p}", server_settings=session) for p in ports]
        for db in shards:
            await db.execute(Path(__file__).with_name("schema.sql").read_text())
        replay = Replay({"plain": Plain, "packed": Packed, "wide": Wide}[layout](), shards, bool(routed))
        await replay.load()
        size = 0
        for db in shards:
            size += await db.fetchval("SELECT sum(pg_total_relation_size(relid))::bigint FROM pg_stat_user_tables")
            await db.execute("CHECKPOINT")
        chance, expiring = random.Random(1), defaultdict(lambda: defaultdict(list))
        await replay.play(range(WARM), chance, expiring)
        before, transactions = await meters(replay, servers), replay.transactions
        await replay.play(range(WARM, WARM + SECONDS), chance, expiring)
        after = await meters(replay, servers)
        cpu, wal, misses = ([new[n] - old[n] for old, new in zip(before, after, strict=True)] for n in range(3))
        await replay.check()
        print(
            f"{design:<16}{sum(cpu) / SECONDS * 1000:>9.1f}{max(cpu) / SECONDS * 1000:>9.1f}"
            f"{(replay.transactions - transactions) / SECONDS:>9.1f}{sum(wal) / SECONDS / 1000:>9.0f}"
            f"{sum(misses) / SECONDS:>9.0f}{size / FILES:>12.0f}",
            flush=True,
        )


print("For one second of K = 1:\ndesign             CPU ms  busiest  commits   WAL KB   misses  bytes/file")
for each in sys.argv[1:]:
    asyncio.run(measure(each))
