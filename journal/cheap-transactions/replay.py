"""Replays the catalogue's side of the mix, one transaction at a time, in the batches that K = 300 would make.

    PYTHONPATH=. python journal/cheap-transactions/replay.py [ROUNDS] [small] [writes] [statements] [profile] [sizes]

It prints the CPU time of Python and of PostgreSQL for one second of K = 1, as the median of the rounds, and the
messages sent. `small` has the batches that K = 50 makes, and `writes` leaves out look-ups.
"""

import asyncio
import cProfile
import gc
import itertools
import os
import pstats
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from datetime import timedelta
from functools import partial
from pathlib import Path

import uvloop

from benchmarks import background
from kestrel.catalogue.audit import check
from kestrel.catalogue.copies import files, lookups
from kestrel.catalogue.copies.skipping import Skipper
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.migrate import migrate
from kestrel.catalogue.lifecycle import collections, deletion, replicas, uploads
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import evaluation, progress, rules
from kestrel.decisions.deletion import sparing
from kestrel.decisions.files import transitions
from kestrel.launcher.database import postgres
from kestrel.model.files import DidKind, ReplicaState
from kestrel.model.names import Did
from kestrel.model.rules import Clause, RuleRequest, Terms
from tests.support.database import fresh_database, running_server

K_SECONDS = 40  # In each round.
UPLOADS, RULES, LOOKUPS, FILES = 200, 10, 50, 400  # In a transaction.
if "small" in sys.argv:
    UPLOADS, RULES, FILES = 40, 1, 80
STORES, ACCOUNTS = [f"S{n:04d}" for n in range(1, 31)], 4000
chance = random.Random(1)
postgres.Sizing = partial(postgres.Sizing, memory=2**31)


def zipf(items):
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(items) + 1)))
    return lambda: chance.choices(items, cum_weights=weights)[0]


def parts(items, size):
    return [items[start : start + size] for start in range(0, len(items), size)]


class Meter:
    def __init__(self, db, pid):
        self.db, self.stat, self.rounds = db, Path(f"/proc/{pid}/schedstat"), []

    async def __call__(self, step, work, *, read=False):
        sleeps = self.sleeps()
        before = time.thread_time(), int(self.stat.read_text().split()[0]) / 1e9
        result = await (self.db.read if read else self.db.run)(work)
        spent = self.rounds[-1][step]
        spent[0] += time.thread_time() - before[0]
        spent[1] += int(self.stat.read_text().split()[0]) / 1e9 - before[1]
        spent[2] += (self.sleeps() - sleeps) / 1000
        return result

    def sleeps(self):
        """The server's, which are about one for each message."""
        return int(re.search(r"voluntary_ctxt_switches:\s(\d+)", self.stat.with_name("status").read_text())[1])


async def populate(tx):
    await tx.execute("INSERT INTO accounts (name) SELECT 'a' || n FROM generate_series(1, $1) n", ACCOUNTS)
    await tx.execute("INSERT INTO accounts (name) VALUES ('root')")
    await tx.execute("INSERT INTO scopes SELECT name, id FROM accounts")
    await tx.execute("INSERT INTO limits SELECT id, '*', 1e13 FROM accounts")
    await tx.execute(
        "INSERT INTO stores (name, url, settling) SELECT s, 'https://' || s, '0' FROM unnest($1::text[]) s", STORES
    )


async def begin(tx, pairs):
    await Skipper().hold(tx, {id_ for id_, _ in pairs})
    async with files.hold(tx, (id_ for id_, _ in pairs)) as held:
        return [(id_, transitions.begin(held[id_], store, ReplicaState.COPYING)) for id_, store in pairs]


def held_first(work, items, file_of):
    async def run(tx):
        await Skipper().hold(tx, set(map(file_of, items)))
        return await work(tx, items)

    return run


async def queued(db, job):
    rows = await db.run(lambda tx: tx.rows("DELETE FROM tasks WHERE job = $1 RETURNING store, files", job))
    return list(dict.fromkeys((id_, store) for store, ids in rows for id_ in ids))


async def play(url, old, rounds):
    db = Database(url, size=1)
    meter = Meter(db, await db.read(lambda tx: tx.value("SELECT pg_backend_pid()")))
    account, store, fresh = zipf(range(1, ACCOUNTS + 1)), zipf(STORES), iter(old)
    streams, expiring, names = [None] * 900, [], itertools.count()
    stream = zipf(range(900))

    def rule(did, owner, where):
        return RuleRequest(did, owner, Terms((Clause(1, where),)), timedelta(days=1))

    async def open_datasets(tx, places):
        requests = []
        for place in places:
            owner, source = account(), store()
            did = Did(f"a{owner}", f"run{next(names)}.physics_Main.deriv.DAOD_PHYS")
            await collections.create(tx, did, DidKind.DATASET, Author(owner))
            streams[place] = did, owner, source
            requests += [rule(did, owner, source), rule(did, owner, chance.choice([s for s in STORES if s != source]))]
        await rules.add(tx, requests)
        return requests[1::2]

    async def evaluate(step):
        for bulk in (False, True):
            while await meter(step, partial(evaluation.evaluate, bulk=bulk, skipper=Skipper())):
                pass

    meter.rounds.append(defaultdict(lambda: [0, 0, 0]))
    owed = dict(zip(range(900), await db.run(partial(open_datasets, places=range(900))), strict=True))
    await evaluate("")
    for number in range(rounds + 3):
        if number == 3:
            meter.rounds.clear()
            await db.run(lambda tx: tx.execute("ANALYZE"), long=True)
            await db.run(lambda tx: tx.execute("SELECT pg_stat_statements_reset()"))
            PROFILE and PROFILE.enable()
            if out := os.environ.get("PERF"):
                subprocess.Popen(["perf", "record", "-qg", "-o", out, "-p", meter.stat.parent.name])
        meter.rounds.append(defaultdict(lambda: [0, 0, 0]))
        due, expiring = expiring, []
        for places in parts(list({stream() for _ in range(K_SECONDS // 5)}), 2):
            due += [owed[place] for place in places]
            owed |= zip(places, await meter("make datasets", partial(open_datasets, places=places)), strict=True)
        for some in parts(list(itertools.islice(fresh, K_SECONDS)), RULES):
            requests = [rule(Did("old", d.name), account(), chance.choice(STORES[2:])) for d in some]
            await meter("state rules", partial(rules.add, requests=requests))
            expiring += requests
        for turn in range(1, 23 * K_SECONDS // UPLOADS + 1):
            drawn = [streams[stream()] for _ in range(UPLOADS)]
            wanted = [
                uploads.Upload(Did(did.scope, f"{did.name}.{next(names)}"), 8000, 1, source, Author(owner), did)
                for did, owner, source in drawn
            ]
            attempts = await meter("start uploads", partial(uploads.start, uploads=wanted))
            if turn * UPLOADS % 200 == 0:
                await evaluate("make locks")
            await meter("finish uploads", partial(files.look, ids=[file.id for file, _ in attempts]), read=True)
            found = [uploads.Finding(file.id, replica, None) for file, replica in attempts]
            await meter("finish uploads", held_first(uploads.conclude, found, lambda one: one.file))
        await evaluate("make locks")
        await queued(db, "upload")
        for pairs in parts(await queued(db, "copy"), FILES):
            begun = await meter("begin copies", partial(begin, pairs=pairs))
            seen = [Observation(id_, replica, Verdict.GOOD, "from S0001") for id_, replica in begun]
            await meter("record copies", held_first(replicas.record, seen, lambda one: one.file))
        ending = await db.read(partial(rules.get, uuids=[request.uuid for request in due]))
        await meter("end rules", partial(rules.end, ids=[one.id for one in ending.values()], event="rule.expired"))
        await evaluate("release locks")
        await meter("announce", partial(progress.announce, limit=200))
        await meter("poll rules", partial(progress.of, rules=[one.id for one in ending.values()] * 5), read=True)
        for pairs in parts(await queued(db, "reap"), FILES):
            found = await meter("decide deletions", partial(files.look, ids=[id_ for id_, _ in pairs]), read=True)
            intents = [
                deletion.Intent(found[id_], replica, tuple(sparing.witnesses(found[id_], replica, db.grid)[:1]))
                for id_, at in pairs
                for replica in sparing.spare(found[id_])
                if replica.store == at and not replica.keep_until
            ]
            warrants = await meter("decide deletions", held_first(deletion.commit, intents, lambda one: one.file.id))
            gone = [
                Observation(i.file.id, w.replica, Verdict.GONE, "no rule wants it")
                for i, w in zip(intents, warrants, strict=True)
            ]
            await meter("record deletions", held_first(replicas.record, gone, lambda one: one.file))
            meter.rounds[-1]["deleted"][0] += len(gone) / 1000
        for _ in range(100 * K_SECONDS // LOOKUPS * ("writes" not in sys.argv)):
            asked = [[Did("old", (d := chance.choice(old)).file(chance.randrange(d.files)))] for _ in range(LOOKUPS)]
            await meter("look up", partial(lookups.by_name, calls=asked), read=True)
    PROFILE and PROFILE.disable()
    totals = [0, 0, 0]
    for step in meter.rounds[-1]:
        ms = [statistics.median(one[step][side] for one in meter.rounds) * 1000 / K_SECONDS for side in range(3)]
        print(f"{step:18}{ms[0]:7.2f}{ms[1]:7.2f}{ms[2]:7.2f}")
        totals = [total + one * (step != "deleted") for total, one in zip(totals, ms, strict=True)]
    print(f"{'ms: Python, server':18}{totals[0]:7.2f}{totals[1]:7.2f}{totals[2]:7.2f}   yardstick {yardstick():.2f}")
    if "statements" in sys.argv:
        query = "SELECT query, calls, total_exec_time, wal_bytes FROM pg_stat_statements ORDER BY 3 DESC LIMIT 24"
        for text, calls, ms, wal in await db.read(lambda tx: tx.rows(query)):
            text = " ".join(re.sub(r"--.*", "", text).split())
            if text.startswith("WITH write_0"):
                text = "W " + " ".join(re.findall(r"(?:INSERT INTO|DELETE FROM|UPDATE) (?!SET)(\w+)", text))
            print(
                f"{ms / rounds / K_SECONDS:6.2f} ms {calls / rounds:6.1f} calls {wal / rounds / K_SECONDS:7.0f} B  {text[:100]}"
            )
    if "sizes" in sys.argv:
        await db.peek(lambda tx: tx.execute("VACUUM"))
        count = await db.read(lambda tx: tx.value("SELECT count(*) FROM file_states"))
        query = (
            "SELECT relname, pg_relation_size(oid), reltuples FROM pg_class WHERE oid > 16384 ORDER BY 2 DESC LIMIT 18"
        )
        for name, size, rows in await db.read(lambda tx: tx.rows(query)):
            print(f"{name:30}{size / count:7.1f} bytes a file {size / max(rows, 1):7.1f} a row {size:12,}")
    wrong = [one for one in await check.check(Database(url)) if one.breaches and "queued" not in one.invariant]
    assert not wrong, wrong


def yardstick():
    """Milliseconds for a fixed piece of Python, since the machine's speed varies."""
    times = []
    for _ in range(15):
        began = time.thread_time()
        sorted({(n * 7919 % 10007, str(n)) for n in range(10_000)})
        times.append(time.thread_time() - began)
    return 1000 * statistics.median(times)


PROFILE = "profile" in sys.argv and cProfile.Profile(time.thread_time)


def main():
    rounds = int(sys.argv[1]) if sys.argv[1:] else 15
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        with running_server(Path(folder)) as server, fresh_database(server) as url:

            async def prepare():
                await migrate(url)
                await Database(url).run(populate)
                await Database(url).run(lambda tx: tx.execute("CREATE EXTENSION pg_stat_statements"))

            asyncio.run(prepare())
            old = [background.Dataset(f"old{n}.physics_Main.deriv", 12, tuple(STORES[:2])) for n in range(20_000)]
            background.load(url, "old", old, jobs=4)
            gc.freeze()
            gc.set_threshold(50_000, 20, 20)
            uvloop.run(play(url, old, rounds))
    if PROFILE:
        pstats.Stats(PROFILE).sort_stats("tottime").print_stats(45)


if __name__ == "__main__":
    main()
